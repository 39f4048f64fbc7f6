package io.steadytail.replica.slot;

import io.steadytail.replica.partition.ShardContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The keys whose new plain writes wait, so that a transaction which they keep overtaking gets its
 * turn (S7). A write waits once, and briefly. Nothing's safety rests on it.
 */
public final class RightOfWay {
  private static final int WAITS_PER_RETRY_INTERVAL = 25;
  private static final int MOST_KEYS = 4096;

  private final ShardContext shard;
  private final Map<ByteBuffer, List<Write>> waiting = new LinkedHashMap<>();

  private record Write(long writer, Runnable goOn) {}

  RightOfWay(ShardContext shard) {
    this.shard = shard;
  }

  /**
   * It lasts until an entry names the key, or its time is up.
   *
   * @param awaited the writers whose reservations the transaction waits for. One replica let them
   *     by before it was asked, so they must go on
   */
  @SuppressWarnings("ReferenceEquality")
  public void grant(List<byte[]> keys, List<Long> awaited) {
    waiting.values().forEach(writes -> letBy(writes, awaited));
    long nanos = shard.settings().retryInterval().toNanos() / WAITS_PER_RETRY_INTERVAL;
    for (byte[] key : keys) {
      var name = ByteBuffer.wrap(key);
      List<Write> writes = new ArrayList<>();
      if (waiting.size() < MOST_KEYS && waiting.putIfAbsent(name, writes) == null) {
        Runnable lapse =
            () -> {
              if (waiting.get(name) == writes) {
                end(key);
              }
            };
        shard.loop().schedule(nanos, lapse);
      }
    }
  }

  public boolean covers(byte[] key) {
    return !waiting.isEmpty() && waiting.containsKey(ByteBuffer.wrap(key));
  }

  /** Only for a key that it covers. */
  public void afterwards(byte[] key, long writer, Runnable goOn) {
    Objects.requireNonNull(waiting.get(ByteBuffer.wrap(key))).add(new Write(writer, goOn));
  }

  void end(byte[] key) {
    List<Write> writes = waiting.isEmpty() ? null : waiting.remove(ByteBuffer.wrap(key));
    if (writes != null) {
      writes.forEach(write -> shard.loop().execute(write.goOn()));
    }
  }

  private void letBy(List<Write> writes, List<Long> writers) {
    for (Iterator<Write> each = writes.iterator(); each.hasNext(); ) {
      Write write = each.next();
      if (writers.contains(write.writer())) {
        each.remove();
        shard.loop().execute(write.goOn());
      }
    }
  }
}
