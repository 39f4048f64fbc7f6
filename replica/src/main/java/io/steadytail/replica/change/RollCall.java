package io.steadytail.replica.change;

import io.steadytail.core.Loop;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a batch's coordinators whether they still wait, once the round has its promises (C3). A
 * write that begins after a coordinator has given up then outranks the round's base or its ballot.
 *
 * <p>A slow coordinator delays the others only briefly. Its request is left for the next round,
 * which waits twice as long, so that a distant one is not left out for ever.
 */
public final class RollCall {
  private static final long GRACE_NANOS = 5_000_000;
  private static final int MOST_MISSES = 6;
  private static final long MOST_GRACE_NANOS = 160_000_000;

  /** With nobody else to hold up. */
  private static final long ALONE_NANOS = 500_000_000;

  private static final long NANOS_PER_BYTE = 50;

  private final Loop loop;
  private final List<Waiting> batch;
  private final long graceNanos;
  private final Consumer<BitSet> done;
  private final BitSet confirmed = new BitSet();
  private final BitSet silent = new BitSet();
  private long shownBytes;
  private Loop.@Nullable Timer timer;
  private boolean hurried;
  private boolean over;

  /**
   * @param stepNanos what a step has lately taken. Whatever slows steps, such as a late loop, may
   *     slow confirmations too, and a request that is left out loses four steps
   * @param done runs later, once, with the places in the batch that were confirmed
   */
  public RollCall(Loop loop, List<Waiting> batch, long stepNanos, Consumer<BitSet> done) {
    this.loop = loop;
    this.batch = batch;
    this.graceNanos = Math.max(GRACE_NANOS, 2 * stepNanos);
    this.done = done;
  }

  public void start(List<Question> questions) {
    start(questions, new BitSet());
  }

  /** At the places in {@code standing}, a request's last question still counts. */
  public void start(List<Question> questions, BitSet standing) {
    for (Question question : questions) {
      int place = question.place();
      Waiting waiting = batch.get(place);
      if (!waiting.isAwaited(loop.nowNanos())) {
        continue;
      }
      if (standing.get(place) && waiting.isConfirmed()) {
        confirmed.set(place);
        continue;
      }
      silent.set(place);
      shownBytes += question.shownBytes();
      if (standing.get(place)) {
        waiting.await(yes -> hear(place, yes));
      } else {
        waiting.ask(question, yes -> hear(place, yes));
      }
    }
    if (silent.isEmpty()) {
      over = true;
      loop.execute(() -> done.accept(confirmed));
    } else if (questions.size() < batch.size() || !confirmed.isEmpty()) {
      hurry();
    } else {
      endIn(ALONE_NANOS);
    }
  }

  /** Someone waits for the round who needs none of the missing confirmations. */
  public void hurry() {
    if (!hurried && !over) {
      hurried = true;
      int misses = silent.stream().map(i -> batch.get(i).misses).max().orElse(0);
      endIn(Math.min(graceNanos << misses, MOST_GRACE_NANOS));
    }
  }

  private void hear(int place, boolean yes) {
    silent.clear(place);
    confirmed.set(place, yes);
    if (silent.isEmpty()) {
      end();
    } else if (yes) {
      hurry();
    }
  }

  private void endIn(long nanos) {
    cancelTimer();
    timer = loop.schedule(nanos + NANOS_PER_BYTE * shownBytes, this::end);
  }

  private void end() {
    over = true;
    cancelTimer();
    for (Waiting waiting : silent.stream().mapToObj(batch::get).toList()) {
      waiting.stopAsking();
      if (!hurried || ++waiting.misses == MOST_MISSES) {
        waiting.withdraw();
      }
    }
    done.accept(confirmed);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
