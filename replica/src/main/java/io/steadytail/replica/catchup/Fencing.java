package io.steadytail.replica.catchup;

import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.partition.Doubt;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One try at taking a fence that no earlier life of this replica can have voted under (R5).
 *
 * <p>It asks the others what they have reserved, has them all reserve a higher term, and only then
 * opens it. So a term in any vote is known to every holder, and whoever starts next takes a higher
 * one. With a member away, a sealed peer stands in for both: it has seen every fence of its term.
 */
final class Fencing {
  private final Partition partition;
  private final Coverage coverage;
  private final BooleanSupplier wanted;
  private final Consumer<Outcome> done;

  /** How the try ended. */
  sealed interface Outcome {}

  /**
   * Listings count if the sources give them at a fence of at least this rank.
   *
   * @param setAside those whose copies are, and for whom this fence counts too
   */
  record Fenced(
      List<Integer> sources,
      long rank,
      boolean throughSeal,
      List<Integer> setAside,
      Trustees trustees)
      implements Outcome {}

  record Waiting(Stage stage, List<Integer> nodes) implements Outcome {}

  /** The others go on without it, and it has no room to come back. */
  record TooFull() implements Outcome {}

  Fencing(Partition partition, Coverage coverage, BooleanSupplier wanted, Consumer<Outcome> done) {
    this.partition = partition;
    this.coverage = coverage;
    this.wanted = wanted;
    this.done = done;
  }

  void start() {
    Fitness own = partition.shard.peers().ownFitness();
    if (own == Fitness.STOPPED || own == Fitness.LEAVING) {
      // A reservation would end the others' seal, and nothing would come of it (R12).
      partition.shard.loop().execute(this::stayAside);
    } else {
      partition.incarnation.bid();
      greet(partition.othersToFence(), this::choose);
    }
  }

  private void choose(Map<Integer, Standing> answered) {
    List<Integer> silent =
        partition.othersToFence().stream().filter(node -> !answered.containsKey(node)).toList();
    if (silent.isEmpty() && isBetterLeftOut(answered)) {
      done.accept(new TooFull());
      return;
    }
    if (coverage.mayHaveBeenGivenUp(answered)) {
      done.accept(new Waiting(Stage.WAITING_FOR_PEERS, silent));
      return;
    }
    Doubt doubt = partition.state.doubt();
    List<Integer> lost = coverage.lostDisks(answered);
    boolean needsOperator = lost.size() >= 2 && !lost.stream().allMatch(coverage::isAccepted);
    boolean knowsMembers = partition.state.tenure().isRatified() && !doubt.ofMembers;
    boolean allCanFence = silent.isEmpty() && coverage.suffice(answered) && knowsMembers;
    for (var peer : answered.entrySet()) {
      if (knowsMembers
          && coverage.isSealed(peer.getKey(), peer.getValue())
          && (!allCanFence || isOutUnfit(answered))) {
        partition.incarnation.establish();
        partition.state.beginCatchUp();
        Fence fence = partition.state.fence().restarted();
        partition.adopt(fence);
        succeed(new Fenced(List.of(peer.getKey()), fence.rank(), true, List.of(), Trustees.NONE));
        return;
      }
    }
    if (allCanFence && isOutOfReach(answered)) {
      stayAside();
      return;
    }
    if (allCanFence) {
      partition.incarnation.establish();
      reserveAt(answered, fenceForThoseSetAside(answered));
      return;
    }
    if (knowsMembers && lost.isEmpty() && mayBeginUnfenced(answered, silent)) {
      succeed(
          new Fenced(List.of(), partition.state.fence().rank(), false, List.of(), Trustees.NONE));
      return;
    }
    if (needsOperator) {
      done.accept(new Waiting(Stage.WAITING_FOR_OPERATOR, lost));
    } else if (!doubt.unheard.isEmpty()) {
      done.accept(new Waiting(Stage.WAITING_FOR_PEERS, doubt.unheard));
    } else {
      List<Integer> notWhole =
          answered.entrySet().stream()
              .filter(peer -> !peer.getValue().whole())
              .map(Map.Entry::getKey)
              .toList();
      done.accept(new Waiting(Stage.WAITING_FOR_PEERS, silent.isEmpty() ? notWhole : silent));
    }
  }

  /**
   * A founder has no votes to void and no writes to get back, so it is as good as a whole replica
   * that has missed some. It does without a fence only if another founder would be kept waiting
   * with it.
   */
  private boolean mayBeginUnfenced(Map<Integer, Standing> answered, List<Integer> silent) {
    return partition.incarnation.isFounder()
        && answered.size() == 1
        && !isLeftOut(answered)
        && silent.stream().allMatch(partition.incarnation::isLongSilent);
  }

  /** A full replica comes back only if the two that went on without it are in need too. */
  private boolean isBetterLeftOut(Map<Integer, Standing> answered) {
    return partition.shard.peers().ownFitness() != Fitness.WELL
        && isLeftOut(answered)
        && answered.values().stream().allMatch(Fencing::needsNoThird)
        && answered.keySet().stream().allMatch(this::isWell);
  }

  /** A sealed one that has restarted catches up from its partner, unless it can't call out. */
  private static boolean needsNoThird(Standing peer) {
    return peer.whole() || (peer.sealed() && !peer.presence().mute());
  }

  /**
   * The others would only have to seal it out again, and neither could restart meanwhile. A new
   * process gets one try, since their links to it may just be slow to come back.
   */
  private boolean isOutOfReach(Map<Integer, Standing> answered) {
    return partition.incarnation.isEstablished()
        && isLeftOut(answered)
        && answered.values().stream().noneMatch(peer -> peer.presence().reachesReceiver());
  }

  private boolean isLeftOut(Map<Integer, Standing> answered) {
    return answered.values().stream().anyMatch(p -> p.fence().out() == partition.shard.self());
  }

  private boolean isOutUnfit(Map<Integer, Standing> answered) {
    Peer out = partition.peer(partition.state.fence().out());
    Standing shown = answered.get(partition.state.fence().out());
    return (out != null && out.stepsAside()) || (shown != null && shown.presence().mute());
  }

  private boolean isWell(int node) {
    Peer peer = partition.peer(node);
    return peer != null && peer.isWell();
  }

  private void succeed(Fenced plan) {
    partition.incarnation.noteFenced();
    done.accept(plan);
  }

  private void stayAside() {
    done.accept(new Waiting(Stage.WAITING_FOR_PEERS, List.of()));
  }

  /**
   * Such a node never fences, so nothing else would mark another disk of its as an old copy. That
   * may hold a failed write (R1). Everyone saves the count with the reservation.
   */
  private List<Integer> fenceForThoseSetAside(Map<Integer, Standing> answered) {
    List<Integer> nodes = new ArrayList<>();
    PartitionState state = partition.state;
    answered.forEach(
        (node, peer) -> {
          if (peer.presence().setAside()) {
            state.countFenceOf(node, peer.presence().life());
            nodes.add(node);
          }
        });
    return nodes;
  }

  private void reserveAt(Map<Integer, Standing> greeted, List<Integer> setAside) {
    List<Integer> others = List.copyOf(greeted.keySet());
    // Their answers have already raised our own reservation to the highest of theirs.
    int term = partition.state.reserved() + 1;
    Fence fence = Fence.opening(term);
    Trustees trustees = Trustees.of(partition, coverage, greeted, fence.rank());
    partition.state.reserve(term);
    partition.save();
    greet(
        others,
        answered -> {
          if (answered.size() < others.size()) {
            done.accept(
                new Waiting(
                    Stage.WAITING_FOR_PEERS,
                    others.stream().filter(node -> !answered.containsKey(node)).toList()));
            return;
          }
          if (partition.state.fence().yieldsTo(fence)) {
            partition.adopt(fence);
          }
          succeed(
              new Fenced(
                  others.stream().filter(partition.sources()::contains).toList(),
                  fence.rank(),
                  false,
                  setAside,
                  trustees));
        });
  }

  /** An answer that names another process under our id counts as none (R10). */
  private void greet(List<Integer> nodes, Consumer<Map<Integer, Standing>> then) {
    Map<Integer, Standing> answered = new TreeMap<>();
    Countdown all =
        new Countdown(
            nodes.size(),
            () -> {
              if (wanted.getAsBoolean() && partition.incarnation.leads()) {
                then.accept(answered);
              } else {
                done.accept(new Waiting(Stage.WAITING_FOR_PEERS, nodes));
              }
            });
    for (int node : nodes) {
      partition.call(
          node,
          new Body.Hello(),
          answer -> {
            if (answer != null && partition.incarnation.isNamedBy(answer.standing())) {
              answered.put(node, answer.standing());
            }
            all.tick();
          });
    }
    all.tick();
  }
}
