package io.steadytail.engine.log;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How far a store's log is known to be durable. The node keeps it outside the store's files, so an
 * opening that finds less knows that older ones were put back (R4). Any thread may read it.
 *
 * <p>Invariant: it is never ahead of what the store has synced, so no crash can look like that.
 */
public final class HighWater {
  /**
   * @param nextBatch every batch before it is durable
   * @param opening the one that got there, or zero if that is not known
   */
  public record Mark(long storeId, long nextBatch, long opening) {
    public Mark(long storeId, long nextBatch) {
      this(storeId, nextBatch, 0);
    }
  }

  private final Consumer<Mark> onRise;
  private volatile @Nullable Mark mark;
  private volatile @Nullable Mark lastEnd;

  public HighWater() {
    this(_ -> {});
  }

  /**
   * @param onRise hears of the log's exact end, on the store's loop, after each sync and before any
   *     change of that commit can be acknowledged
   */
  public HighWater(Consumer<Mark> onRise) {
    this.onRise = onRise;
  }

  /** Null until one is known. */
  public @Nullable Mark get() {
    return mark;
  }

  /** Says how far the log must reach when the store opens. */
  public void expect(Mark reached) {
    mark = reached;
  }

  /** Says that the mark's opening acknowledged nothing past it. */
  public void noteLastEnd(Mark end) {
    lastEnd = end;
  }

  /** The opening whose end the log has reached, or zero. */
  long openingEndedBy(Mark found) {
    Mark end = lastEnd;
    return end != null && end.storeId == found.storeId && end.nextBatch <= found.nextBatch
        ? end.opening
        : 0;
  }

  void raise(Mark reached) {
    mark = reached;
    onRise.accept(reached);
  }

  /** Zero unless it is that store's. */
  public long nextBatchOf(long storeId) {
    Mark known = mark;
    return known != null && known.storeId == storeId ? known.nextBatch : 0;
  }
}
