package io.steadytail.protocol.collection;

import io.steadytail.core.ValueType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The commands on several keys that look into no value. */
final class WholeKeys {
  private WholeKeys() {}

  static Result get(Operands keys) {
    return new Result.Many(
        Result.Shape.LIST,
        IntStream.range(0, keys.count()).mapToObj(key -> Result.of(keys.string(key))).toList());
  }

  static long count(Operands keys) {
    return IntStream.range(0, keys.count()).filter(key -> keys.type(key) != null).count();
  }

  static Result set(Operands keys, List<byte[]> values) {
    if (values.size() != keys.count()) {
      throw Objection.syntax();
    }
    for (int key = 0; key < keys.count(); key++) {
      keys.put(key, ValueType.STRING, values.get(key));
    }
    return Result.OK;
  }

  static Result setIfAbsent(Operands keys, List<byte[]> values) {
    return Result.of(count(keys) == 0 && set(keys, values).equals(Result.OK));
  }

  static Result delete(Operands keys) {
    int deleted = 0;
    for (int key = 0; key < keys.count(); key++) {
      deleted += keys.type(key) == null ? 0 : 1;
      keys.delete(key);
    }
    return Result.of(deleted);
  }

  static Result rename(Operands keys, boolean replaces) {
    if (keys.type(0) == null) {
      throw new Objection("ERR no such key");
    }
    boolean moves = !areTheSame(keys) && (replaces || keys.type(1) == null);
    if (moves) {
      keys.copy(0, 1);
      keys.delete(0);
    }
    return replaces ? Result.OK : Result.of(moves);
  }

  static Result copy(Operands keys, boolean replaces) {
    if (areTheSame(keys)) {
      throw new Objection("ERR source and destination objects are the same");
    }
    boolean copies = keys.type(0) != null && (replaces || keys.type(1) == null);
    if (copies) {
      keys.copy(0, 1);
    }
    return Result.of(copies);
  }

  static boolean areTheSame(Operands keys) {
    return Arrays.equals(keys.name(0), keys.name(1));
  }
}
