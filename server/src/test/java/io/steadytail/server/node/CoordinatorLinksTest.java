package io.steadytail.server.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.transport.Access;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.Listener;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class CoordinatorLinksTest {
  private static final int SHARDS = 16;

  private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
  private final Set<Link> answered = ConcurrentHashMap.newKeySet();
  private final CountDownLatch awaited = new CountDownLatch(2 * SHARDS);

  /** As after a scan that met large values, which have a second link to each shard. */
  @Test
  void aShardReachesAllOfAnotherNodesShardsOverFourSockets() throws Exception {
    try (var there = new NettyLoop("there", fatal::add);
        var here = new NettyLoop("here", fatal::add)) {
      Map<Integer, NettyNetwork> shards = new HashMap<>();
      for (int shard = 0; shard < SHARDS; shard++) {
        shards.put(shard, networkOf("b", there));
        shards.get(shard).listen(Link::send);
      }
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      try (var node =
          Listener.open(address, null, Authenticator.OPEN, shards, List.of(), fatal::add)) {
        var self = new Endpoint("127.0.0.1", 1, 3, "a");
        Network way = new OwnShardNetwork(here, networkOf("a", here), self).forCoordinator();
        for (int link = 0; link < 2 * SHARDS; link++) {
          var to = new Endpoint("127.0.0.1", node.port(), link % SHARDS, "b");
          here.execute(() -> way.connect(to, new Asker()));
        }

        assertThat(awaited.await(60, SECONDS)).isTrue();
        assertThat(node.connections()).isEqualTo(4);
      }
    }
    assertThat(fatal).isEmpty();
  }

  private static NettyNetwork networkOf(String node, NettyLoop loop) {
    var network = new NettyNetwork(loop, Node.codecs(), ClusterId.unknown(), Access.PLAIN);
    network.answerTo(node);
    return network;
  }

  private final class Asker implements Receiver {
    @Override
    public void onUp(Link link) {
      link.send(new Request.Latency(1));
    }

    @Override
    public void onMessage(Link link, Message echo) {
      if (answered.add(link)) {
        awaited.countDown();
      }
    }
  }
}
