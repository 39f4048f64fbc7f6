package io.steadytail.faults.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.steadytail.client.ClientSettings;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.QuorumCodec;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Sends each node's first shard the first steps of writes, until it is closed. Clients give way
 * before nodes must refuse, and these links never do. They store nothing, so nothing is recorded.
 */
final class BareFlood implements AutoCloseable {
  private static final long TURN_NANOS = 10_000_000;
  private static final int LINKS_A_NODE = 16;
  private static final int REQUESTS_A_TURN = 100;
  private static final int BUDGET_MICROS = 15_000_000;

  private final AtomicReference<Throwable> failure = new AtomicReference<>();
  private final NettyLoop loop = new NettyLoop("bare-flood", failure::set);
  private final List<Link> links = new ArrayList<>();
  private long sent;

  BareFlood(ClientSettings settings) {
    loop.execute(() -> start(settings));
  }

  private void start(ClientSettings settings) {
    for (int i = 0; i < LINKS_A_NODE; i++) {
      var network =
          new NettyNetwork(
              loop, List.of(new QuorumCodec()), ClusterId.unknown(), settings.security());
      for (Endpoint node : settings.seeds()) {
        links.add(network.connect(new Endpoint(node.host(), node.port(), 0), (_, _) -> {}));
      }
    }
    turn();
  }

  private void turn() {
    for (Link link : links) {
      int taken = 0;
      while (taken < REQUESTS_A_TURN && link.send(nextRequest())) {
        taken++;
      }
    }
    loop.schedule(TURN_NANOS, this::turn);
  }

  private Request nextRequest() {
    byte[] key = ("siege" + ++sent).getBytes(US_ASCII);
    return new Request.Read(sent, key, Request.Want.TO_WRITE, false, false, BUDGET_MICROS);
  }

  @Override
  public void close() {
    loop.close();
    if (failure.get() != null) {
      throw new IllegalStateException("the bare flood failed", failure.get());
    }
  }
}
