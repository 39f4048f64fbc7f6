package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import io.steadytail.protocol.net.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links to a name, which a mock looks up. The rig listens on 127.0.0.1. */
class HostNamesTest {
  private static final Note NOTE = new Note(7, new byte[10]);

  @AutoClose private final Rig rig = new Rig();
  private final ClusterId cluster = ClusterId.unknown();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private volatile Hosts.Resolver resolver = answering("127.0.0.1");
  private final Hosts hosts = new Hosts(host -> resolver.lookUp(host));

  HostNamesTest() throws IOException {
    cluster.set(new UUID(1, 1));
    rig.nodeCluster.set(cluster.get());
  }

  @AfterEach
  void releaseLookups() {
    end.complete(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linksComeUpWhileLookupsFailOrHang(boolean hang) throws Exception {
    dial(cluster).awaitUp();
    resolver =
        host -> {
          if (hang) {
            end.join();
          }
          throw new UnknownHostException(host);
        };

    assertThat(dial(cluster).awaitUp().echo(NOTE).number()).isEqualTo(7);
  }

  @Test
  void anOldAnswerNeverChoosesAClientsCluster() throws Exception {
    dial(cluster).awaitUp();
    resolver =
        host -> {
          throw new UnknownHostException(host);
        };
    Rig.Peer newcomer = dial(ClusterId.unknown());

    assertThat(newcomer.next()).isEqualTo("down");
    assertThat(newcomer.network.lastRefusal()).contains("node.test", "can't be looked up");
  }

  @Test
  void aNewAnswerReplacesAnOldOne() throws Exception {
    resolver = answering("127.0.0.2");
    Rig.Peer peer = dial(cluster);
    assertThat(peer.next()).isEqualTo("down");
    resolver = answering("127.0.0.1");

    assertThat(peer.awaitUp().echo(NOTE).number()).isEqualTo(7);
  }

  @Test
  void addressesThatRefuseOrStaySilentFailNoDial() throws Exception {
    try (var silent =
        new ServerSocket(rig.listener.port(), 8, InetAddress.getByName("127.0.0.3"))) {
      resolver =
          answering(
              "127.0.0.2", silent.getInetAddress().getHostAddress(), "127.0.0.1", "127.0.0.1");
      Rig.Peer peer = dial(cluster);

      assertThat(peer.next()).isEqualTo("up");
      assertThat(peer.echo(NOTE).number()).isEqualTo(7);
      assertThat(hosts.find("node.test", true).join().getFirst().getHostAddress())
          .isEqualTo("127.0.0.1");
    }
  }

  private Rig.Peer dial(ClusterId as) {
    var to = new Endpoint("node.test", rig.listener.port(), 0);
    return rig.dial(to, rig.newNetwork(as, Access.PLAIN).lookingUpIn(hosts));
  }

  private static Hosts.Resolver answering(String... addresses) {
    return host ->
        Stream.of(addresses)
            .map(NetUtil::createInetAddressFromIpAddressString)
            .toArray(InetAddress[]::new);
  }
}
