package io.steadytail.cluster.admin;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.steadytail.cluster.lease.Bar;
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
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An operator's calls. They may be made from any thread, and run on the loop. */
public final class AdminClient {
  static final Duration POLL = Duration.ofMillis(400);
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
    this(loop, network, map, List.of());
  }

  /** The same, for one whose map may be so old that only the seeds still run. */
  public AdminClient(Loop loop, Network network, ClusterMap map, List<Endpoint> seeds) {
    inquiry = new Inquiry(loop, network, map, seeds);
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

  /** The steps by which a node is cleared to stop. */
  public DrainSteps drain(String name) {
    return new DrainSteps(this, inquiry, name);
  }

  /**
   * Starts moving the partitions off those of the nodes that answer, and gives up on the others. It
   * completes once the map says so, which is before the data has moved.
   */
  public CompletableFuture<ClusterMap> remove(List<String> names) {
    return remove(names, false);
  }

  /**
   * @param force the operator's word that the silent ones are off for good
   */
  public CompletableFuture<ClusterMap> remove(List<String> names, boolean force) {
    return afterCensus(
        false,
        now -> {
          NavigableSet<Integer> live = ids(now, names, now::handsOver);
          NavigableSet<Integer> dead = ids(now, names, node -> !live.contains(node));
          return remove(now, live, dead, force, deadlineNanos());
        });
  }

  /** What would be left if these nodes' disks were given up. It changes nothing. */
  public CompletableFuture<Loss> assessLoss(List<String> names) {
    return afterCensus(false, now -> new LossSteps(inquiry, names).assess(now));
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
   * Lets waiting partitions go on as was assessed, or fails and changes nothing if less is left by
   * then. It first {@link #awaitLeases waits}, without force.
   */
  public CompletableFuture<ClusterStatus> acceptLoss(Loss assessed) {
    return acceptLoss(assessed.names(), assessed);
  }

  /** The same, at whatever the loss of these nodes' disks costs once the wait is over. */
  public CompletableFuture<ClusterStatus> acceptLoss(List<String> names) {
    return acceptLoss(names, null);
  }

  private CompletableFuture<ClusterStatus> acceptLoss(List<String> names, @Nullable Loss assessed) {
    return afterCensus(
            false,
            now ->
                new LeaseWait(inquiry, false)
                    .await(now)
                    .thenCompose(then -> new LossSteps(inquiry, names).accept(then, assessed)))
        .thenCompose(_ -> status());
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

  /**
   * A step that is chained to a finished future runs on the thread that chains it. So every step
   * that touches the loop's state has to be chained on the loop too.
   */
  <T> CompletableFuture<T> afterCensus(
      boolean withFigures, Function<Census, CompletableFuture<T>> steps) {
    return completedFuture(true)
        .thenComposeAsync(
            _ -> inquiry.census(withFigures).thenCompose(steps), inquiry.loop()::execute);
  }

  private CompletableFuture<ClusterMap> remove(
      Census now, Set<Integer> wereLive, Set<Integer> wereDead, boolean force, long deadlineNanos) {
    // One that is back hands over. A moment's silence doesn't give up one that was to hand over.
    List<Integer> back = wereDead.stream().filter(now::handsOver).toList();
    NavigableSet<Integer> live = new TreeSet<>(wereLive);
    NavigableSet<Integer> dead = new TreeSet<>(wereDead);
    live.addAll(back);
    dead.removeAll(back);
    long staying =
        now.map.present().stream()
            .filter(node -> node.status() == Member.Status.ACTIVE)
            .filter(node -> !live.contains(node.id()) && !dead.contains(node.id()))
            .count();
    if (!live.isEmpty() && staying < 3) {
      throw new IllegalStateException(
          (back.isEmpty() ? "" : now.names(back, ", ") + " answers again: ")
              + "that would leave "
              + staying
              + " nodes, and three are needed: add one first");
    }
    boolean givenUp = dead.stream().allMatch(now.map::isRemoved);
    if (givenUp && live.stream().allMatch(n -> now.member(n).status() != Member.Status.ACTIVE)) {
      return completedFuture(now.map);
    }
    if (inquiry.loop().nowNanos() - deadlineNanos > 0) {
      throw new IllegalStateException("the leader has not removed it; see 'steadytail status'");
    }
    Bar bar = new Bar(now.map, dead.stream().filter(n -> !now.map.isRemoved(n)).collect(toSet()));
    boolean needsBar = !givenUp && !force && bar.isOfUse();
    boolean mayBeLed =
        !isLeaderless(now)
            || 2 * now.reports.size() > now.map.present().size() - bar.nodes().size();
    if (needsBar && mayBeLed && !bar.holdsWith(now.reports::containsKey)) {
      throw tooFewForABar(now, dead);
    }
    CompletableFuture<?> asked = completedFuture(true);
    if (isLeaderless(now)) {
      if (!back.isEmpty()) {
        throw new IllegalStateException(
            "a node that was silent answers again: nothing was removed");
      }
      // Only a leader can bar them. But beside new disks there is none until they are gone.
      boolean awaitsLeader =
          needsBar
              && now.reports.values().stream().allMatch(said -> said.unnumberedMillis() == null);
      Set<Integer> gone = awaitsLeader ? Set.of() : dead;
      asked =
          MapRebuild.run(inquiry.loop(), inquiry.network(), now.map, List.of(), gone)
              .thenCompose(_ -> awaitElection(LEADERLESS_MILLIS))
              .exceptionallyCompose(
                  failure ->
                      causeOf(failure) instanceof MapRebuild.Needless
                          ? completedFuture(now.map)
                          : failedFuture(failure));
    } else if (now.bestLed().isPresent()) {
      Control.Remove request = new Control.Remove(givenUp ? live : dead, !givenUp, false, force);
      asked = inquiry.ask(List.of(now.member(now.bestLed().get().node())), request, Report.class);
    }
    return asked
        .thenCompose(_ -> inquiry.after(POLL))
        .thenCompose(_ -> inquiry.census(false))
        .thenCompose(later -> remove(later, live, dead, force, deadlineNanos));
  }

  private static IllegalStateException tooFewForABar(Census now, Set<Integer> dead) {
    List<Integer> others =
        now.silent().stream().map(Member::id).filter(node -> !dead.contains(node)).toList();
    return new IllegalStateException(
        ("nothing was removed: no answer from %s either, so the silent nodes may be running out of"
                + " sight. Start those, or make sure that the nodes to remove are off for good and"
                + " repeat the command with --force")
            .formatted(now.names(others, ", ")));
  }

  /** The nodes count their time without a leader from before the rebuild. */
  private CompletableFuture<ClusterMap> awaitElection(long leftMillis) {
    return inquiry
        .after(POLL)
        .thenCompose(_ -> inquiry.census(false))
        .thenCompose(
            now ->
                isLeaderless(now) && leftMillis > 0
                    ? awaitElection(leftMillis - POLL.toMillis())
                    : completedFuture(now.map));
  }

  private static boolean isLeaderless(Census now) {
    return now.unledMillis() >= LEADERLESS_MILLIS;
  }

  private long deadlineNanos() {
    return inquiry.loop().nowNanos() + REMOVAL_PATIENCE.toNanos();
  }

  static NavigableSet<Integer> ids(Census now, List<String> names, Predicate<Integer> keep) {
    return names.stream()
        .map(name -> now.named(name).id())
        .filter(keep)
        .collect(toCollection(TreeSet::new));
  }
}
