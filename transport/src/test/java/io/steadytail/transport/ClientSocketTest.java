package io.steadytail.transport;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ClientSocketTest {
  /** Python's asyncio closes so, and sends no FIN until the alert is answered. */
  @Test
  void aTlsAlertAloneCountsAsAClose(@TempDir Path dir) throws Exception {
    List<Throwable> fatal = new CopyOnWriteArrayList<>();
    var accepted = new CompletableFuture<Channel>();
    InetAddress host = InetAddress.getLoopbackAddress();
    try (var loop = new NettyLoop("client-socket-test", fatal::add);
        var listener =
            Listener.open(
                new InetSocketAddress(host, 0),
                SelfSigned.node(dir),
                Authenticator.OPEN,
                Map.of(),
                List.of(new Listener.Front(loop, accepted::complete)),
                fatal::add);
        var plain = new Socket(host, listener.port())) {
      Socket tls = trusting(dir).getSocketFactory().createSocket(plain, "127.0.0.1", 0, false);
      tls.getOutputStream().write('*');
      var socket = new ClientSocket(accepted.get());
      assertThat(socket.hasClosed()).isFalse();

      tls.shutdownOutput();
      eventually(() -> assertThat(socket.hasClosed()).isTrue());
      assertThat(socket.isReset()).isFalse();
    }
    assertThat(fatal).isEmpty();
  }

  private static SSLContext trusting(Path dir) throws Exception {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (var in = Files.newInputStream(dir.resolve("node.pem"))) {
      store.setCertificateEntry(
          "node", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    var context = SSLContext.getInstance("TLSv1.3");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
