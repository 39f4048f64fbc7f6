package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadedTest {
  @TempDir Path dir;

  @Test
  void itKeepsTheLastValueWhileItsFileIsWrongOrMissing() throws IOException {
    Path file = Files.writeString(dir.resolve("number"), "1");
    var number = new Reloaded<>(List.of(file), () -> Integer.valueOf(Files.readString(file)));
    Files.writeString(file, "two");
    assertThat(number.refresh()).isEqualTo(1);
    assertThat(number.isRefused()).isTrue();
    Files.delete(file);
    assertThat(number.refresh()).isEqualTo(1);
    Files.writeString(file, "3");
    assertThat(number.refresh()).isEqualTo(3);
    assertThat(number.isRefused()).isFalse();
  }

  @Test
  void aFileThatChangesAsItIsReadIsReadAgain() throws IOException {
    Path file = Files.writeString(dir.resolve("text"), "first");
    var text =
        new Reloaded<>(
            List.of(file),
            () -> {
              String read = Files.readString(file);
              if (read.equals("sec")) {
                Files.writeString(file, "second");
              }
              return read;
            });
    Files.writeString(file, "sec");
    assertThat(text.refresh()).isEqualTo("first");
    assertThat(text.refresh()).isEqualTo("second");
  }

  @Test
  void aPipeIsReadOnceAndWhatItSaidStands() throws Exception {
    Path pipe = dir.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var said =
        new FutureTask<>(
            () -> new Reloaded<>(List.of(pipe), () -> Files.readString(pipe)).refresh());
    Thread.ofPlatform().daemon().start(said);
    Files.writeString(pipe, "secret");

    assertThat(said).succeedsWithin(Duration.ofSeconds(20)).isEqualTo("secret");
  }
}
