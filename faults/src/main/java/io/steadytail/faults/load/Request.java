package io.steadytail.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.faults.history.Op;
import io.steadytail.faults.history.Step;
import java.util.List;

/**
 * One command, on one key or several. A put's values are numbered from {@code firstValue}. If it
 * has {@code steps}, they say what to do with its one key.
 */
record Request(Op.Kind kind, List<String> keys, long firstValue, long ttlMillis, List<Step> steps) {
  Request(Op.Kind kind, List<String> keys, long firstValue, long ttlMillis) {
    this(kind, keys, firstValue, ttlMillis, List.of());
  }

  static Request call(String key, List<Step> steps) {
    return new Request(Op.Kind.PUT, List.of(key), 0, 0, steps);
  }

  boolean isCall() {
    return !steps.isEmpty();
  }

  static Request get(List<String> keys) {
    return new Request(Op.Kind.GET, keys, 0, 0);
  }

  byte[] key(int i) {
    return keys.get(i).getBytes(UTF_8);
  }

  byte[] value(int i) {
    return Values.of(keys.get(i), firstValue + i);
  }
}
