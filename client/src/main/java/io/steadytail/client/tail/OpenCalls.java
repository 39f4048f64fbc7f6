package io.steadytail.client.tail;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One link's unanswered calls, in a ring indexed by their consecutive ids. */
final class OpenCalls {
  private static final int MOST_CALLS = 1 << 18;
  private static final long ABANDONED_LIFE_NANOS = 1_000_000_000;
  private static final long LONGEST_LIFE_NANOS = 30_000_000_000L;

  private final int[] countByKind = new int[Call.Kind.values().length];
  private @Nullable Call[] ring = new Call[16];
  private long oldestId;
  private long nextId;

  OpenCalls(long firstId) {
    oldestId = firstId;
    nextId = firstId;
  }

  long nextId() {
    return nextId;
  }

  int count(Call.Kind kind) {
    return countByKind[kind.ordinal()];
  }

  void add(Call call) {
    forgetOld(call.sentNanos);
    if (nextId - oldestId == ring.length) {
      grow();
    }
    ring[indexOf(nextId++)] = call;
    countByKind[call.kind.ordinal()]++;
  }

  /** Null for a repeated, forgotten or unknown id. */
  @Nullable Call remove(long id) {
    if (Long.compareUnsigned(id - oldestId, nextId - oldestId) >= 0) {
      return null;
    }
    Call call = ring[indexOf(id)];
    if (call != null) {
      ring[indexOf(id)] = null;
      call.open = false;
      countByKind[call.kind.ordinal()]--;
    }
    return call;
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
    for (; oldestId != nextId; oldestId++) {
      Call call = ring[indexOf(oldestId)];
      if (call != null) {
        long life = call.caller == null ? ABANDONED_LIFE_NANOS : LONGEST_LIFE_NANOS;
        if (now - call.sentNanos < life && nextId - oldestId < MOST_CALLS) {
          return;
        }
        remove(oldestId);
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

  private int indexOf(long id) {
    return (int) id & (ring.length - 1);
  }
}
