package io.steadytail.cli.secure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.protocol.net.Rights;
import io.steadytail.testkit.process.Shell;
import io.steadytail.transport.Access;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Listener;
import io.steadytail.transport.Tls;
import io.steadytail.transport.Visitor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who gets to hear a client's password. */
class DiallerTrustTest implements Authenticator {
  private static final Credentials SECRET = new Credentials("matcher", "open sesame");
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @TempDir Path dir;
  private final List<Credentials> heard = new CopyOnWriteArrayList<>();

  @Test
  void aNodeDoes() throws Exception {
    dial(certified("127.0.0.1", true), true, "password is wrong");
    assertThat(heard).contains(SECRET);
  }

  @Test
  void anotherHolderOfTheAuthoritysCertificatesDoesNot() throws Exception {
    dial(certified("127.0.0.1", false), true, "not a node's");
    assertThat(heard).isEmpty();
  }

  @Test
  void aNodeWithAnotherHostsCertificateDoesNot() throws Exception {
    dial(certified("127.0.0.2", true), true, "TLS failed");
    assertThat(heard).isEmpty();
  }

  @Test
  void nobodyDoesWithoutTls() throws Exception {
    dial(null, false, "a password are required");
    assertThat(heard).isEmpty();
  }

  @Test
  void aKeyThatIsNotItsCertificatesIsNeverTakenUp() throws Exception {
    Tls gateway = certified("127.0.0.1", true);
    Tls node =
        Tls.ofNode(
            dir.resolve("ca.pem"), dir.resolve("it.pem"), dir.resolve("it.key"), "127.0.0.1");
    Authority.in(dir).issue("other", List.of("127.0.0.1"), true);
    Files.copy(
        dir.resolve("other.key"), dir.resolve("it.key"), StandardCopyOption.REPLACE_EXISTING);
    assertThat(gateway.refresh()).isFalse();
    assertThat(node.refresh()).isFalse();
    assertThatThrownBy(
            () -> Tls.serving(dir.resolve("ca.pem"), dir.resolve("it.pem"), dir.resolve("it.key")))
        .hasMessageContaining("the certificate and key don't work");
    dial(node, true, "password is wrong");

    Files.copy(
        dir.resolve("other.pem"), dir.resolve("it.pem"), StandardCopyOption.REPLACE_EXISTING);
    assertThat(gateway.refresh()).isTrue();
    assertThat(node.refresh()).isTrue();
  }

  @Test
  void anAuthorityFromAPipeDoesNotKeepANewCertificateOut() throws Exception {
    certified("127.0.0.2", true);
    Path pipe = pipe();
    String authority = Files.readString(dir.resolve("ca.pem"));
    var _ = inBackground(() -> Files.writeString(pipe, authority));
    Tls served = Tls.serving(pipe, dir.resolve("it.pem"), dir.resolve("it.key"));

    Authority.in(dir).issue("other", List.of("127.0.0.1"), true);
    for (String kind : List.of(".pem", ".key")) {
      Files.copy(
          dir.resolve("other" + kind),
          dir.resolve("it" + kind),
          StandardCopyOption.REPLACE_EXISTING);
    }

    assertThat(inBackground(served::refresh)).succeedsWithin(PATIENCE).isEqualTo(true);
    dial(served, true, "password is wrong");
  }

  @Test
  void aKeyFromAPipeIsRefusedByName() throws Exception {
    certified("127.0.0.1", true);
    Path pipe = pipe();

    assertThat(inBackground(() -> Tls.serving(dir.resolve("ca.pem"), dir.resolve("it.pem"), pipe)))
        .failsWithin(PATIENCE)
        .withThrowableThat()
        .withMessageContaining(pipe + " must be a regular file");
  }

  @Override
  public Rights anonymous() {
    return null;
  }

  @Override
  public CompletableFuture<Optional<Rights>> authenticate(
      Credentials credentials, Visitor visitor) {
    heard.add(credentials);
    return CompletableFuture.completedFuture(Optional.empty());
  }

  private Path pipe() throws Exception {
    Shell.run("mkfifo", dir.resolve("pipe")).succeeded();
    return dir.resolve("pipe");
  }

  /** Reading a pipe that nobody writes never ends. */
  private static <T> Future<T> inBackground(Callable<T> work) {
    var task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private Tls certified(String host, boolean node) throws Exception {
    Authority.in(dir).issue("it", List.of(host), node);
    return Tls.serving(dir.resolve("ca.pem"), dir.resolve("it.pem"), dir.resolve("it.key"));
  }

  private void dial(Tls served, boolean withTls, String refusal) throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var listener = Listener.open(address, served, this, Map.of(), List.of(), _ -> {})) {
      var access = new Access(withTls ? Tls.trusting(dir.resolve("ca.pem")) : null, SECRET);
      var settings = ClientSettings.of("127.0.0.1:" + listener.port()).withSecurity(access);
      assertThatThrownBy(() -> SteadytailClient.connect(settings).close())
          .hasMessageContaining(refusal);
    }
  }
}
