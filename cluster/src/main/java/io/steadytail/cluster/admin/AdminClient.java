package io.steadytail.cluster.admin;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toCollection;

import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.cluster.wire.ControlCodec;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapCodec;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Network;
import io.steadytail.replica.ShardStatus.Behind;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;

/** An operator's calls. They may be made from any thread, and run on the loop. */
public final class AdminClient {
  private static final Duration POLL = Duration.ofMillis(400);
  private static final Duration REMOVAL_PATIENCE = Duration.ofSeconds(60);

  /** Several elections' worth, after which the Raft group is taken for lost. */
  private static final long LEADERLESS_MILLIS = 8000;

  /** Some node has just given its map, so it would be a guess to call them all down. */
  private static final String NO_REPORT =
      "no node has reported in time: ask again, and if this lasts, check the load on this machine"
          + " and on theirs";

  private final Inquiry inquiry;

  public AdminClient(Loop loop, Network network, List<Endpoint> seeds) {
    inquiry = new Inquiry(loop, network, seeds);
  }

  /** For a node, which has a map already. */
  public AdminClient(Loop loop, Network network, ClusterMap map) {
    inquiry = new Inquiry(loop, network, map);
  }

  /** What the network must speak. */
  public static List<Codec> codecs() {
    return List.of(new MapCodec(), new ControlCodec());
  }

  /** Why a call failed, fit to show an operator. */
  public static String reason(Throwable failure) {
    return String.valueOf(causeOf(failure).getMessage());
  }

  private static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException
        ? requireNonNullElse(failure.getCause(), failure)
        : failure;
  }

  /** Takes about two seconds if a node is frozen. It fails only if no node answers. */
  public CompletableFuture<ClusterStatus> status() {
    return afterCensus(
        true,
        now ->
            now.reports.isEmpty()
                ? failedFuture(new IllegalStateException(NO_REPORT))
                : completedFuture(Diagnosis.of(now)));
  }

  /** The reasons not to stop a node now. */
  public CompletableFuture<List<String>> objectionsToStopping(String name) {
    return afterCensus(false, now -> completedFuture(StopCheck.objections(now, now.named(name))));
  }

  /** The reasons not to stop all the nodes of a zone now. */
  public CompletableFuture<List<String>> objectionsToStoppingZone(String zone) {
    return afterCensus(false, now -> completedFuture(StopCheck.objectionsToZone(now, zone)));
  }

  /**
   * Raises the cluster version to the newest that the nodes have. It completes once the map has.
   */
  public CompletableFuture<Upgrade.Finished> finishUpgrade() {
    return afterCensus(false, now -> new Upgrade(now).finish(inquiry));
  }

  /** Whether any of these partitions lacks two whole members. It fails if no node answers. */
  public CompletableFuture<Boolean> isAnyAtRisk(Set<Integer> partitions) {
    return afterCensus(
        false,
        now ->
            now.reports.isEmpty()
                ? failedFuture(new IllegalStateException("no node answers"))
                : completedFuture(partitions.stream().anyMatch(p -> now.wholeMembers(p) < 2)));
  }

  /** Tells a node that it is about to be stopped, or no longer is. */
  public CompletableFuture<Boolean> drain(String name, boolean on) {
    return tell(name, new Control.Drain(on, false)).thenApply(Optional::isPresent);
  }

  /**
   * Prolongs a drain, unless it has been cancelled, forgotten in a restart, or has lapsed. Says
   * whether it is still on, if the node answers.
   */
  public CompletableFuture<Optional<Boolean>> renewDrain(String name) {
    return tell(name, new Control.Drain(true, true)).thenApply(said -> said.map(Report::draining));
  }

  private CompletableFuture<Optional<Report>> tell(String name, Control.Drain drain) {
    return afterCensus(false, now -> inquiry.ask(List.of(now.named(name)), drain, Report.class))
        .thenApply(answers -> answers.values().stream().findFirst());
  }

  /**
   * Starts moving the partitions off those of the nodes that answer, and gives up on the others. It
   * completes once the map says so, which is before the data has moved.
   */
  public CompletableFuture<ClusterMap> remove(List<String> names) {
    return afterCensus(
        false,
        now -> {
          NavigableSet<Integer> live = ids(now, names, now::handsOver);
          NavigableSet<Integer> dead = ids(now, names, node -> !live.contains(node));
          long staying =
              now.map.present().stream()
                  .filter(node -> node.status() == Member.Status.ACTIVE)
                  .filter(node -> !names.contains(node.name()))
                  .count();
          if (!live.isEmpty() && staying < 3) {
            throw new IllegalStateException(
                "that would leave " + staying + " nodes, and three are needed: add one first");
          }
          return remove(now, live, dead, deadlineNanos());
        });
  }

  /** What {@link #acceptLoss} would cost. It changes nothing. */
  public CompletableFuture<LossCost> costOfLoss(List<String> names) {
    return afterCensus(false, now -> loss(now, names).thenApply(Loss::cost));
  }

  /** What {@link #awaitLeases} would take. It changes nothing. */
  public CompletableFuture<LeaseWait.Forecast> forecastLeases() {
    return afterCensus(false, now -> completedFuture(LeaseWait.forecast(now)));
  }

  /**
   * Completes once no disk that the cluster has given up can serve.
   *
   * @param force the operator's word that those disks are off, in case no majority can show it
   */
  public CompletableFuture<ClusterMap> awaitLeases(boolean force) {
    return afterCensus(false, now -> new LeaseWait(inquiry, force).await(now))
        .thenApply(now -> now.map);
  }

  /**
   * Lets waiting partitions go on without what these nodes' disks have lost. It first {@link
   * #awaitLeases waits}, without force.
   */
  public CompletableFuture<ClusterStatus> acceptLoss(List<String> names) {
    return afterCensus(
            false,
            now ->
                new LeaseWait(inquiry, false)
                    .await(now)
                    .thenCompose(then -> count(then, names))
                    .thenCompose(then -> order(then, names)))
        .thenCompose(_ -> status());
  }

  /** A command that is refused, for its names or for want of rights, is not counted. */
  private CompletableFuture<Census> count(Census now, List<String> names) {
    return loss(now, names).thenCompose(_ -> LossCount.raise(inquiry, now));
  }

  private CompletableFuture<Boolean> order(Census now, List<String> names) {
    return loss(now, names)
        .thenCompose(loss -> inquiry.ask(now.map.present(), loss.order(), Report.class))
        .thenAccept(heard -> requireAllHeard(now, heard.keySet()))
        .thenCompose(_ -> inquiry.after(POLL));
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

  /** The copies that a node keeps unused, since a loss was accepted without them. */
  public CompletableFuture<List<Behind>> setAside(String name) {
    return afterCensus(false, now -> completedFuture(now.setAside(serving(now, name).id())));
  }

  /** Erases those copies. */
  public CompletableFuture<ClusterStatus> discardSetAside(String name) {
    return afterCensus(
            false,
            now -> inquiry.ask(List.of(serving(now, name)), new Control.Discard(), Report.class))
        .thenCompose(
            answers ->
                answers.isEmpty()
                    ? failedFuture(new IllegalStateException("no answer from " + name))
                    : status());
  }

  private static Member serving(Census now, String name) {
    Member node = now.named(name);
    if (!now.isServing(node.id())) {
      throw new IllegalStateException("no answer from " + name);
    }
    return node;
  }

  /** Only an admin is answered, so a lack of rights shows before anything is decided. */
  private CompletableFuture<Loss> loss(Census now, List<String> names) {
    List<Member> nodes = now.map.members().values().stream().filter(n -> !n.isStandIn()).toList();
    return inquiry
        .askWithSeeds(nodes, new Control.AskCopies(), Control.Copies.class)
        .thenApply(copies -> new Loss(now, heardOrRemoved(now, names), copies.values()));
  }

  /** A moment's silence is no reason to give up a disk that may hold all that is left (R11). */
  private static NavigableSet<Integer> heardOrRemoved(Census now, List<String> names) {
    NavigableSet<Integer> silent =
        ids(now, names, node -> !now.isServing(node) && !now.map.isRemoved(node));
    if (!silent.isEmpty()) {
      throw new IllegalStateException(
          "no answer from %s: start it, or first give it up for good: steadytail node remove %s"
              .formatted(now.names(silent, ", "), now.names(silent, " ")));
    }
    return ids(now, names, _ -> true);
  }

  /**
   * A step that is chained to a finished future runs on the thread that chains it. So every step
   * that touches the loop's state has to be chained on the loop too.
   */
  private <T> CompletableFuture<T> afterCensus(
      boolean withFigures, Function<Census, CompletableFuture<T>> steps) {
    return completedFuture(true)
        .thenComposeAsync(
            _ -> inquiry.census(withFigures).thenCompose(steps), inquiry.loop()::execute);
  }

  private CompletableFuture<ClusterMap> remove(
      Census now, NavigableSet<Integer> live, NavigableSet<Integer> dead, long deadlineNanos) {
    boolean givenUp = dead.stream().allMatch(now.map::isRemoved);
    if (givenUp && live.stream().allMatch(n -> now.member(n).status() != Member.Status.ACTIVE)) {
      return completedFuture(now.map);
    }
    if (inquiry.loop().nowNanos() - deadlineNanos > 0) {
      throw new IllegalStateException("the leader has not removed it; see 'steadytail status'");
    }
    CompletableFuture<?> asked = completedFuture(true);
    if (isLeaderless(now)) {
      if (dead.stream().anyMatch(now::handsOver)) {
        throw new IllegalStateException(
            "a node that was silent answers again: nothing was removed");
      }
      asked =
          MapRebuild.run(inquiry.loop(), inquiry.network(), now.map, List.of(), dead)
              .exceptionallyCompose(
                  failure ->
                      causeOf(failure) instanceof MapRebuild.Needless
                          ? completedFuture(now.map)
                          : failedFuture(failure));
    } else if (now.bestLed().isPresent()) {
      Control.Remove request = new Control.Remove(givenUp ? live : dead, !givenUp, false);
      asked = inquiry.ask(List.of(now.member(now.bestLed().get().node())), request, Report.class);
    }
    return asked
        .thenCompose(_ -> inquiry.after(POLL))
        .thenCompose(_ -> inquiry.census(false))
        .thenCompose(later -> remove(later, live, dead, deadlineNanos));
  }

  private static boolean isLeaderless(Census now) {
    return now.unledMillis() >= LEADERLESS_MILLIS;
  }

  private long deadlineNanos() {
    return inquiry.loop().nowNanos() + REMOVAL_PATIENCE.toNanos();
  }

  private static NavigableSet<Integer> ids(
      Census now, List<String> names, Predicate<Integer> keep) {
    return names.stream()
        .map(name -> now.named(name).id())
        .filter(keep)
        .collect(toCollection(TreeSet::new));
  }
}
