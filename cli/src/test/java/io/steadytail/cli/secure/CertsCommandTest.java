package io.steadytail.cli.secure;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cli.Steadytail;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertsCommandTest {
  @TempDir Path dir;

  @Test
  void anAuthoritysKeyIsNeverReplaced() throws IOException {
    assertThat(certs(dir, "a=localhost")).isZero();
    String key = Files.readString(dir.resolve("ca.key"));
    Files.delete(dir.resolve("ca.pem"));

    assertThat(certs(dir, "a=localhost")).isOne();
    assertThat(dir.resolve("ca.key")).hasContent(key);
  }

  @Test
  void nothingIsSignedWithAnotherAuthoritysKey() throws IOException {
    assertThat(certs(dir, "a=localhost")).isZero();
    assertThat(certs(dir.resolve("other"), "a=localhost")).isZero();
    String certificate = Files.readString(dir.resolve("a.pem"));
    Files.copy(dir.resolve("other/ca.pem"), dir.resolve("ca.pem"), REPLACE_EXISTING);

    assertThat(certs(dir, "a=localhost")).isOne();
    assertThat(dir.resolve("a.pem")).hasContent(certificate);
  }

  @Test
  void aNodeGetsNoCertificateThatItCannotStartWith() {
    assertThat(certs(dir, "a=db_1.example.com")).isOne();
    assertThat(certs(dir, "a=localhost", "--gateway", "a=localhost")).isOne();
    assertThat(dir.resolve("a.pem")).doesNotExist();
    assertThat(certs(dir, "db_1=db-1,*.example.com,::1", "--gateway", "edge_1")).isZero();
  }

  private static int certs(Path out, String... words) {
    var line = Stream.concat(Stream.of("certs", "--out=" + out), Stream.of(words));
    return Steadytail.commandLine().execute(line.toArray(String[]::new));
  }
}
