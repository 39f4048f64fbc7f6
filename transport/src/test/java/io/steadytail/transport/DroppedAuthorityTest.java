package io.steadytail.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.JdkSslContext;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.ShardedNode.Caller;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes, {@code leaked} and {@code sound}, each its own authority. One is dropped. */
@Timeout(120)
class DroppedAuthorityTest implements Authenticator {
  @TempDir static Path leaked;
  @TempDir static Path sound;
  private static Tls leakedNode;

  @TempDir Path dir;
  private final List<String> passwordsHeard = new CopyOnWriteArrayList<>();
  private volatile String password = "old";
  private volatile boolean asksAgain;

  @BeforeAll
  static void makeCertificates() throws Exception {
    SelfSigned.node(leaked);
    SelfSigned.node(sound);
    Path both = Files.writeString(leaked.resolve("both.pem"), pemOf(leaked) + pemOf(sound));
    leakedNode = nodeIn(leaked, both);
  }

  @Test
  void aClientEndsItsTrunkAndItsStreamsUnasked() throws Exception {
    var access = new Access(Tls.trusting(trustBoth()), new Credentials("matcher", password));
    try (var node = startLeaked(access)) {
      // The second link to a shard is a stream, and the first goes through the trunk.
      List<Caller> callers = List.of(node.call(0).await("up"), node.call(0).await("up"));
      callers.getFirst().echoByDatagram(new byte[1]);

      drop();
      for (Caller caller : callers) {
        assertThat(caller.events.poll(30, SECONDS)).isEqualTo("down");
        assertThat(Rig.on(node.client.loop(), () -> caller.link.send(new Note(1, new byte[1]))))
            .isFalse();
      }
    }
  }

  @Test
  void aNodeEndsTheLinksThatItDialled() throws Exception {
    Tls own = nodeIn(sound, trustBoth());
    try (var node = startLeaked(new Access(own, null))) {
      node.client.answerTo("n2");
      Caller caller = node.call(0).await("up");

      drop();
      assertThat(own.refresh()).isTrue();
      assertThat(caller.events.poll(30, SECONDS)).isEqualTo("down");
    }
  }

  @Test
  void theDroppedNodeCannotAskForTheNextPassword() throws Exception {
    var access =
        Access.asking(Tls.trusting(trustBoth()), () -> new Credentials("matcher", password));
    try (var node = startLeaked(access)) {
      Caller caller = node.call(0).await("up");

      drop();
      password = "new";
      asksAgain = true;
      assertThat(caller.events.poll(30, SECONDS)).isEqualTo("down");
      assertThat(passwordsHeard).containsOnly("old");
    }
  }

  @Test
  void aHandshakeFromBeforeTheDropOpensNoLinkAfterIt() throws Exception {
    Tls own = nodeIn(sound, trustBoth());
    var trusted = Tls.certificatesIn(dir.resolve("ca.pem"));
    var dialling =
        (JdkSslContext)
            TlsContexts.serving(trusted, leaked.resolve("node.pem"), leaked.resolve("node.key"))
                .dialling();
    try (var rig = new Rig(0, own, this);
        var socket =
            (SSLSocket)
                dialling
                    .context()
                    .getSocketFactory()
                    .createSocket(rig.socket(), "127.0.0.1", rig.listener.port(), true)) {
      socket.startHandshake();

      drop();
      assertThat(own.refresh()).isTrue();
      var hello = new Hello(VersionRange.OF_THIS_RELEASE, null, 0, "n1", true, null);
      socket.getOutputStream().write(ByteBufUtil.getBytes(hello.write(Unpooled.buffer())));
      assertThat(socket.getInputStream().readAllBytes()).asString().contains("no longer trusts");
    }
  }

  @Test
  void aDiallerKnowsWhyUntilTheNodeIsGone() throws Exception {
    drop();
    var access = new Access(Tls.trusting(dir.resolve("ca.pem")), null);
    try (var rig = new Rig(0, leakedNode, this)) {
      var to = new Endpoint("127.0.0.1", rig.listener.port(), 0);
      Rig.Peer peer = rig.dial(to, ClusterId.unknown(), access);
      Supplier<String> refusal = () -> peer.network.refusalAt(to).orElse("");
      assertThat(peer.next()).isEqualTo("down");
      assertThat(Rig.on(rig.clientLoop, refusal)).contains("authority that is not trusted here");

      rig.listener.close();
      while (!Rig.on(rig.clientLoop, refusal).isEmpty()) {
        assertThat(peer.next()).isEqualTo("down");
      }
    }
  }

  private ShardedNode startLeaked(Access diallers) throws Exception {
    var node = new ShardedNode(1, leakedNode, this, diallers);
    node.serve(0);
    return node;
  }

  private Path trustBoth() throws Exception {
    return Files.writeString(dir.resolve("ca.pem"), pemOf(leaked) + pemOf(sound));
  }

  private void drop() throws Exception {
    Files.writeString(dir.resolve("ca.pem"), pemOf(sound));
  }

  private static String pemOf(Path node) throws Exception {
    return Files.readString(node.resolve("node.pem"));
  }

  private static Tls nodeIn(Path folder, Path authorities) {
    return Tls.serving(authorities, folder.resolve("node.pem"), folder.resolve("node.key"));
  }

  @Override
  public Rights anonymous() {
    return null;
  }

  @Override
  public CompletableFuture<Optional<Rights>> authenticate(
      Credentials credentials, Visitor visitor) {
    passwordsHeard.add(credentials.password());
    return CompletableFuture.completedFuture(Optional.of(Rights.WRITE));
  }

  @Override
  public BooleanSupplier standing(Credentials credentials, Rights rights) {
    return () -> !asksAgain || credentials.password().equals("new");
  }
}
