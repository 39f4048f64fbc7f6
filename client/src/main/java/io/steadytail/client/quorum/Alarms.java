package io.steadytail.client.quorum;

import io.steadytail.core.Loop;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A timing wheel that holds every operation in progress, so that one loop timer serves them all. An
 * operation may be woken early, which only makes it look at its state again.
 */
final class Alarms {
  private static final int TICK_SHIFT = 17; // 131 microseconds
  private static final int SLOTS = 4096;
  private static final long STALL_TICKS = 8;

  /** Then the sockets get their turn, since their replies end operations and wakes rarely do. */
  private static final int MOST_WAKES_AT_ONCE = 256;

  private final Loop loop;
  private final @Nullable Alarmed[] heads = new Alarmed[SLOTS];
  private final BitSet occupied = new BitSet(SLOTS);
  private final Runnable ring = this::ring;

  /** Every operation is due in the {@code SLOTS} ticks that start here. */
  private long firstTick;

  private Loop.@Nullable Timer timer;
  private long timerTick;
  private boolean ringing;
  private boolean postponed;

  Alarms(Loop loop) {
    this.loop = loop;
  }

  void set(Alarmed operation, long atNanos, long now) {
    if (timer == null && !ringing) {
      firstTick = (now >> TICK_SHIFT) + 1;
    }
    long tick = Math.clamp((atNanos >> TICK_SHIFT) + 1, firstTick, firstTick + SLOTS - 1);
    int slot = slotOf(tick);
    if (operation.alarmSlot == slot) {
      return;
    }
    unlink(operation);
    boolean alone = occupied.isEmpty();
    Alarmed head = heads[slot];
    operation.alarmSlot = slot;
    operation.nextAlarm = head;
    if (head == null) {
      occupied.set(slot);
    } else {
      head.previousAlarm = operation;
    }
    heads[slot] = operation;
    if (!ringing
        && (timer == null || tick < timerTick || (alone && tick > timerTick + STALL_TICKS))) {
      arm(tick, now);
    }
  }

  /** A quiet client would otherwise be woken for nothing after each operation. */
  void cancel(Alarmed operation) {
    unlink(operation);
    if (timer != null && occupied.isEmpty()) {
      timer.cancel();
      timer = null;
    }
  }

  void unlink(Alarmed operation) {
    if (operation.alarmSlot < 0) {
      return;
    }
    Alarmed previous = operation.previousAlarm;
    Alarmed next = operation.nextAlarm;
    if (next != null) {
      next.previousAlarm = previous;
    }
    if (previous != null) {
      previous.nextAlarm = next;
    } else {
      heads[operation.alarmSlot] = next;
      if (next == null) {
        occupied.clear(operation.alarmSlot);
      }
    }
    operation.alarmSlot = -1;
    operation.previousAlarm = null;
    operation.nextAlarm = null;
  }

  /** Any operation in progress. */
  @Nullable Alarmed any() {
    return occupied.isEmpty() ? null : heads[occupied.nextSetBit(0)];
  }

  private void ring() {
    timer = null;
    long now = loop.nowNanos();
    long nowTick = now >> TICK_SHIFT;
    // After a stall of this loop every replica looks late. Read their replies before judging them.
    postponed = !postponed && nowTick - timerTick > STALL_TICKS;
    if (postponed) {
      arm(nowTick + 1, now);
      return;
    }
    ringing = true;
    try {
      wakeDue(nowTick, now);
    } finally {
      ringing = false;
      if (!occupied.isEmpty()) {
        arm(Math.max(nextTick(), nowTick + 1), now);
      }
    }
  }

  private void wakeDue(long nowTick, long now) {
    for (int woken = 0; woken < MOST_WAKES_AT_ONCE; woken++) {
      long tick = nextTick();
      if (tick > nowTick) {
        firstTick = nowTick + 1;
        return;
      }
      firstTick = tick;
      Alarmed due = Objects.requireNonNull(heads[slotOf(tick)]);
      unlink(due);
      due.wake(now);
    }
  }

  private long nextTick() {
    int from = slotOf(firstTick);
    int slot = occupied.nextSetBit(from);
    if (slot < 0) {
      slot = occupied.nextSetBit(0);
    }
    return slot < 0 ? Long.MAX_VALUE : firstTick + slotOf(slot - from);
  }

  private void arm(long tick, long now) {
    if (timer != null) {
      timer.cancel();
    }
    timerTick = tick;
    timer = loop.schedule(Math.max(0, (tick << TICK_SHIFT) - now), ring);
  }

  private static int slotOf(long tick) {
    return (int) tick & (SLOTS - 1);
  }
}
