package io.steadytail.redis.pipeline;

import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Which keys a scan or a walk is about. A compiled pattern takes a hundred times the memory of its
 * text, and thousands of calls may wait, so each page gets a test of its own.
 *
 * @param heldBytes what it holds between pages
 */
public record KeyFilter(Supplier<Predicate<byte[]>> compiler, int heldBytes) {
  public static final KeyFilter ALL = new KeyFilter(() -> _ -> true, 0);

  Predicate<byte[]> forOnePage() {
    return compiler.get();
  }
}
