package io.steadytail.transport;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ClientSocketTest {
  private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Channel> accepted = new CompletableFuture<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final NettyLoop loop = new NettyLoop("client-socket-test", fatal::add);
  private Listener listener;
  private Socket plain;
  private Socket tls;

  @BeforeEach
  void connect(@TempDir Path dir) throws Exception {
    InetAddress host = InetAddress.getLoopbackAddress();
    listener =
        Listener.open(
            new InetSocketAddress(host, 0),
            SelfSigned.node(dir),
            Authenticator.OPEN,
            Map.of(),
            List.of(new Listener.Front(loop, this::install)),
            fatal::add);
    plain = new Socket(host, listener.port());
    tls = trusting(dir).getSocketFactory().createSocket(plain, "127.0.0.1", 0, false);
    tls.getOutputStream().write('*');
  }

  @AfterEach
  void close() throws Exception {
    plain.close();
    listener.close();
    loop.close();
    assertThat(fatal).isEmpty();
  }

  /** Python's asyncio closes so, and sends no FIN until the alert is answered. */
  @Test
  void aTlsAlertAloneCountsAsAClose() throws Exception {
    var socket = new ClientSocket(accepted.get());
    assertThat(socket.hasClosed()).isFalse();

    tls.shutdownOutput();

    eventually(() -> assertThat(socket.hasClosed()).isTrue());
    assertThat(socket.isReset()).isFalse();
  }

  /** Its owner may still have commands to run, which a close would drop. */
  @Test
  void aResetAfterTheAlertIsLeftToTheChannelsOwner() throws Exception {
    var socket = new ClientSocket(accepted.get());
    tls.shutdownOutput();
    eventually(() -> assertThat(socket.hasClosed()).isTrue());

    plain.setSoLinger(true, 0);
    plain.close();

    assertThat(failure.get()).isInstanceOf(IOException.class);
    assertThat(accepted.get().isOpen()).isTrue();
  }

  private void install(Channel channel) {
    channel.closeFuture().addListener(_ -> failure.complete(new AssertionError("it was closed")));
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                failure.complete(cause);
              }
            });
    accepted.complete(channel);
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
