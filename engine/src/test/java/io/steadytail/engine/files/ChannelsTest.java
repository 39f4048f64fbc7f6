package io.steadytail.engine.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChannelsTest {
  @TempDir Path folder;
  private boolean refuses;

  private final Channels channels =
      new Channels(true, 4096) {
        @Override
        FileChannel openDirect(Path file, Set<OpenOption> options) throws IOException {
          if (refuses) {
            throw new FileSystemException(file.toString(), null, "Das Argument ist ungültig");
          }
          return FileChannel.open(file, options);
        }
      };

  @Test
  void aRefusalOfDirectIoIsUnderstoodInAnyLanguage() throws IOException {
    refuses = true;
    channels.open(folder.resolve("log-1"), CREATE).close();

    assertThat(channels.isDirect()).isFalse();
  }

  @Test
  void noOtherErrorEndsDirectIo() throws IOException {
    assertThatThrownBy(() -> channels.open(folder.resolve("Invalid argument")))
        .isInstanceOf(IOException.class);
    channels.open(folder.resolve("log-1"), CREATE).close();
    refuses = true;
    assertThatThrownBy(() -> channels.open(folder.resolve("log-2"), CREATE))
        .isInstanceOf(IOException.class);

    assertThat(channels.isDirect()).isTrue();
  }
}
