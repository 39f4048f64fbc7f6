package io.steadytail.cluster.admin;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.replica.peer.AcceptedLoss;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the nodes what is left without some nodes' disks, and orders them to go on with it (R11).
 *
 * <p>Invariant: no order goes out that gives up more than was assessed.
 */
record LossSteps(Inquiry inquiry, List<String> names) {

  /** A removed node has to be told of the losses that went on without it, so that takes a round. */
  CompletableFuture<Loss> assess(Census now) {
    return ask(now, new TreeMap<>())
        .thenCompose(
            first -> {
              first.requireAllJudged();
              SortedMap<Integer, AcceptedLoss> earlier = first.earlier();
              return earlier.isEmpty() ? completedFuture(first) : ask(now, earlier);
            });
  }

  /**
   * A command that is refused at once, for whatever reason, is not counted in the map.
   *
   * @param assessed null for what is left now
   */
  CompletableFuture<Boolean> accept(Census now, @Nullable Loss assessed) {
    return assess(now)
        .thenCompose(
            loss -> {
              Loss agreed = requireNonNullElse(assessed, loss);
              loss.requireNoWorseThan(agreed);
              return LossCount.raise(inquiry, now).thenCompose(then -> order(then, agreed));
            });
  }

  private CompletableFuture<Boolean> order(Census now, Loss agreed) {
    return assess(now)
        .thenCompose(
            latest -> {
              latest.requireNoWorseThan(agreed);
              return inquiry.ask(now.map.present(), latest.order(agreed), Report.class);
            })
        .thenAccept(heard -> requireAllHeard(now, heard.keySet()))
        .thenCompose(_ -> inquiry.after(AdminClient.POLL));
  }

  /** Only an admin is answered, so a lack of rights shows before anything is decided. */
  private CompletableFuture<Loss> ask(Census now, SortedMap<Integer, AcceptedLoss> earlier) {
    List<Member> nodes = now.map.members().values().stream().filter(n -> !n.isStandIn()).toList();
    return inquiry
        .askWithSeeds(nodes, new Control.AskCopies(earlier), Control.Copies.class)
        .thenApply(copies -> new Loss(now, heardOrRemoved(now), copies.values()));
  }

  /** A moment's silence is no reason to give up a disk that may hold all that is left (R11). */
  private NavigableSet<Integer> heardOrRemoved(Census now) {
    NavigableSet<Integer> silent =
        AdminClient.ids(now, names, node -> !now.isServing(node) && !now.map.isRemoved(node));
    if (!silent.isEmpty()) {
      throw new IllegalStateException(
          "no answer from %s: start it, or first give it up for good: steadytail node remove %s"
              .formatted(now.names(silent, ", "), now.names(silent, " ")));
    }
    return AdminClient.ids(now, names, _ -> true);
  }

  /** A node that was down already is no failure: partitions that need it are in the cost. */
  private static void requireAllHeard(Census now, Set<Endpoint> heard) {
    List<Integer> missed =
        now.map.present().stream()
            .filter(node -> now.isServing(node.id()) && !heard.contains(node.control()))
            .map(Member::id)
            .toList();
    if (!missed.isEmpty()) {
      throw new IllegalStateException(
          now.names(missed, ", ")
              + " may not have heard, though other nodes may have gone ahead:"
              + " repeat the command if status still shows partitions that wait");
    }
  }
}
