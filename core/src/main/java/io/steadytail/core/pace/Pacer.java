package io.steadytail.core.pace;

/** One shard's view of the node's scheduler. It is called, and calls back, on the shard's loop. */
public interface Pacer {
  /**
   * Runs a small slice of background work when its turn comes, never within this call. Slices of
   * one kind run in order. Callers bound how many they have waiting.
   */
  void submit(Work work, Cost cost, Runnable slice);

  /** The same for a slice that only computes. It may pass those that wait for a disk or a link. */
  default void submitBrief(Work work, Runnable slice) {
    submit(work, Cost.CPU_ONLY, slice);
  }

  /**
   * Says how pressing a kind of work is, which sets its floor.
   *
   * @param urgency from 0 (none is owed) to 1 (out of room, or a copy is at risk)
   */
  void reportDebt(Work work, double urgency);

  /** Whether an experiment keeps compaction from running at all. */
  default boolean isCompactionHeld() {
    return false;
  }

  /** Whether to serve a read now. If not, the replica says "busy" at once. */
  boolean admitRead(boolean hedge, boolean fromDisk);

  /** Whether to let a write pass its first step. */
  boolean admitWrite();

  /**
   * Says that a bounded queue is too full to take a request. When this returns, the whole node
   * holds background work at its floor and drops hedges, so the request may be refused.
   */
  void reportFull();

  /** How late the loop runs now. Replies carry it, for replica choice. */
  int lagMicros();

  /** Whether {@link #admitRead} refuses all hedges now. */
  default boolean dropsHedges() {
    return false;
  }

  /** Passes on a high percentile of what one coordinator lately waited for this shard. */
  void reportClientLatency(int micros);
}
