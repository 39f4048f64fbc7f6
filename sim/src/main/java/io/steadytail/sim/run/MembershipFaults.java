package io.steadytail.sim.run;

import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Operator;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimNetwork;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Nodes that join, drain and die for good, and faults aimed at moves and at the map's Raft. */
final class MembershipFaults {
  private static final int MOST_MEMBERS = 6;

  private final Chaos chaos;
  private final Dice dice;
  private final SimCluster cluster;
  private final LossBudget losses;

  private MembershipFaults(Chaos chaos, LossBudget losses) {
    this.chaos = chaos;
    this.dice = chaos.dice;
    this.cluster = chaos.cluster;
    this.losses = losses;
  }

  static void start(Chaos chaos, LossBudget losses, boolean replacesSilentNodes) {
    MembershipFaults faults = new MembershipFaults(chaos, losses);
    Runnable loseOne = replacesSilentNodes ? faults::fallSilent : faults::giveUp;
    boolean losesNodes = replacesSilentNodes || chaos.dice.oneIn(2);
    chaos.repeat(1500, () -> faults.change(losesNodes ? loseOne : faults::drain));
    chaos.repeat(100, losses::askStatus);
    chaos.offer(faults::cutControl);
    WrongMaps.offer(chaos);
    OldControlFolders.offer(chaos);
    SiftFaults.start(chaos);
    if (!chaos.dice.oneIn(3)) {
      faults.ambushMoves();
    }
  }

  private void change(Runnable loseOne) {
    if (active().size() > 3 && !dice.oneIn(3)) {
      (dice.oneIn(2) ? loseOne : (Runnable) this::drain).run();
    } else if (cluster.members().size() < MOST_MEMBERS) {
      chaos.note("join", cluster.addNode());
    }
  }

  private void drain() {
    SimNode node = dice.pick(active());
    chaos.note("drain", node);
    cluster.operator().suggestDrain(node, chaos.anyNode());
  }

  /** The node is dead, or else only cut off from the control plane and still serving clients. */
  private void giveUp() {
    SimNode node = chaos.anyNode();
    if (node.id() == Member.NONE || !cluster.operator().isIdle() || !losses.tryLoseForGood(node)) {
      return;
    }
    if (dice.oneIn(2)) {
      chaos.note("death", node);
      node.destroy();
      cluster.operator().remove(node);
    } else {
      chaos.note("removal of a live node", node);
      Runnable liftCut = cluster.operator().removeCutOff(node);
      chaos.repeat(
          1000,
          () -> {
            if (node.isRetired() && dice.oneIn(4)) {
              liftCut.run();
            }
          });
    }
  }

  private void fallSilent() {
    SimNode node = chaos.anyNode();
    chaos.note("silence past the timer", node);
    node.pause();
    chaos.undoAfter(
        cluster.blueprint().cluster().replaceAfter().plus(dice.millis(100, 1500)), node::resume);
  }

  /** Replicas go on talking, so they hear of moves from each other and not from the map. */
  private void cutControl() {
    SimNode node = chaos.anyNode();
    chaos.note("control lane cut", node);
    SimNetwork.Filter cut = Operator.controlCut(node);
    cluster.network().addFilter(cut);
    chaos.undoAfter(dice.millis(200, 2000), () -> cluster.network().removeFilter(cut));
  }

  /** Strikes a holder soon after some steps of moves, since a move is over in moments otherwise. */
  private void ambushMoves() {
    Set<List<Integer>> seen = new HashSet<>();
    int oneIn = dice.between(1, 4);
    cluster
        .network()
        .addFilter(
            (_, _, message, _) -> {
              if (message instanceof PeerMessage.Exchange call) {
                Placement step = call.standing().placement();
                if (seen.add(List.of(call.partition(), step.epoch())) && dice.oneIn(oneIn)) {
                  int victim = dice.pick(step.holders());
                  chaos.after(dice.millis(0.02, 100), () -> strike(victim));
                }
              }
              return true;
            });
  }

  private void strike(int id) {
    if (cluster.map().member(id) == null) {
      return;
    }
    SimNode node = cluster.withId(id);
    if (dice.oneIn(5) && !node.isRetired()) {
      chaos.note("crash long enough to abort a move", node);
      node.crash();
      chaos.undoAfter(dice.millis(800, 2000), node::start);
    } else {
      chaos.strike(node);
    }
  }

  private List<SimNode> active() {
    return cluster.map().present().stream()
        .filter(member -> member.status() == Member.Status.ACTIVE)
        .map(member -> cluster.withId(member.id()))
        .filter(node -> !node.isRetired() && !losses.isGoing(node))
        .toList();
  }
}
