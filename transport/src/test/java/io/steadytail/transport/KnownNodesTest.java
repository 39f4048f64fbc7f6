package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownNodesTest {
  @TempDir Path dir;
  private Instant now;

  @Test
  void aStandingEndsWhenItsCertificateExpires() throws Exception {
    X509Certificate authority = issue("ca", "-ext", "bc:c");
    X509Certificate node = issue("node", "-signer", "ca");
    TlsContexts contexts = TlsContexts.trusting(List.of(authority));
    var known = new KnownNodes(() -> contexts, () -> now);

    now = node.getNotAfter().toInstant().minusSeconds(1);
    BooleanSupplier standing = known.standingOf(List.of(node));
    known.review();
    assertThat(standing.getAsBoolean()).isTrue();

    now = now.plusSeconds(2);
    known.review();
    assertThat(standing.getAsBoolean()).isFalse();
  }

  private X509Certificate issue(String name, String option, String value) throws Exception {
    Path file = dir.resolve("keys.p12");
    Shell.run(
            Path.of(System.getProperty("java.home"), "bin", "keytool"),
            "-genkeypair",
            "-keyalg",
            "EC",
            "-alias",
            name,
            "-dname",
            "CN=" + name,
            option,
            value,
            "-storepass",
            "unused",
            "-keystore",
            file)
        .succeeded();
    return (X509Certificate)
        KeyStore.getInstance(file.toFile(), "unused".toCharArray()).getCertificate(name);
  }
}
