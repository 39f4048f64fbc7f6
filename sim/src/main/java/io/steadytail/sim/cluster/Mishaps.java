package io.steadytail.sim.cluster;

import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Message;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.Standing;
import io.steadytail.testkit.SimNetwork;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The simulator's own record of who restarted, who was left out then, and whose disk it took.
 *
 * <p>It judges the nodes' demands for an operator, so it never reads which disks they doubt. The
 * wire only shows it whom a fence leaves out, which terms good disks have reserved, when a catch-up
 * has ended, and who gives up its vote to stop. That begins a restart.
 */
final class Mishaps implements SimNetwork.Filter {
  /** By node and partition. */
  private final Map<Integer, Map<Integer, Copy>> copies = new HashMap<>();

  /** The highest term that anyone has reserved, by partition. */
  private final Map<Integer, Integer> reserved = new HashMap<>();

  private final Map<String, Integer> nodesByHost = new HashMap<>();
  private @Nullable SimNode lastToLose;

  private static final class Copy {
    int term;
    int out = Member.NONE;

    /** A fence that it took while it could not vote says nothing of its last votes. */
    int outWhenWhole = Member.NONE;

    /** A fence can be saved and not shown until after the next start. */
    boolean silentSinceStart;

    /** Who was left out, if anyone, at each of its starts since it was last whole. */
    final Set<Integer> outAtStarts = new HashSet<>();

    int termAtStart;

    /** The hosts whose calls it has answered since that start. */
    final Set<String> answered = new HashSet<>();

    /** Once a later term is reserved, a snapshot's later life may have voted in it with anyone. */
    void noteStart(int reservedTerm) {
      outAtStarts.add(reservedTerm > term ? Member.NONE : out);
      outAtStarts.add(outWhenWhole);
      termAtStart = term;
      answered.clear();
    }

    /** A peer's first word doesn't show whether it reserved a term before the start, or after. */
    void noteWordFrom(String host, Standing peer) {
      if (!outAtStarts.isEmpty()
          && !answered.contains(host)
          && !peer.bad()
          && peer.reserved() > termAtStart) {
        outAtStarts.add(Member.NONE);
      }
    }
  }

  @Override
  public boolean passes(Endpoint from, Endpoint to, Message message, Runnable release) {
    if (message instanceof Exchange exchange) {
      Copy copy = copy(exchange.from(), exchange.partition());
      copy.out = exchange.standing().fence().out();
      copy.term = exchange.standing().fence().term();
      int reservedTerm =
          reserved.merge(exchange.partition(), exchange.standing().reserved(), Math::max);
      if (exchange.standing().whole()) {
        copy.outAtStarts.clear();
        // Under an escrow, a snapshot's later life may have taken the third back unseen.
        copy.outWhenWhole = exchange.standing().escrow() == null ? copy.out : Member.NONE;
      } else if (copy.silentSinceStart || exchange.body() instanceof Body.Farewell) {
        copy.noteStart(reservedTerm);
      }
      copy.silentSinceStart = false;
      if (exchange.body() instanceof Body.Answer) {
        copy.answered.add(to.host());
      }
      nodesByHost.put(from.host(), exchange.from());
      Integer receiver = nodesByHost.get(to.host());
      if (receiver != null) {
        copy(receiver, exchange.partition()).noteWordFrom(from.host(), exchange.standing());
      }
    }
    return true;
  }

  void noteStart(SimNode node) {
    copies
        .getOrDefault(node.id(), Map.of())
        .forEach(
            (partition, copy) -> {
              copy.noteStart(reserved.getOrDefault(partition, 0));
              copy.silentSinceStart = true;
            });
  }

  void noteLoss(SimNode node) {
    lastToLose = node;
  }

  /**
   * Whether one of these lost its disk, and the others restarted while it was not left out, and
   * have not caught up since.
   */
  boolean areLostAndItsRestartedPartners(int partition, List<Integer> nodes, IntPredicate isGone) {
    return nodes.stream()
        .filter(node -> isGone.test(node) || (lastToLose != null && lastToLose.id() == node))
        .anyMatch(
            lost ->
                nodes.stream()
                    .allMatch(node -> node.equals(lost) || restartedBeside(lost, node, partition)));
  }

  private boolean restartedBeside(int partner, int node, int partition) {
    return copy(node, partition).outAtStarts.stream()
        .anyMatch(out -> out != partner && out != node);
  }

  private Copy copy(int node, int partition) {
    return copies
        .computeIfAbsent(node, _ -> new HashMap<>())
        .computeIfAbsent(partition, _ -> new Copy());
  }
}
