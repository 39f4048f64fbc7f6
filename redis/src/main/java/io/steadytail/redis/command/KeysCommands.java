package io.steadytail.redis.command;

import io.steadytail.core.Limits;
import io.steadytail.protocol.change.Command.Across;
import io.steadytail.protocol.change.Command.On;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.map.Slots;
import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Joint;
import io.steadytail.redis.pipeline.JointCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The commands on several keys of one slot. Each {@link KeysVerb} reads its own options. */
final class KeysCommands {
  static final String CROSSSLOT = "CROSSSLOT Keys in request don't hash to the same slot";

  private static final int MAX_WORD_BYTES = 2 << 20;

  private KeysCommands() {}

  static void register(Registry table) {
    table.write("msetnx", -3, Keys.EVERY_OTHER, KeysCommands::setIfAbsent);
    table.write("rename", 3, Keys.FIRST_TWO, words -> leading(KeysVerb.RENAME, words, 2));
    table.write("renamenx", 3, Keys.FIRST_TWO, words -> leading(KeysVerb.RENAMENX, words, 2));
    table.write("copy", -3, Keys.FIRST_TWO, KeysCommands::copy);
    table.write("smove", 4, Keys.FIRST_TWO, words -> leading(KeysVerb.SMOVE, words, 2));
    table.write("zrangestore", -5, Keys.FIRST_TWO, w -> leading(KeysVerb.ZRANGESTORE, w, 2));
    table.write("geosearchstore", -8, Keys.FIRST_TWO, w -> leading(KeysVerb.GEOSEARCHSTORE, w, 2));
    table.read("sintercard", -3, Keys.SECOND, KeysCommands::countIntersection);
    for (KeysVerb verb : List.of(KeysVerb.SINTERSTORE, KeysVerb.SUNIONSTORE, KeysVerb.SDIFFSTORE)) {
      table.write(verb.redisName(), -3, Keys.ALL, words -> ofAll(verb, words));
    }
    for (KeysVerb verb :
        List.of(KeysVerb.ZINTER, KeysVerb.ZUNION, KeysVerb.ZDIFF, KeysVerb.ZINTERCARD)) {
      table.read(verb.redisName(), -3, Keys.SECOND, words -> counted(verb, words, 1));
    }
    for (KeysVerb verb : List.of(KeysVerb.ZINTERSTORE, KeysVerb.ZUNIONSTORE, KeysVerb.ZDIFFSTORE)) {
      table.write(verb.redisName(), -4, Keys.FIRST, words -> counted(verb, words, 2));
    }
  }

  /** For one whose words are all keys. */
  static Call ofAll(KeysVerb verb, Arguments words) {
    return leading(verb, words, words.count() - 1);
  }

  /**
   * For a command that has always been served key by key. It still is if one request can't hold it,
   * or its keys are of several slots.
   */
  static Call ifPossible(KeysVerb verb, byte[][] keys, byte[][] words, Call keyByKey) {
    if (keys.length == 1) {
      return keyByKey;
    }
    List<byte[]> named = Arrays.asList(keys);
    return areOfOneSlot(named) && fit(named, Arrays.asList(words))
        ? keyByKey.jointlyIfPossible(joint(verb, named, Arrays.asList(words)))
        : keyByKey;
  }

  static Call call(KeysVerb verb, List<byte[]> keys, List<byte[]> words) {
    check(keys);
    if (!fit(keys, words)) {
      throw Rejected.unlikeRedis(Transactions.TOO_LARGE);
    }
    return new JointCall(joint(verb, keys, words));
  }

  private static Joint joint(KeysVerb verb, List<byte[]> keys, List<byte[]> words) {
    var atom = new Atom(new Across(verb, words), answer -> TypedCommands.respOf(answer.result()));
    return Joint.of(new Joint.Part(keys, atom), verb.writes());
  }

  static void check(List<byte[]> keys) {
    if (!areOfOneSlot(keys)) {
      throw Rejected.unlikeRedis(CROSSSLOT);
    } else if (keys.size() > Transactions.MAX_KEYS) {
      throw Rejected.unlikeRedis(Transactions.TOO_LARGE);
    }
  }

  static boolean isAcrossSlots(Rejected rejected) {
    return CROSSSLOT.equals(rejected.getMessage());
  }

  static List<byte[]> keysOf(Arguments words, int from, int count) {
    return IntStream.range(from, from + count).mapToObj(words::key).toList();
  }

  private static boolean areOfOneSlot(List<byte[]> keys) {
    int slot = Slots.of(keys.getFirst());
    for (byte[] key : keys.subList(1, keys.size())) {
      if (Slots.of(key) != slot) {
        return false;
      }
    }
    return true;
  }

  /** An entry has each key's name twice. */
  private static boolean fit(List<byte[]> keys, List<byte[]> words) {
    long bytes = 2L * new On(keys).bytes();
    for (byte[] word : words) {
      bytes += Integer.BYTES + word.length;
      if (word.length > Limits.MAX_CHANGED_VALUE_BYTES) {
        return false;
      }
    }
    return keys.size() <= Transactions.MAX_KEYS && bytes <= MAX_WORD_BYTES;
  }

  private static Call leading(KeysVerb verb, Arguments words, int keys) {
    return call(verb, keysOf(words, 1, keys), words.from(1 + keys));
  }

  private static Call setIfAbsent(Arguments words) {
    if (words.count() % 2 == 0) {
      throw Rejected.wrongCount("msetnx");
    }
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    for (int i = 1; i < words.count(); i += 2) {
      keys.add(words.key(i));
      values.add(words.bytes(i + 1));
    }
    return call(KeysVerb.MSETNX, keys, values);
  }

  private static Call copy(Arguments words) {
    List<byte[]> replace = List.of();
    for (int i = 3; i < words.count(); i++) {
      if (words.keyword(i).equals("replace")) {
        replace = List.of(words.bytes(i));
      } else if (!words.keyword(i).equals("db") || i + 1 == words.count()) {
        throw Rejected.syntax();
      } else if (words.integer(++i) != 0) {
        throw new Rejected("ERR DB index is out of range");
      }
    }
    return call(KeysVerb.COPY, keysOf(words, 1, 2), replace);
  }

  private static Call countIntersection(Arguments words) {
    long keys = words.positive(1, "ERR numkeys should be greater than 0");
    if (keys > words.count() - 2) {
      throw new Rejected("ERR Number of keys can't be greater than number of args");
    }
    return call(KeysVerb.SINTERCARD, keysOf(words, 2, (int) keys), words.from(2 + (int) keys));
  }

  /** For one that gives the number of its sources at that index, after any destination. */
  private static Call counted(KeysVerb verb, Arguments words, int index) {
    long sources = words.integer(index);
    if (sources < 1) {
      throw new Rejected(
          "ERR at least 1 input key is needed for '" + verb.redisName() + "' command");
    } else if (sources > words.count() - index - 1) {
      throw Rejected.syntax();
    }
    List<byte[]> keys = new ArrayList<>(keysOf(words, 1, index - 1));
    keys.addAll(keysOf(words, index + 1, (int) sources));
    return call(verb, keys, words.from(index + 1 + (int) sources));
  }

  /** Null unless it is a {@code GEORADIUS} that stores its matches. */
  static @Nullable Call storingSearch(Verb verb, Arguments words) {
    if (verb != Verb.GEORADIUS && verb != Verb.GEORADIUSBYMEMBER) {
      return null;
    }
    int destination = 0;
    for (int i = -verb.arity(); i + 1 < words.count(); i++) {
      if (words.keyword(i).equals("store") || words.keyword(i).equals("storedist")) {
        destination = ++i;
      }
    }
    return destination == 0
        ? null
        : call(
            KeysVerb.valueOf(verb.name()),
            List.of(words.key(destination), words.key(1)),
            words.from(2));
  }
}
