package io.steadytail.standby;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.ForbiddenException;
import io.steadytail.client.feed.ShardLinks;
import io.steadytail.core.Loop;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.FeedMessage.GateState;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads and raises a cluster's write gates (R16). It is made and used on one loop. Each call goes
 * on until its future is done, so cancel that to give up.
 */
public final class Gates {
  private static final int INTERVALS_PER_CALL = 20;
  private static final int MEMBERS = 3;

  private final Loop loop;
  private final MapSource maps;
  private final ShardLinks links;
  private final long intervalNanos;

  /** {@code maps} must have a map already. */
  public Gates(Loop loop, Network network, MapSource maps, Duration interval) {
    this.loop = loop;
    this.maps = maps;
    intervalNanos = interval.toNanos();
    links = new ShardLinks(loop, network, INTERVALS_PER_CALL * intervalNanos);
    maps.subscribe(links::keepOnlyThoseIn);
  }

  public CompletableFuture<Survey> look() {
    return raise(WriteGate.FIRST);
  }

  /** Looks at the first partition only. */
  public CompletableFuture<Survey> glance() {
    return new Canvass(WriteGate.FIRST, 1, 1, Gates::isQuorum).start();
  }

  /** The gate of the first partition to answer, unless none does in so many intervals. */
  public CompletableFuture<Optional<WriteGate>> probe(int intervals) {
    CompletableFuture<Survey> answer = raiseAnywhere(WriteGate.FIRST);
    loop.schedule(intervals * intervalNanos, () -> answer.cancel(false));
    return answer
        .thenApply(found -> Optional.of(found.gate()))
        .exceptionally(silent -> Optional.empty());
  }

  /** Ends once two voters of each partition have saved that gate, or a higher one. */
  public CompletableFuture<Survey> raise(WriteGate gate) {
    return new Canvass(gate, partitions(), partitions(), Gates::isQuorum).start();
  }

  /** The same, but it ends with the first partition to answer, and shows only that. */
  public CompletableFuture<Survey> raiseAnywhere(WriteGate gate) {
    return new Canvass(gate, partitions(), 1, Gates::isQuorum).start();
  }

  /**
   * Ends once two replicas hold every write that was or ever will be acknowledged under an earlier
   * gate than this closed one. If it shows another generation, that has come first.
   */
  public CompletableFuture<Survey> awaitQuiet(WriteGate closed) {
    Predicate<List<GateState>> isEnough =
        votes ->
            votes.stream().anyMatch(vote -> vote.gate().generation() > closed.generation())
                || isEveryVoter(
                    votes.stream()
                        .filter(
                            vote -> vote.quiet() && vote.gate().generation() == closed.generation())
                        .toList());
    Supplier<CompletableFuture<Survey>> canvass =
        () -> new Canvass(WriteGate.FIRST, partitions(), partitions(), isEnough).start();
    // A replica that closes its last record may open one on another, which had been quiet.
    return canvass.get().thenCompose(once -> canvass.get());
  }

  private static boolean isQuorum(List<GateState> votes) {
    return votes.size() >= 2;
  }

  /** Two won't do: one of them may be alone with a write that the third is about to be sent. */
  private static boolean isEveryVoter(List<GateState> votes) {
    return votes.size() == MEMBERS || isQuorum(votes.stream().filter(GateState::sealed).toList());
  }

  private int partitions() {
    return map().placements().size();
  }

  private ClusterMap map() {
    return requireNonNull(maps.current());
  }

  /**
   * Asks every voter, again and again, until the needed partitions each have enough votes that
   * combine.
   */
  private final class Canvass {
    private final WriteGate gate;
    private final Predicate<List<GateState>> isEnough;
    private final CompletableFuture<Survey> result = new CompletableFuture<>();

    /** By partition and node. */
    private final Map<Integer, Map<Integer, GateState>> undecided = new TreeMap<>();

    private final Set<ShardLinks.Shard> asked = new HashSet<>();
    private final List<List<GateState>> decided = new ArrayList<>();
    private int needed;

    private record Voter(int node, ShardLinks.Shard shard) {}

    Canvass(WriteGate gate, int partitions, int needed, Predicate<List<GateState>> isEnough) {
      this.gate = gate;
      this.needed = needed;
      this.isEnough = isEnough;
      IntStream.range(0, partitions).forEach(each -> undecided.put(each, new TreeMap<>()));
    }

    CompletableFuture<Survey> start() {
      send();
      return result;
    }

    private void send() {
      Map<Voter, List<Integer>> byVoter = new LinkedHashMap<>();
      for (int partition : undecided.keySet()) {
        for (Member member : ShardLinks.votersOf(map(), partition)) {
          var voter = new Voter(member.id(), links.to(member.endpointOf(partition)));
          byVoter.computeIfAbsent(voter, absent -> new ArrayList<>()).add(partition);
        }
      }
      byVoter.forEach(this::ask);
      loop.schedule(
          intervalNanos,
          () -> {
            if (!result.isDone()) {
              maps.suspectStale();
              send();
            }
          });
    }

    private void ask(Voter voter, List<Integer> partitions) {
      if (!voter.shard.isUsable() || !asked.add(voter.shard)) {
        return;
      }
      voter.shard.call(
          id -> new FeedMessage.RaiseGates(id, gate, partitions),
          reply -> {
            asked.remove(voter.shard);
            if (reply instanceof FeedMessage.GateStates shown) {
              shown.states().forEach(state -> count(voter.node, state));
            } else if (reply instanceof FeedMessage.Refused refused
                && refused.reason() == FeedMessage.Reason.FORBIDDEN) {
              result.completeExceptionally(new ForbiddenException("that needs an admin's rights"));
            }
          });
    }

    private void count(int node, GateState state) {
      Map<Integer, GateState> heard = undecided.get(state.partition());
      // A replica that began to vote while it answered shows its old gate.
      if (heard == null || !state.gate().isAtLeast(gate)) {
        return;
      }
      heard.put(node, state);
      List<GateState> votes =
          heard.values().stream()
              .filter(each -> each.stamp().combinesWith(state.stamp()))
              .filter(each -> each.loss() == state.loss())
              .toList();
      if (isEnough.test(votes)) {
        decided.add(votes);
        undecided.remove(state.partition());
        needed--;
      }
      if (needed == 0) {
        result.complete(Survey.of(decided));
      }
    }
  }
}
