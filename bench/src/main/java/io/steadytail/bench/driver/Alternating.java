package io.steadytail.bench.driver;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Two clients of one store, of which one carries the load at a time. */
public final class Alternating implements Target {
  private volatile Target usual;
  private volatile Target current;

  public Alternating(Target usual) {
    this.usual = usual;
    current = usual;
  }

  /** Sends the load through another client, or with null through the usual one again. */
  public void divert(@Nullable Target other) {
    current = other == null ? usual : other;
  }

  /** Makes another client the usual one, and returns the old one for the caller to close. */
  public Target replace(Target other) {
    Target old = usual;
    usual = other;
    current = other;
    return old;
  }

  @Override
  public void get(byte[] key, Answer<byte @Nullable []> answer) {
    current.get(key, answer);
  }

  @Override
  public void getAll(List<byte[]> keys, Answer<List<byte @Nullable []>> answer) {
    current.getAll(keys, answer);
  }

  @Override
  public void put(byte[] key, byte[] value, long ttlMillis, Answer<@Nullable Object> answer) {
    current.put(key, value, ttlMillis, answer);
  }

  @Override
  public void delete(byte[] key, Answer<@Nullable Object> answer) {
    current.delete(key, answer);
  }

  @Override
  public boolean monotonicReads() {
    return usual.monotonicReads();
  }

  @Override
  public Map<String, Long> counters() {
    return usual.counters();
  }

  @Override
  public void close() {
    usual.close();
  }
}
