package io.steadytail.redis;

import io.steadytail.redis.pipeline.Room;
import io.steadytail.transport.BufferBudget;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes one loop's connections wait in line when their commands and replies don't all fit.
 *
 * <p>Half-read commands could fill the room and wait for each other. So one connection at a time
 * may overdraw. It then takes no further command until it has sent all its replies, and passes the
 * right on. The hard limit, which closes connections, leaves space for the largest command.
 */
final class SharedMemory {
  /** A connection never waits for this much, so small requests pass large ones. */
  static final int SMALL_BYTES = 64 << 10;

  private static final long ROOM_BYTES = 24 << 20;
  private static final long LIMIT_BYTES = 64 << 20;

  private final BufferBudget budget = new BufferBudget(LIMIT_BYTES);
  private final SequencedSet<Share> line = new LinkedHashSet<>();
  private @Nullable Share overdrawn;

  Share open(Runnable wake, Runnable evict) {
    return new Share(wake, budget.open(evict));
  }

  long heldBytes() {
    return budget.heldBytes();
  }

  private boolean fits(long bytes) {
    return budget.heldBytes() + bytes <= ROOM_BYTES;
  }

  private void wakeFirst() {
    if (!line.isEmpty() && (overdrawn == null || fits(line.getFirst().wantedBytes))) {
      line.getFirst().wake.run();
    }
  }

  /** One connection's part. */
  final class Share implements Room {
    private final Runnable wake;
    private final BufferBudget.Account account;
    private long backlogBytes;
    private long workBytes;
    private long wantedBytes;
    private boolean waiting;
    private boolean askedThisTurn;
    private boolean tookCommand;
    private boolean closed;

    private Share(Runnable wake, BufferBudget.Account account) {
      this.wake = wake;
      this.account = account;
    }

    @Override
    public boolean take(long bytes) {
      boolean free =
          workBytes + bytes <= SMALL_BYTES || overdrawn == this || (line.isEmpty() && fits(bytes));
      if (free) {
        workBytes += bytes;
        if (workBytes > SMALL_BYTES) {
          charge();
        }
      }
      return free;
    }

    @Override
    public boolean takeOrQueue(long bytes) {
      if (closed || take(bytes)) {
        return !closed;
      }
      boolean first = line.isEmpty() || line.getFirst() == this;
      if (!first || (overdrawn != null && !fits(bytes))) {
        wantedBytes = bytes;
        askedThisTurn = true;
        waiting = true;
        line.add(this);
        return false;
      }
      if (!fits(bytes)) {
        overdrawn = this;
      }
      workBytes += bytes;
      leaveLine();
      charge();
      return true;
    }

    boolean isWaiting() {
      return waiting;
    }

    boolean othersWait() {
      return line.size() > (waiting ? 1 : 0);
    }

    /** Whether it must send its replies before it takes another command. */
    boolean mustRepay() {
      return tookCommand;
    }

    void tookCommand() {
      tookCommand = overdrawn == this;
      account.progressed();
    }

    void progressed() {
      account.progressed();
    }

    /** A connection that has stopped asking, because its replies are stuck, loses its place. */
    void endTurn() {
      if (!askedThisTurn) {
        leaveLine();
      }
      askedThisTurn = false;
    }

    /** Says what it holds now: unparsed input, the command being read, and all that came before. */
    void hold(long backlog, long commandBytes, long earlierBytes) {
      backlogBytes = backlog;
      workBytes = commandBytes + earlierBytes;
      if (overdrawn == this && earlierBytes == 0 && commandBytes <= SMALL_BYTES) {
        overdrawn = null;
        tookCommand = false;
      }
      charge();
      if (waiting && workBytes + wantedBytes <= SMALL_BYTES) {
        wake.run();
      }
      wakeFirst();
    }

    void close() {
      closed = true;
      leaveLine();
      hold(0, 0, 0);
    }

    private void leaveLine() {
      if (waiting) {
        waiting = false;
        line.remove(this);
      }
    }

    private void charge() {
      account.hold(closed ? 0 : backlogBytes + workBytes, waiting);
    }
  }
}
