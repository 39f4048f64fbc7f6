package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.quorum.ScanCursor;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Visits every key of the cluster, to list, count or delete it. It runs alone in its connection.
 *
 * <p>Several stretches of partitions are scanned side by side, or an empty store alone would take
 * longer than clients wait. Invariant: a key belongs to one stretch, and a page counts only once it
 * is done, so no key counts twice. A page is listed once, so no key is deleted twice.
 */
public final class WalkCall extends Call {
  private static final int PAGE_KEYS = 128;
  private static final int ATTEMPTS = 3;
  private static final int MAX_REPLY_BYTES = 32 << 20;
  private static final int LISTED_KEY_BYTES = 32;
  private static final int STRETCH_BYTES = 128;

  /** One that has waited so long when another fails is refused, or each would add its timeouts. */
  private static final long WAITING_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final Purpose purpose;
  private final KeyFilter wanted;
  private final WalkPace pace;
  private final ClusterMap map;
  private final List<Resp> listed = new ArrayList<>();
  private int listedBytes;
  private long count;
  private int stretches;
  private boolean mayHaveDeleted;
  private boolean unserved;
  private @Nullable Resp error;
  private String lastReason = "";

  /** What is done with the keys. */
  public enum Purpose {
    LIST,
    COUNT,
    DELETE
  }

  public WalkCall(Purpose purpose, KeyFilter wanted, WalkPace pace, ClusterMap map) {
    super(NO_KEYS, false); // Its pace bounds its deletes, and running alone orders them.
    this.purpose = purpose;
    this.wanted = wanted;
    this.pace = pace;
    this.map = map;
    heldBytes += WalkPace.STEPS_AT_ONCE * STRETCH_BYTES + wanted.heldBytes();
    waitsForHead = true;
    alone = true;
  }

  @Override
  public boolean needsReplicas() {
    return true;
  }

  @Override
  boolean changesKeys() {
    return purpose == Purpose.DELETE;
  }

  @Override
  void start(Pipeline pipeline) {
    if (pace.hasFailedAfter(arrivedNanos + WAITING_NANOS)) {
      pipeline.finish(
          this, Failures.of(Failure.REFUSED, "it waited while a command on all keys failed"));
      return;
    }
    int partitions = map.placements().size();
    int all = Math.min(WalkPace.STEPS_AT_ONCE, partitions);
    stretches = all;
    for (int i = 0; i < all; i++) {
      new Stretch(pipeline, i * partitions / all, (i + 1) * partitions / all).goOn();
    }
  }

  private void list(Pipeline pipeline, List<byte[]> found) {
    int bytes = found.stream().mapToInt(key -> LISTED_KEY_BYTES + key.length).sum();
    if (listedBytes + bytes > MAX_REPLY_BYTES) {
      error = Resp.error("ERR reply is over the limit of 32 MiB; use SCAN");
    } else if (!pipeline.hold(this, bytes)) {
      error =
          Failures.of(Failure.REFUSED, "this server is short of memory for so many keys; use SCAN");
    } else {
      listedBytes += bytes;
      found.forEach(key -> listed.add(Resp.of(key)));
    }
  }

  private void conclude(Pipeline pipeline) {
    if (unserved && !pipeline.isAbandoned() && mayWrite.getAsBoolean()) {
      pace.onFailure();
    }
    if (error != null) {
      pipeline.settle(this, -listedBytes);
      listed.clear();
      Resp partly = Failures.uncertain("only some keys are known deleted", lastReason);
      pipeline.finish(this, mayHaveDeleted ? partly : error);
      return;
    }
    pipeline.finish(
        this,
        switch (purpose) {
          case LIST -> new Resp.Array(listed);
          case COUNT -> Resp.of(count);
          case DELETE -> Resp.OK;
        });
  }

  /** The partitions before {@code end}, a page at a time. */
  private final class Stretch implements WalkPace.Step, Outcome<ScanPage> {
    private final Pipeline pipeline;
    private final int end;
    private long cursor;
    private int attempts;
    private @Nullable Deletes unfinished;
    private Runnable stepEnded = () -> {};

    Stretch(Pipeline pipeline, int first, int end) {
      this.pipeline = pipeline;
      this.end = end;
      cursor = ScanCursor.startOf(first);
    }

    void goOn() {
      pace.submit(this);
    }

    @Override
    public boolean mayBeForNobody() {
      return !changesKeys() && pipeline.mayBeUnheard();
    }

    @Override
    public void run(Runnable ended) {
      stepEnded = ended;
      if (error == null && pipeline.isStopping()) {
        giveUp(Failure.REFUSED, pipeline.whyStopping());
      }
      if (error != null || pipeline.isAbandoned()) {
        endStep(true);
      } else if (unfinished != null) {
        unfinished.startSlice();
      } else {
        pipeline
            .operations()
            .scan(cursor, PAGE_KEYS, purpose == Purpose.DELETE, pipeline.deadlineNanos(), this);
      }
    }

    @Override
    public void succeeded(ScanPage page) {
      List<byte[]> found =
          page.keys().stream()
              .filter(key -> map.partitionOf(key) < end)
              .filter(wanted.forOnePage())
              .toList();
      if (purpose == Purpose.DELETE && !found.isEmpty()) {
        unfinished = new Deletes(page, found);
        unfinished.startSlice();
        return;
      }
      count += found.size();
      if (purpose == Purpose.LIST && error == null) {
        list(pipeline, found);
      }
      turn(page);
    }

    @Override
    public void failed(Failure failure, String reason) {
      if (failure == Failure.FORBIDDEN || ++attempts == ATTEMPTS) {
        giveUp(failure, reason);
      }
      endStep(false);
    }

    private void giveUp(Failure failure, String reason) {
      error = Failures.of(failure, reason);
      lastReason = reason;
      unserved |= failure != Failure.FORBIDDEN;
    }

    private void turn(ScanPage page) {
      attempts = 0;
      unfinished = null;
      cursor = page.nextCursor();
      endStep(cursor == 0 || ScanCursor.partitionOf(cursor) >= end);
    }

    private void endStep(boolean last) {
      stepEnded.run();
      if (!last) {
        goOn();
      } else if (--stretches == 0) {
        conclude(pipeline);
      }
    }

    /**
     * One page's, a slice at a time, since a page has all keys that share a hash. Only those that
     * were refused are tried again: the others may have been written since.
     */
    private final class Deletes {
      private final ScanPage page;
      private final List<byte[]> left;
      private int running;
      private @Nullable Failure failure;
      private String reason = "";

      Deletes(ScanPage page, List<byte[]> found) {
        this.page = page;
        left = new ArrayList<>(found);
      }

      void startSlice() {
        List<byte[]> first = left.subList(0, Math.min(PAGE_KEYS, left.size()));
        List<byte[]> slice = List.copyOf(first);
        first.clear();
        failure = null;
        running = slice.size();
        long deadlineNanos = pipeline.deadlineNanos();
        slice.forEach(key -> pipeline.operations().delete(key, deadlineNanos, outcomeOf(key)));
      }

      private Outcome<Boolean> outcomeOf(byte[] key) {
        return new Outcome<>() {
          @Override
          public boolean isAwaited() {
            return mayWrite.getAsBoolean();
          }

          @Override
          public void succeeded(Boolean existed) {
            mayHaveDeleted = true;
            ended();
          }

          // One that may yet land could undo a write that follows the reply, so it is told of.
          @Override
          public void failed(Failure how, String why) {
            if (how == Failure.UNCERTAIN) {
              mayHaveDeleted = true;
              giveUp(how, why);
            } else {
              left.addFirst(key);
            }
            failure = how;
            reason = why;
            ended();
          }
        };
      }

      private void ended() {
        if (--running > 0) {
          return;
        }
        if (failure != null) {
          Stretch.this.failed(failure, reason);
        } else if (left.isEmpty()) {
          turn(page);
        } else if (error != null || pipeline.isStopping() || pipeline.isAbandoned()) {
          endStep(false); // The next step ends the stretch, and says why.
        } else {
          attempts = 0;
          startSlice();
        }
      }
    }
  }
}
