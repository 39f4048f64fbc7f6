package io.steadytail.protocol.collection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.core.ValueType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The commands that take members from one collection, to put them in another or to show them. */
public final class Transfers {
  private Transfers() {}

  static Result move(Operands keys, List<byte[]> member) {
    if (keys.type(0) == null) {
      return Result.of(0);
    }
    require(keys, 0, ValueType.SET);
    require(keys, 1, ValueType.SET);
    Result isMember = keys.run(0, Verb.SISMEMBER, member);
    if (isMember.equals(Result.of(1)) && !WholeKeys.areTheSame(keys)) {
      keys.run(1, Verb.SADD, member); // First, since it may pass a limit.
      keys.run(0, Verb.SREM, member);
    }
    return isMember;
  }

  /** From the first key that exists. */
  static Result pop(Operands keys, List<byte[]> words) {
    Verb verb = Arrays.equals(words.getFirst(), bytes("min")) ? Verb.ZPOPMIN : Verb.ZPOPMAX;
    for (int key = 0; key < keys.count(); key++) {
      if (keys.type(key) != null) {
        return popped(keys.name(key), keys.run(key, verb, words.subList(1, words.size())));
      }
    }
    return Result.NO_LIST;
  }

  /** The reply of {@code ZMPOP}, given that of {@code ZPOPMIN} or {@code ZPOPMAX}. */
  public static Result popped(byte[] key, Result result) {
    if (!(result instanceof Result.Many(Result.Shape unused, List<Result> items))) {
      return result;
    }
    List<Result> pairs = new ArrayList<>();
    for (int i = 0; i < items.size(); i += 2) {
      pairs.add(Result.list(items.get(i), items.get(i + 1)));
    }
    return pairs.isEmpty()
        ? Result.NO_LIST
        : Result.list(Result.of(key), new Result.Many(Result.Shape.LIST, pairs));
  }

  static Result storeRange(Operands keys, List<byte[]> words) {
    var run = new Run(Verb.ZRANGE, words, 0, keys.table(1, ValueType.SORTED_SET));
    var stored = new Table(ValueType.SORTED_SET, null, keys.work());
    if (Ranges.list(run, false) instanceof Result.Many(Result.Shape unused, List<Result> names)) {
      for (Result each : names) {
        byte[] name = ((Result.Bytes) each).value();
        stored.put(name, Objects.requireNonNull(run.table().get(name)));
      }
    }
    return store(keys, stored);
  }

  static Result storeSearch(Verb verb, Operands keys, List<byte[]> words) {
    var stored = new Table(ValueType.SORTED_SET, null, keys.work());
    GeoSearch.store(new Run(verb, words, 0, keys.table(1, ValueType.SORTED_SET)), stored);
    return store(keys, stored);
  }

  /** Replaces the first key with a new table, and replies with its size. */
  static Result store(Operands keys, Table table) {
    table.checkBytes();
    table.commit();
    if (table.size() == 0) {
      keys.delete(0);
    } else {
      keys.put(0, table.type(), table.value());
    }
    return Result.of(table.size());
  }

  private static void require(Operands keys, int key, ValueType type) {
    if (keys.type(key) != null && keys.type(key) != type) {
      throw new Objection(Verb.WRONG_TYPE);
    }
  }

  private static byte[] bytes(String word) {
    return word.getBytes(ISO_8859_1);
  }
}
