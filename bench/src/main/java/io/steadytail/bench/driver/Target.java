package io.steadytail.bench.driver;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A store's client. Calls never block, come from any thread, and end within its timeout. */
public interface Target extends AutoCloseable {
  void get(byte[] key, Answer<byte @Nullable []> answer);

  void getAll(List<byte[]> keys, Answer<List<byte @Nullable []>> answer);

  /** A {@code ttlMillis} of zero means no expiry. */
  void put(byte[] key, byte[] value, long ttlMillis, Answer<@Nullable Object> answer);

  void delete(byte[] key, Answer<@Nullable Object> answer);

  /** Whether the store promises that a read never returns less than an earlier read did. */
  default boolean monotonicReads() {
    return true;
  }

  /** Whether there is anything to check in an answer. */
  default boolean keepsData() {
    return true;
  }

  /** The client's own counters, since it was opened. */
  default Map<String, Long> counters() {
    return Map.of();
  }

  @Override
  void close();

  /** Hears how a call ended, exactly once. */
  interface Answer<T extends @Nullable Object> {
    void succeeded(T result);

    /** {@code mayApply} is false only if the store said that nothing was changed. */
    void failed(String reason, boolean mayApply);
  }
}
