package io.steadytail.transport;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the bytes that a set of one loop's connections buffer.
 *
 * <p>Past the limit, the connection that has gone longest without progress is closed. A peer that
 * never reads, or never finishes a frame, therefore pays for the shortage that it causes.
 */
public final class BufferBudget {
  private final long limitBytes;
  private final SequencedSet<Account> stalledLongestFirst = new LinkedHashSet<>();
  private volatile long heldBytes;

  public BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** {@code evict} closes the connection. It may run within any account's {@code hold}. */
  public Account open(Runnable evict) {
    return new Account(evict);
  }

  /** Any thread may ask. */
  public long heldBytes() {
    return heldBytes;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
  private void add(long bytes) {
    heldBytes += bytes;
  }

  /** One connection's share. */
  public final class Account {
    private final Runnable evict;
    private long bytes;
    private boolean blameless;
    private boolean evicted;

    private Account(Runnable evict) {
      this.evict = evict;
    }

    /** Says how much the connection buffers now. A closed one says zero. */
    public void hold(long totalBytes) {
      hold(totalBytes, false);
    }

    /** The same, for a connection that may be {@code keptWaiting} by us. Those are closed last. */
    public void hold(long totalBytes, boolean keptWaiting) {
      blameless = keptWaiting;
      if (totalBytes == bytes || evicted) {
        return;
      }
      add(totalBytes - bytes);
      bytes = totalBytes;
      if (bytes == 0) {
        stalledLongestFirst.remove(this);
      } else {
        stalledLongestFirst.add(this);
      }
      while (heldBytes > limitBytes) {
        stalledLongestFirst.stream()
            .filter(account -> !account.blameless)
            .findFirst()
            .orElseGet(stalledLongestFirst::getFirst)
            .evict();
      }
    }

    /** Says that the peer took some output or finished some input. */
    public void progressed() {
      if (bytes > 0) {
        stalledLongestFirst.addLast(this);
      }
    }

    private void evict() {
      stalledLongestFirst.remove(this);
      add(-bytes);
      bytes = 0;
      evicted = true;
      evict.run();
    }
  }
}
