package io.steadytail.client.feed;

import io.steadytail.core.Loop;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.quorum.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A reader's own links, so that no application's request waits behind a page. */
public final class ShardLinks {
  private static final long LONGEST_WAIT_NANOS = 60_000_000_000L;

  /** A round trip that takes longer is taken for distance. */
  private static final long FAR_NANOS = 20_000_000;

  private record Call(long sentNanos, Loop.Timer timer, Consumer<@Nullable Message> done) {}

  final Timeouts timeouts;

  private final Loop loop;
  private final Network network;
  private final long leastWaitNanos;
  private final Map<Endpoint, Shard> shards = new LinkedHashMap<>();
  private long nextId;

  public ShardLinks(Loop loop, Network network, long leastWaitNanos) {
    this.loop = loop;
    this.network = network;
    this.leastWaitNanos = Math.min(leastWaitNanos, LONGEST_WAIT_NANOS);
    timeouts = new Timeouts(loop, network);
    nextId = loop.random().nextLong();
  }

  /** Two members at one address are one process, which must not vote twice. */
  public static List<Member> votersOf(ClusterMap map, int partition) {
    List<Member> members = new ArrayList<>();
    for (int node : map.placements().get(partition).voters()) {
      Member member = map.member(node);
      if (member != null
          && member.status() != Member.Status.REMOVED
          && members.stream().noneMatch(other -> other.address().equals(member.address()))) {
        members.add(member);
      }
    }
    return members;
  }

  public Shard to(Endpoint endpoint) {
    return shards.computeIfAbsent(endpoint, Shard::new);
  }

  public void keepOnlyThoseIn(ClusterMap map) {
    for (Endpoint endpoint : List.copyOf(shards.keySet())) {
      Member member = map.named(endpoint.node());
      if (member == null
          || member.status() == Member.Status.REMOVED
          || !member.endpointOf(endpoint.lane()).equals(endpoint)) {
        to(endpoint).link.close();
        shards.remove(endpoint);
      }
    }
  }

  void close() {
    shards.values().forEach(shard -> shard.link.close());
  }

  /** One shard, and the calls that it has not answered. */
  public final class Shard implements Receiver {
    private final Link link;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private long waitNanos = leastWaitNanos;
    private long quickestNanos = Long.MAX_VALUE;
    private boolean silent;

    private Shard(Endpoint endpoint) {
      link = network.connect(endpoint, this);
    }

    /** One that has let a call time out must first answer an empty one. */
    public boolean isUsable() {
      if (silent && calls.isEmpty() && isUp()) {
        call(
            id -> new FeedMessage.Ask(id, new byte[0], false, 0, List.of()),
            leastWaitNanos,
            reply -> {});
      }
      return !silent && isUp();
    }

    boolean isFar() {
      return quickestNanos > FAR_NANOS && quickestNanos != Long.MAX_VALUE;
    }

    /** {@code done} runs later, once, with null if no answer came. */
    public void call(LongFunction<Message> request, Consumer<@Nullable Message> done) {
      long sentNanos = loop.nowNanos();
      call(
          request,
          waitNanos,
          reply -> {
            // The node paces these, so what it takes says how long to wait next time.
            long wanted = Math.max(waitNanos - waitNanos / 4, 2 * (loop.nowNanos() - sentNanos));
            waitNanos = Math.clamp(wanted, leastWaitNanos, LONGEST_WAIT_NANOS);
            done.accept(reply);
          });
    }

    private void call(LongFunction<Message> request, long nanos, Consumer<@Nullable Message> done) {
      long id = nextId++;
      if (isUp() && link.send(request.apply(id))) {
        calls.put(id, new Call(loop.nowNanos(), timeouts.start(nanos, () -> end(id, null)), done));
      } else {
        loop.execute(() -> done.accept(null));
      }
    }

    @Override
    public void onMessage(Link from, Message message) {
      if (message instanceof FeedMessage reply) {
        silent = false;
        end(reply.id(), reply);
      } else if (message instanceof Reply reply) {
        end(reply.id(), reply);
      }
    }

    @Override
    public void onDown(Link lost) {
      List.copyOf(calls.keySet()).forEach(id -> end(id, null));
    }

    private boolean isUp() {
      return link.isUp();
    }

    private void end(long id, @Nullable Message reply) {
      Call call = calls.remove(id);
      if (call == null) {
        return;
      }
      call.timer.cancel();
      if (reply == null) {
        silent = true;
      } else {
        quickestNanos = Math.min(quickestNanos, loop.nowNanos() - call.sentNanos);
      }
      call.done.accept(reply);
    }
  }
}
