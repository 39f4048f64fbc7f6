package io.steadytail.standby;

import io.steadytail.client.Coordinator;
import io.steadytail.client.Expiry;
import io.steadytail.client.ForbiddenException;
import io.steadytail.client.RefusedException;
import io.steadytail.client.feed.FeedCursor;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.client.feed.FeedReader;
import io.steadytail.client.feed.FeedStep;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.WriteGate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a standby equal to its source (R16).
 *
 * <p>Invariant: no key of the standby goes back. The mirror reads the source only after it has
 * claimed the standby. Whatever an earlier mirror can still store was read before that, and has a
 * version that this one's writes outrank (R1, C3).
 */
public final class Mirror {
  private static final int MOVES_PER_INTERVAL = 20;
  private static final int INTERVALS_PER_SAVE = 10;
  private static final int INTERVALS_PER_LOOK = 30;

  /**
   * How a mirror is doing.
   *
   * @param asOfMillis as a {@link Checkpoint}'s
   * @param copying how many of the source's partitions are being listed or swept
   * @param stalled how many of them can't be read
   */
  public record Status(long changes, long asOfMillis, int copying, int stalled) {}

  private final Site source;
  private final Site standby;
  private final FeedOptions feed;
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private final SourceRole sourceRole;
  private @Nullable Run run;

  /** The standby's gate as the mirror started. */
  private WriteGate followed = WriteGate.FIRST;

  /**
   * It has both sites to itself.
   *
   * @param keep for how long the source keeps deletes while no mirror runs
   */
  public Mirror(Site source, Site standby, Duration keep) {
    this.source = source;
    this.standby = standby;
    sourceRole = new SourceRole(source, standby);
    feed = FeedOptions.all().named(nameFor(standby.id()), keep).withInterval(source.interval);
  }

  /** Under which a standby's mirrors read the feed. */
  public static String nameFor(UUID standby) {
    return FeedMessage.Hold.nameOfMirror(standby);
  }

  /** Takes over from any other mirror. The future only ever fails, with the reason for stopping. */
  public CompletableFuture<Boolean> start() {
    return startAfter(WriteGate.FIRST, Duration.ZERO);
  }

  /**
   * The same after a wait for the source's seeds, during which the standby may have been promoted.
   *
   * @param before the standby's gate when that wait began
   */
  public CompletableFuture<Boolean> startAfter(WriteGate before, Duration waited) {
    followed = before;
    watch(
        Roles.claim(standby, this::checkFollows)
            .thenCompose(
                claim ->
                    Roles.progressOf(standby, claim.survey())
                        .thenAccept(saved -> begin(claim.gate(), claim.survey(), saved)))
            .exceptionallyCompose(
                why -> standby.gates.look().thenCompose(now -> giveWay(now.gate(), waited, why))));
    return end;
  }

  /**
   * Ends a mirror that can't hold the standby, once it has done its part in a promotion. That takes
   * two steps, and a mirror that left after the first would leave a lost source open.
   *
   * @param waited for how long the source is known to have been silent
   * @param why what to end with, if no promotion comes
   */
  private <T> CompletableFuture<T> giveWay(WriteGate now, Duration waited, Throwable why) {
    if (isPromotion(now)) {
      return sourceRole
          .closeIfLost(now, waited)
          .thenApply(
              outcome -> {
                throw new RefusedException(describeStranger(now) + outcome);
              });
    } else if (!now.follows(source.id()) || !now.isClaimedToOpen()) {
      return CompletableFuture.failedFuture(why);
    }
    // The promotion may never end. Once the source answers, a new mirror could be copying again.
    return sourceRole
        .measureSilence()
        .thenCompose(
            silence ->
                standby
                    .gates
                    .look()
                    .thenCompose(
                        next ->
                            silence.isZero() && !isPromotion(next.gate())
                                ? CompletableFuture.failedFuture(why)
                                : giveWay(next.gate(), waited.plus(silence), why)));
  }

  private boolean isPromotion(WriteGate gate) {
    return followed.follows(source.id())
        && gate.role() == WriteGate.Role.PRIMARY
        && gate.generation() > followed.generation();
  }

  /** Null until it has claimed the standby. */
  public @Nullable Status status() {
    return run == null ? null : run.status();
  }

  private void begin(WriteGate own, Survey survey, Checkpoint saved) {
    if (!survey.gate().equals(own)) {
      throw displacedBy(survey.gate());
    }
    run = new Run(own, survey.losses(), saved);
    run.start();
  }

  private void checkFollows(WriteGate gate) {
    Roles.require(gate.follows(source.id()), describeStranger(gate));
    followed = gate;
  }

  private String describeStranger(WriteGate gate) {
    return Roles.describe(standby, gate) + ", not a standby of " + source.id();
  }

  private RefusedException displacedBy(WriteGate gate) {
    return new RefusedException(
        gate.follows(source.id())
            ? "another mirror or command has taken the standby over"
            : describeStranger(gate));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // This is where failures end up.
  private void watch(CompletableFuture<?> work) {
    work.whenComplete(
        (result, failure) -> {
          if (failure != null) {
            stop(failure);
          }
        });
  }

  private void stop(Throwable why) {
    if (end.isDone()) {
      return;
    }
    if (run != null) {
      run.reader.close();
    }
    source.close();
    standby.close();
    end.completeExceptionally(why);
  }

  private void repeat(int intervals, Supplier<CompletableFuture<?>> work) {
    standby.loop.schedule(
        intervals * standby.interval.toNanos(),
        () -> {
          if (!end.isDone()) {
            watch(work.get().thenRun(() -> repeat(intervals, work)));
          }
        });
  }

  /** The work under one term. */
  private final class Run implements FeedReader.Sink {
    final FeedReader reader;

    private final WriteGate gate;
    private final long losses;
    private final SourceLosses sourceLosses;
    private final Coordinator writer;
    private final Writes writes;
    private final Sweeps sweeps;
    private final Drain drain;
    private final Predicate<byte[]> isData = Checkpoint.isData(source.id(), standby.id());
    private final Backlog backlog = new Backlog(this::onApplied);

    /** Applied, but not yet in the cursor, which is copied whenever it moves. */
    private final List<FeedStep> passed = new ArrayList<>();

    private FeedCursor applied;
    private long asOfMillis;
    private long drained;
    private long drainedOnceApplied;
    private long changes;

    Run(WriteGate gate, long losses, Checkpoint saved) {
      this.gate = gate;
      this.losses = losses;
      sourceLosses = new SourceLosses(gate, saved);
      writer = standby.holderOf(gate);
      writes = new Writes(standby, writer);
      sweeps = new Sweeps(source, standby, writer, writes, Mirror.this::watch);
      FeedOptions options = feed.from(saved.cursor());
      applied = FeedCursor.start(source.map(), options);
      asOfMillis = saved.asOfMillis();
      drained = saved.drained();
      drainedOnceApplied = drained;
      drain = new Drain(source, drained);
      reader =
          new FeedReader(
              source.loop, source.network, source.maps, source.client, options, applied, this);
      saved.unswept().forEach(sweeps::add);
    }

    void start() {
      reader.holds.report(this::onReported);
      watch(sourceLosses.learn(source));
      reader.start();
      repeat(INTERVALS_PER_SAVE, this::save);
      // Writes that get stuck make room too, though no step is applied.
      repeat(1, () -> CompletableFuture.runAsync(reader::resume, standby.loop::execute));
      repeat(INTERVALS_PER_LOOK, () -> standby.gates.look().thenCompose(this::checkStandby));
      repeat(INTERVALS_PER_LOOK, this::makeRoom);
      var reopenings = new Reopenings(standby, source.id());
      repeat(INTERVALS_PER_LOOK, () -> reopenings.removePassed(source, writer));
      repeat(1, () -> source.gates.glance().thenCompose(seen -> onSourcesGate(seen.gate())));
    }

    Status status() {
      Set<Integer> copying = new HashSet<>(sweeps.unfinished());
      copying.addAll(applied.listing());
      return new Status(changes, asOfMillis(), copying.size(), reader.stalledPartitions());
    }

    @Override
    public boolean hasRoom() {
      return sourceLosses.areKnown() && backlog.hasRoom();
    }

    @Override
    public boolean holdsUp(int partition) {
      return backlog.holdsUp(partition);
    }

    @Override
    public void take(FeedStep step) {
      String objection = sourceLosses.objectionTo(step);
      if (objection != null) {
        stop(new RefusedException(objection));
        return;
      }
      step.byPartition().forEach(this::apply);
      sweeps.onPasses(step.partitions());
      long generation = drain.after(step);
      if (generation != drainedOnceApplied) {
        drainedOnceApplied = generation;
        backlog.whenApplied(
            () -> {
              drained = generation;
              watch(save()); // Applications wait for this.
            });
      }
    }

    /** A full standby gets room only by deletes, which a blocked feed no longer brings. */
    private CompletableFuture<?> makeRoom() {
      List<Integer> blocked = reader.betweenPasses().filter(backlog::blocks).boxed().toList();
      if (blocked.isEmpty()) {
        return CompletableFuture.completedFuture(true);
      }
      Runnable goOn = sweeps.goOnWithoutPasses(blocked);
      return source
          .gates
          .look()
          .thenAccept(
              now -> {
                sourceLosses.requireSame(now);
                goOn.run();
              });
    }

    private void apply(int partition, FeedStep step) {
      Backlog.Unapplied unapplied = backlog.add(partition, step);
      for (FeedEvent event : step.events()) {
        if (event instanceof FeedEvent.Put put) {
          write(unapplied, partition, put.key(), put);
        } else if (event instanceof FeedEvent.Delete delete) {
          write(unapplied, partition, delete.key(), null);
        }
      }
      unapplied.onWritten();
    }

    @Override
    public void onEnd() {
      throw new IllegalStateException("a mirror's feed has no end");
    }

    private void write(
        Backlog.Unapplied step, int partition, byte[] key, FeedEvent.@Nullable Put put) {
      if (isData.test(key)) {
        step.expectWrite();
        changes++;
        sweeps.onEvent(partition, key);
        writes.add(key, ReservedKeys.mayBeCopied(key) ? put : null, step);
      }
    }

    private void onApplied(FeedStep step) {
      if (passed.isEmpty()) {
        standby.loop.schedule(
            standby.interval.toNanos() / MOVES_PER_INTERVAL,
            () -> {
              moveCursor();
              reader.resume();
            });
      }
      passed.add(step);
      for (FeedEvent event : step.events()) {
        if (event instanceof FeedEvent.Relist) {
          sweeps.add(event.partition());
        }
      }
    }

    private void moveCursor() {
      applied = applied.after(passed);
      passed.clear();
    }

    private long asOfMillis() {
      if (sweeps.unfinished().isEmpty()) {
        asOfMillis = applied.asOf().map(Instant::toEpochMilli).orElse(asOfMillis);
      }
      return asOfMillis;
    }

    private CompletableFuture<?> save() {
      moveCursor();
      FeedCursor cursor = applied;
      List<Integer> unswept = sweeps.unfinished();
      byte[] key = Checkpoint.keyIn(standby.id());
      byte[] value =
          new Checkpoint(
                  gate.generation(),
                  losses,
                  asOfMillis(),
                  unswept.isEmpty() ? drained : 0,
                  unswept,
                  cursor)
              .toBytes();
      return standby
          .<Boolean>insist(
              (deadline, outcome) -> writer.put(key, value, Expiry.NEVER, deadline, outcome))
          .thenRun(() -> reader.holds.acknowledge(cursor));
    }

    private CompletableFuture<?> onSourcesGate(WriteGate ofSource) {
      if (ofSource.follows(standby.id())) {
        // The roles are swapped. Until it stops, its reports would renew a hold that nobody needs.
        reader.holds.forget();
        reader.holds.report(this::onReported);
      } else {
        reader.holds.keep(); // A mirror for the way back may have started during the switch.
      }
      sourceRole.onGate(ofSource);
      return drain.onGate(ofSource);
    }

    private CompletableFuture<Survey> checkStandby(Survey now) {
      if (now.losses() == losses) {
        return now.gate().equals(gate)
            ? CompletableFuture.completedFuture(now)
            : giveWay(now.gate(), Duration.ZERO, displacedBy(now.gate()));
      }
      // The loss may have taken the role, and left the standby closed. Once an operator has opened
      // it, applications may have written, though this gate could still outrank that opening.
      boolean wasOpened =
          now.gate().role() == WriteGate.Role.PRIMARY && now.gate().generation() > 0;
      Roles.require(!wasOpened, describeStranger(now.gate()));
      return Roles.set(standby, gate)
          .thenApply(
              restored -> {
                throw new RefusedException(
                    "a loss was accepted at the standby: start the mirror again, and it copies everything");
              });
    }

    private void onReported(FeedMessage.@Nullable Reason refusal) {
      if (refusal == FeedMessage.Reason.FORBIDDEN) {
        stop(
            new ForbiddenException(
                "a mirror needs the right to write at the source, to have deletes kept"));
      } else if (refusal != null) {
        stop(new RefusedException("the source has too many named consumers: forget one"));
      }
    }
  }
}
