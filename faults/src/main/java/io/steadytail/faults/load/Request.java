package io.steadytail.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.faults.history.Op;
import java.util.List;

/** One command, on one key or several. A put's values are numbered from {@code firstValue}. */
record Request(Op.Kind kind, List<String> keys, long firstValue, long ttlMillis) {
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
