package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Python's asyncio closes with a TLS alert, and sends no FIN until that is answered. */
@Timeout(120)
class PresenceTest {
  private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
  private final NettyLoop loop = new NettyLoop("presence-test", fatal::add);
  private final Pulse pulse = new Pulse(loop);
  private final BlockingQueue<Presence> closed = new LinkedBlockingQueue<>();
  private final SSLContext context = SSLContext.getInstance("TLSv1.3");
  private final Listener listener;

  PresenceTest(@TempDir Path dir) throws Exception {
    listener =
        Listener.open(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            SelfSigned.node(dir),
            Authenticator.OPEN,
            Map.of(),
            List.of(new Listener.Front(loop, this::install)),
            fatal::add);
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (var in = Files.newInputStream(dir.resolve("node.pem"))) {
      store.setCertificateEntry(
          "node", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    context.init(null, trust.getTrustManagers(), null);
  }

  @AfterEach
  void stop() {
    listener.close();
    loop.close();
    assertThat(fatal).isEmpty();
  }

  @Test
  void aClientThatClosesTlsSomeTimeAfterItsCommandHasGone() throws Exception {
    assertThat(awaitsAfterItsAlert(0, 300)).isFalse();
  }

  /** Both may have been held up by a cut. */
  @Test
  void soHasOneWhoseCommandAndAlertFollowASilence() throws Exception {
    assertThat(awaitsAfterItsAlert(300, 0)).isFalse();
  }

  /** The reply to a command ahead of the write says nothing of when the two were sent. */
  @Test
  void evenIfPartOfThatInputHasJustBeenAnswered() throws Exception {
    for (int tries = 0; tries < 5; tries++) {
      assertThat(awaitsAfterItsAlert(300, 0, true)).isFalse();
    }
  }

  /** A busy machine may make either side late, so it has several tries. */
  @Test
  void oneThatEndsItsOutputAtOnceStillWaits() throws Exception {
    for (int tries = 0; !awaitsAfterItsAlert(0, 0); tries++) {
      assertThat(tries).isLessThan(100);
    }
  }

  private boolean awaitsAfterItsAlert(int silentMillis, int patienceMillis) throws Exception {
    return awaitsAfterItsAlert(silentMillis, patienceMillis, false);
  }

  private boolean awaitsAfterItsAlert(int silentMillis, int patienceMillis, boolean readAhead)
      throws Exception {
    try (var plain = new Socket(InetAddress.getLoopbackAddress(), listener.port())) {
      plain.setTcpNoDelay(true);
      Socket tls = context.getSocketFactory().createSocket(plain, "127.0.0.1", 0, false);
      echo(tls);
      Thread.sleep(silentMillis);
      if (readAhead) {
        echo(tls);
      }
      tls.getOutputStream().write('*');
      Thread.sleep(patienceMillis);
      tls.shutdownOutput();
      return closed.take().awaits();
    }
  }

  private static void echo(Socket tls) throws Exception {
    tls.getOutputStream().write('?');
    assertThat(tls.getInputStream().read()).isEqualTo('?');
  }

  /** Echoes question marks alone. */
  private void install(Channel channel) {
    var presence = new Presence(channel, pulse);
    channel
        .pipeline()
        .get(SslHandler.class)
        .sslCloseFuture()
        .addListener(_ -> closed.add(presence));
    channel
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext handler, ByteBuf bytes) {
                presence.onInput();
                if (bytes.getByte(bytes.readerIndex()) == '?') {
                  var _ = handler.writeAndFlush(handler.alloc().buffer().writeByte('?'));
                }
              }
            });
  }
}
