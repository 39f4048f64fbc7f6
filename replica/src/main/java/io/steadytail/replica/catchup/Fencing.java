package io.steadytail.replica.catchup;

import io.steadytail.core.ClusterVersion;
import io.steadytail.replica.catchup.Decision.Wait;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One try at taking a fence that no earlier life of this replica can have voted under (R5).
 *
 * <p>It asks the others what they have reserved, has them all reserve a higher term, and only then
 * opens it. So a term in any vote is known to every holder, and whoever starts next takes a higher
 * one. With a member away, a sealed peer stands in for both: it has seen every fence of its term.
 */
final class Fencing {
  private final Partition partition;
  private final Supplier<Recovery> rules;
  private final BooleanSupplier wanted;
  private final Consumer<Outcome> done;

  /** How the try ended. */
  sealed interface Outcome {}

  record Fenced(Plan plan) implements Outcome {}

  /** The others were sealed against it, and have reserved the plan's term. It has yet to open. */
  record Reserved(Plan plan) implements Outcome {}

  record Waiting(Wait cause) implements Outcome {}

  /** The others go on without it, and it has no room to come back. */
  record TooFull() implements Outcome {}

  Fencing(
      Partition partition,
      Supplier<Recovery> rules,
      BooleanSupplier wanted,
      Consumer<Outcome> done) {
    this.partition = partition;
    this.rules = rules;
    this.wanted = wanted;
    this.done = done;
  }

  void start() {
    Fitness own = partition.shard.peers().ownFitness();
    if (own == Fitness.STOPPED || own == Fitness.LEAVING) {
      // A reservation would end the others' seal, and nothing would come of it (R12).
      partition.shard.loop().execute(() -> waitFor(List.of()));
    } else {
      partition.incarnation.bid();
      greet(partition.othersToFence(), this::act);
    }
  }

  private void act(Map<Integer, Standing> answered) {
    PartitionState state = partition.state;
    if (state.doubt().ofHistory && answered.values().stream().noneMatch(Standing::whole)) {
      // Disks that were given up could go on through their seal, and so pass for those that serve.
      waitFor(partition.sources().stream().filter(node -> !answered.containsKey(node)).toList());
      return;
    }
    switch (rules.get().decide(answered, !partition.shard.peers().lease().holds())) {
      case Decision.ThroughSeal _ when !partition.shard.peers().lease().mapIsConfirmed() ->
          // This disk may be a snapshot from before the sealed peer was removed (R13).
          waitFor(List.of());
      case Decision.ThroughSeal(int source) -> {
        partition.incarnation.establish();
        state.beginCatchUp();
        Fence fence = state.fence().restarted();
        partition.adopt(fence);
        succeed(new Plan(List.of(source), fence.rank(), true, List.of(), Map.of()));
      }
      case Decision.NewTerm term
          when partition.incarnation.mayDieSoon()
              && areBothWell(term)
              && answered.values().stream().anyMatch(peer -> peer.presence().shortOfRoom()) ->
          // Each fence would end their seal, and with it their purge (R7).
          waitFor(List.of());
      case Decision.NewTerm term -> {
        partition.incarnation.establish();
        reserve(term, List.copyOf(answered.keySet()), fenceForThoseSetAside(answered));
      }
      case Decision.Found _ ->
          succeed(new Plan(List.of(), state.fence().rank(), false, List.of(), Map.of()));
      case Decision.MakeRoom _ -> done.accept(new TooFull());
      case Decision.Canvass(Wait meanwhile) -> {
        state.doubt().askForCanvass();
        done.accept(new Waiting(meanwhile));
      }
      case Wait wait -> done.accept(new Waiting(wait));
    }
  }

  private boolean areBothWell(Decision.NewTerm term) {
    return term.trustees().keySet().stream()
            .map(partition::peer)
            .filter(peer -> peer != null && peer.isWell())
            .count()
        == 2;
  }

  private void succeed(Plan plan) {
    partition.incarnation.noteFenced();
    done.accept(new Fenced(plan));
  }

  private void waitFor(List<Integer> nodes) {
    done.accept(new Waiting(Wait.forPeers(nodes)));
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

  private void reserve(Decision.NewTerm chosen, List<Integer> others, List<Integer> setAside) {
    // Their answers have already raised our own reservation to the highest of theirs.
    int term = partition.state.reserved() + 1;
    Fence fence = Fence.opening(term);
    partition.state.reserve(term);
    greet(
        others,
        answered -> {
          if (answered.size() < others.size()) {
            waitFor(others.stream().filter(node -> !answered.containsKey(node)).toList());
            return;
          }
          Plan plan = new Plan(chosen.sources(), fence.rank(), false, setAside, chosen.trustees());
          if (mayListAhead(plan)) {
            partition.incarnation.countStart();
            done.accept(new Reserved(plan));
          } else {
            open(partition, plan);
            done.accept(new Fenced(plan));
          }
        });
  }

  /** Opens a term that all have reserved. A delay before this is like one of their answers. */
  static void open(Partition partition, Plan plan) {
    Fence fence = Fence.opening(Fence.termOf(plan.rank()));
    if (partition.state.fence().yieldsTo(fence)) {
      partition.adopt(fence);
    }
    partition.incarnation.noteFenced();
  }

  private boolean mayListAhead(Plan plan) {
    return plan.trustees().size() == 2
        && !partition.state.isBad()
        && partition.shard.peers().clusterVersion() >= ClusterVersion.RELEASE_0_6;
  }

  /**
   * An answer that names another process under our id counts as none (R10). So does a barred
   * node's, since the others may have removed it and opened a term that it never reserved (R13).
   */
  private void greet(List<Integer> nodes, Consumer<Map<Integer, Standing>> then) {
    Map<Integer, Standing> answered = new TreeMap<>();
    Countdown all =
        new Countdown(
            nodes.size(),
            () -> {
              if (wanted.getAsBoolean() && partition.incarnation.leads()) {
                then.accept(answered);
              } else {
                waitFor(nodes);
              }
            });
    for (int node : nodes) {
      partition.call(
          node,
          new Body.Hello(),
          answer -> {
            if (answer != null
                && partition.incarnation.isNamedBy(answer.standing())
                && !partition.shard.peers().isBarred(node)) {
              answered.put(node, answer.standing());
            }
            all.tick();
          });
    }
    all.tick();
  }
}
