package io.steadytail.sim.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.client.Coordinator;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.cluster.lease.Renewal;
import io.steadytail.cluster.lease.RenewalCodec;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Message;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What nodes send each other, which is all repair and control, under the same writes for each. */
final class Traffic implements SimNetwork.Filter, Outcome<Boolean> {
  private static final int WRITES_PER_NODE_PER_SECOND = 4;
  private static final String WRITER = "writer";

  private final Map<String, Long> sent = new HashMap<>();
  private final Map<String, Set<Endpoint>> reached = new HashMap<>();
  private final Map<String, Long> leaseMessages = new HashMap<>();
  private final Map<String, Long> leaseBytes = new HashMap<>();
  private int saved;

  /** Runs the load, and counts meanwhile. */
  Traffic(Datacentre centre, int seconds) {
    SimLoop loop = centre.world.newLoop();
    LocalMap map = new LocalMap();
    map.offer(centre.map());
    Coordinator writer =
        new Coordinator(
            loop, centre.network.attach(loop, WRITER), map, CoordinatorSettings.defaults());
    int writes = WRITES_PER_NODE_PER_SECOND * centre.machines.size() * seconds;
    long spanNanos = Duration.ofSeconds(seconds).toNanos();
    for (int i = 0; i < writes; i++) {
      byte[] key = ("key" + i).getBytes(UTF_8);
      loop.schedule(
          spanNanos / writes * i,
          () -> writer.put(key, key, Expiry.NEVER, loop.nowNanos() + spanNanos, this));
    }
    centre.network.addFilter(this);
    centre.runFor(seconds);
    centre.network.removeFilter(this);
    centre.world.await(() -> saved == writes);
    loop.kill();
    centre.network.reset(WRITER);
  }

  long messages(Machine machine) {
    return sent.get(machine.host);
  }

  /** Those of its messages that renew leases. */
  long leaseMessages(Machine machine) {
    return leaseMessages.get(machine.host);
  }

  long leaseBytes(Machine machine) {
    return leaseBytes.get(machine.host);
  }

  /** The lanes of other nodes that it talked to. */
  long connections(Machine machine) {
    return reached.get(machine.host).size();
  }

  @Override
  public boolean passes(Endpoint from, Endpoint to, Message message, Runnable release) {
    if (!to.host().equals(WRITER)) {
      sent.merge(from.host(), 1L, Long::sum);
      reached.computeIfAbsent(from.host(), _ -> new HashSet<>()).add(to);
    }
    if (message instanceof Renewal) {
      ByteBuf bytes = Unpooled.buffer();
      new RenewalCodec().encode(message, bytes);
      leaseMessages.merge(from.host(), 1L, Long::sum);
      leaseBytes.merge(from.host(), (long) bytes.readableBytes(), Long::sum);
    }
    return true;
  }

  @Override
  public void succeeded(Boolean existed) {
    saved++;
  }

  @Override
  public void failed(Failure failure, String reason) {
    throw new AssertionError("a write failed: " + reason);
  }
}
