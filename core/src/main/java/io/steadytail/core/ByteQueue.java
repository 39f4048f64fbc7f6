package io.steadytail.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Those who wait for a share of some bytes, first come first served. One loop owns it.
 *
 * <p>Invariant: nobody is admitted past an earlier waiter, so small needs never starve a large one.
 *
 * @param <W> a waiter, which is in the queue once at most
 */
public final class ByteQueue<W> {
  private final SequencedMap<W, Long> waiting = new LinkedHashMap<>();
  private final LongPredicate fits;

  /** {@code fits} says whether there is room for so many more bytes now. */
  public ByteQueue(LongPredicate fits) {
    this.fits = fits;
  }

  /** Whether a newcomer need not wait. */
  public boolean admitsAtOnce(long bytes) {
    return waiting.isEmpty() && fits.test(bytes);
  }

  /** One that waits already keeps its place. */
  public void join(W waiter, long bytes) {
    waiting.put(waiter, bytes);
  }

  /** For one that has had its turn, and must go again. */
  public void joinFirst(W waiter, long bytes) {
    waiting.putFirst(waiter, bytes);
  }

  /** Returns whether it was waiting. */
  public boolean leave(W waiter) {
    return waiting.remove(waiter) != null;
  }

  /** Takes the first out, if its bytes fit. */
  public @Nullable W admitOne() {
    Map.Entry<W, Long> first = waiting.firstEntry();
    if (first == null || !fits.test(first.getValue())) {
      return null;
    }
    waiting.pollFirstEntry();
    return first.getKey();
  }

  /** Takes out all that fit. {@code admitted} must count a waiter's bytes before it returns. */
  public void admit(Consumer<W> admitted) {
    for (W next = admitOne(); next != null; next = admitOne()) {
      admitted.accept(next);
    }
  }

  public @Nullable W first() {
    return waiting.isEmpty() ? null : waiting.sequencedKeySet().getFirst();
  }

  public boolean contains(W waiter) {
    return waiting.containsKey(waiter);
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  public int size() {
    return waiting.size();
  }

  /** A copy, in order. */
  public List<W> waiters() {
    return List.copyOf(waiting.keySet());
  }
}
