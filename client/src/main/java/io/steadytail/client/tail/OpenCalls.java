package io.steadytail.client.tail;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One link's unanswered calls, in a ring indexed by their consecutive ids. */
final class OpenCalls {
  private static final int MOST_CALLS = 1 << 18;
  private static final int TOUCHED_AT_ONCE = 16;
  private static final long ABANDONED_LIFE_NANOS = 1_000_000_000;
  private static final long LONGEST_LIFE_NANOS = 30_000_000_000L;

  private @Nullable Call[] ring = new Call[16];
  private long oldestId;
  private long nextId;
  private int open;
  private int untimed;
  private long sweptNanos;
  private long touchedId;

  // The last call that was forgotten unanswered.
  private long forgottenId;
  private long forgottenSentNanos;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  OpenCalls(long firstId) {
    oldestId = firstId;
    nextId = firstId;
    forgottenId = firstId - 1;
  }

  long nextId() {
    return nextId;
  }

  int reads() {
    return open - untimed;
  }

  void add(Call call) {
    if (nextId - oldestId == ring.length) {
      sweep(call.sentNanos);
      if (nextId - oldestId == ring.length) {
        grow();
      }
    }
    ring[indexOf(nextId++)] = call;
    count(call, 1);
  }

  /** Null for a repeated, forgotten or unknown id. */
  @Nullable Call get(long id) {
    return isInRing(id) ? ring[indexOf(id)] : null;
  }

  /** Like {@link #get}. */
  @Nullable Call remove(long id) {
    if (!isInRing(id)) {
      return null;
    }
    if (Long.compareUnsigned(id - touchedId, TOUCHED_AT_ONCE) >= 0) {
      touchFrom(id);
    }
    Call call = ring[indexOf(id)];
    if (call != null) {
      ring[indexOf(id)] = null;
      call.open = false;
      count(call, -1);
    }
    return call;
  }

  /** The least that a reply has taken if its call has been forgotten, or else zero. */
  long forgottenNanos(long id, long now) {
    return id - forgottenId <= 0 ? now - forgottenSentNanos : 0;
  }

  List<Call> removeAll() {
    List<Call> calls = new ArrayList<>();
    for (; oldestId != nextId; oldestId++) {
      Call call = remove(oldestId);
      if (call != null) {
        calls.add(call);
      }
    }
    return calls;
  }

  void forgetOld(long now) {
    if (now - sweptNanos > ABANDONED_LIFE_NANOS / 100 || now - sweptNanos < 0) {
      sweep(now);
    }
  }

  /** Replies come nearly in order, and short loops have their calls' misses in flight together. */
  private void touchFrom(long id) {
    touchedId = id;
    int count = (int) Math.min(TOUCHED_AT_ONCE, nextId - id);
    int sum = 0;
    for (int i = 0; i < count; i++) {
      Call call = ring[indexOf(id + i)];
      sum += call != null && call.open ? 1 : 0;
    }
    for (int i = 0; i < count; i++) {
      Call call = ring[indexOf(id + i)];
      // Any question about its class loads the caller.
      sum += call != null && call.caller != null && call.caller.getClass().isHidden() ? 1 : 0;
    }
    touched = sum;
  }

  private void count(Call call, int change) {
    open += change;
    untimed += call.kind == Call.Kind.UNTIMED ? change : 0;
  }

  private void sweep(long now) {
    sweptNanos = now;
    for (; oldestId != nextId; oldestId++) {
      Call call = ring[indexOf(oldestId)];
      if (call != null) {
        long life = call.caller == null ? ABANDONED_LIFE_NANOS : LONGEST_LIFE_NANOS;
        if (now - call.heldUpNanos < life && nextId - oldestId < MOST_CALLS) {
          return;
        }
        remove(oldestId);
        forgottenSentNanos = call.sentNanos;
        forgottenId = oldestId;
      }
    }
  }

  private void grow() {
    @Nullable Call[] old = ring;
    ring = new Call[2 * old.length];
    for (long id = oldestId; id != nextId; id++) {
      ring[indexOf(id)] = old[(int) id & (old.length - 1)];
    }
  }

  private boolean isInRing(long id) {
    return Long.compareUnsigned(id - oldestId, nextId - oldestId) < 0;
  }

  private int indexOf(long id) {
    return (int) id & (ring.length - 1);
  }
}
