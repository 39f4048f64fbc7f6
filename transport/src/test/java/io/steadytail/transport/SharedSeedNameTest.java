package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapCodec;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.SeedPoll;
import io.steadytail.protocol.net.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An empty node begins a new poll every few seconds. */
class SharedSeedNameTest implements SeedPoll.Verdict {
  private static final UUID OURS = new UUID(1, 1);
  private static final InetAddress OWN = NetUtil.createInetAddressFromIpAddressString("127.0.0.71");
  private static final InetAddress STRAY = NetUtil.LOCALHOST4;

  private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
  @AutoClose private final NettyLoop loop = new NettyLoop("seeds", fatal::add);
  private final Hosts hosts = new Hosts(host -> new InetAddress[] {STRAY, OWN});
  private final CompletableFuture<String> doubted = new CompletableFuture<>();
  private final CompletableFuture<UUID> found = new CompletableFuture<>();

  @Test
  void aPollFindsItsClusterThoughAnotherAnswersFirstUnderTheSameName() throws Exception {
    Listener stray = serve(new UUID(2, 2), STRAY, 0);
    int port = stray.port();
    List<Endpoint> seeds = List.of(new Endpoint("seed.test", port, Endpoint.CONTROL));
    Rig.on(loop, () -> new SeedPoll(loop, network().lookingUpIn(hosts), seeds, this));
    assertThat(doubted.get(1, TimeUnit.MINUTES)).contains("no seed is in a cluster of the name");

    try (Listener own = serve(OURS, OWN, port)) {
      assertThat(own.port()).isEqualTo(port);
      Rig.on(loop, () -> new SeedPoll(loop, network().lookingUpIn(hosts), seeds, this));
      assertThat(found.get(1, TimeUnit.MINUTES)).isEqualTo(OURS);
    } finally {
      stray.close();
    }
    assertThat(fatal).isEmpty();
  }

  @Override
  public void settled(ClusterMap map) {
    found.complete(map.clusterId());
  }

  @Override
  public void unsettled(String doubt) {
    if (doubt != null) {
      doubted.complete(doubt);
    }
  }

  @Override
  public boolean rulesOut(ClusterMap map) {
    return !map.clusterId().equals(OURS);
  }

  private NettyNetwork network() {
    return network(ClusterId.unknown());
  }

  private NettyNetwork network(ClusterId cluster) {
    return new NettyNetwork(loop, List.of(new MapCodec()), cluster, Access.PLAIN);
  }

  /** It answers every message with its cluster's map. */
  private Listener serve(UUID cluster, InetAddress address, int port) throws IOException {
    var members = new TreeMap<Integer, Member>();
    for (int id = 1; id <= 3; id++) {
      members.put(id, new Member(id, "n" + id, "z", "host" + id, 1, 1, Member.Status.ACTIVE));
    }
    var map = new ClusterMap(cluster, 1, members, List.of(Placement.stable(1, List.of(1, 2, 3))));
    ClusterId id = ClusterId.unknown();
    id.set(cluster);
    NettyNetwork node = network(id);
    Rig.on(
        loop,
        () -> {
          node.listen((link, ask) -> link.send(MapDelta.between(null, map)));
          return true;
        });
    return Listener.open(
        new InetSocketAddress(address, port),
        null,
        Authenticator.OPEN,
        Map.of(Endpoint.CONTROL, node),
        List.of(new Listener.Front(loop, channel -> {})),
        fatal::add);
  }
}
