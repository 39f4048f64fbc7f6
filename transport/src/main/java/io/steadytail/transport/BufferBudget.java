package io.steadytail.transport;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the bytes that one loop buffers over all of its connections.
 *
 * <p>Past the limit, the connection that has gone longest without progress is closed. A peer that
 * never reads, or never finishes a frame, therefore pays for the shortage that it causes.
 */
public final class BufferBudget {
  private final long limitBytes;
  private final SequencedSet<Account> stalledLongestFirst = new LinkedHashSet<>();
  private long heldBytes;

  BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** {@code evict} closes the connection. It may run within any account's {@code hold}. */
  public Account open(Runnable evict) {
    return new Account(evict);
  }

  public long heldBytes() {
    return heldBytes;
  }

  /** One connection's share. */
  public final class Account {
    private final Runnable evict;
    private long bytes;
    private boolean evicted;

    private Account(Runnable evict) {
      this.evict = evict;
    }

    /** Says how much the connection buffers now. A closed one says zero. */
    public void hold(long totalBytes) {
      if (totalBytes == bytes || evicted) {
        return;
      }
      heldBytes += totalBytes - bytes;
      bytes = totalBytes;
      if (bytes == 0) {
        stalledLongestFirst.remove(this);
      } else {
        stalledLongestFirst.add(this);
      }
      while (heldBytes > limitBytes) {
        stalledLongestFirst.removeFirst().evict();
      }
    }

    /** Says that the peer took some output or finished some input. */
    public void progressed() {
      if (bytes > 0) {
        stalledLongestFirst.addLast(this);
      }
    }

    private void evict() {
      heldBytes -= bytes;
      bytes = 0;
      evicted = true;
      evict.run();
    }
  }
}
