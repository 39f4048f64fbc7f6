package io.steadytail.cli.migrate;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the strings that a {@code BITFIELD} may have made or padded as it overflowed, which {@link
 * Tracking} never names. Such a string ends in a zero byte until a write that is named.
 *
 * <p>Redis tells only that the command has run, so a search scans all keys. Only one that begins
 * after the last write is of use, so it waits for a cutover to ask.
 */
final class SilentZeros {
  static final String COMMAND = "bitfield";

  private final RedisLink link;
  private final Scope scope;
  private final LongSupplier asked;
  private RedisInfo stats;
  private boolean mayHaveRun;
  private long begun;
  private @Nullable RedisScan scan;

  /** It must be made before any key is read. {@code asked} numbers the cutovers, from 1. */
  SilentZeros(RedisLink link, Scope scope, LongSupplier asked) {
    this.asked = asked;
    this.link = link;
    this.scope = scope;
    stats = readStats();
  }

  /** Call it often, since it can see a reset of the counts only until they have risen again. */
  void look() {
    RedisInfo now = readStats();
    mayHaveRun |= now.callsOf(COMMAND) != stats.callsOf(COMMAND);
    mayHaveRun |= now.callsOf("info") < stats.callsOf("info");
    stats = now;
  }

  /** The cutover from before which it has given all zeros, or else 0. */
  long answered() {
    return isSearching() ? 0 : begun;
  }

  boolean isSearching() {
    return scan != null && !scan.isDone();
  }

  /** Some more keys to copy again, if a search is due. */
  List<byte[]> next(Predicate<byte[]> isOwn) {
    long latest = asked.getAsLong();
    if (latest > begun) {
      begun = latest;
      look();
      scan = mayHaveRun ? new RedisScan(link, scope) : scan;
      mayHaveRun = false;
    }
    if (scan == null || scan.isDone()) {
      return List.of();
    }
    List<byte[]> keys = scan.next().stream().filter(isOwn).toList();
    return link.call(redis -> RedisSource.endingInZeroAmong(redis, keys));
  }

  private RedisInfo readStats() {
    return link.call(redis -> RedisInfo.of(redis, "commandstats"));
  }
}
