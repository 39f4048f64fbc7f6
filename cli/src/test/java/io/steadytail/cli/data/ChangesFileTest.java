package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.feed.FeedEvent;
import io.steadytail.core.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangesFileTest {
  @TempDir Path folder;

  @Test
  void aFileThatExistsIsKeptAndWillDoOnlyForTheSameChanges() throws IOException {
    Path file = folder.resolve("unmirrored.json");
    save(file, "a", "b");
    byte[] first = Files.readAllBytes(file);

    save(file, "b", "a");

    for (String[] keys : new String[][] {{}, {"a"}, {"a", "c"}, {"a", "b", "c"}}) {
      assertThatThrownBy(() -> save(file, keys)).hasMessageContaining("name another file");
    }
    assertThat(file).hasBinaryContent(first);
    assertThat(folder.toFile().list()).containsExactly("unmirrored.json");
  }

  private static void save(Path file, String... keys) throws IOException {
    try (var changes = new ChangesFile(file)) {
      for (String key : keys) {
        changes.add(new FeedEvent.Delete(0, key.getBytes(UTF_8), new Version(1, 1, 0)));
      }
      changes.finish();
    }
  }
}
