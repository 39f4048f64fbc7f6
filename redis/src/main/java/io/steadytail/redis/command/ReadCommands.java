package io.steadytail.redis.command;

import io.steadytail.client.Operations.Found;
import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.collection.Glob;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.KeyFilter;
import io.steadytail.redis.pipeline.ReadCall;
import io.steadytail.redis.pipeline.ScanCall;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The commands that read keys. */
final class ReadCommands {
  private static final int MAX_SCAN_COUNT = 1000;
  private static final Resp NO_SUCH_KEY = Resp.of(-2);
  private static final Resp NO_EXPIRY = Resp.of(-1);
  static final Resp CLOCKS_DISAGREE = Resp.error(Failures.refused(Time.DISPUTED));

  private ReadCommands() {}

  static void register(Registry table) {
    table.read("get", 2, Keys.FIRST, ReadCommands::get);
    table.read("mget", -2, Keys.ALL, ReadCommands::mget);
    table.read("getrange", 4, Keys.FIRST, ReadCommands::range);
    table.read("exists", -2, Keys.ALL, ReadCommands::exists);
    table.read("strlen", 2, Keys.FIRST, ReadCommands::strlen);
    table.read("type", 2, Keys.FIRST, ReadCommands::type);
    table.read("ttl", 2, Keys.FIRST, words -> timeLeft(words, 1000));
    table.read("pttl", 2, Keys.FIRST, words -> timeLeft(words, 1));
    table.read("expiretime", 2, Keys.FIRST, words -> expiryTime(words, 1000));
    table.read("pexpiretime", 2, Keys.FIRST, words -> expiryTime(words, 1));
    table.read("memory", -2, Keys.SECOND, ReadCommands::memory);
    table.read("scan", -2, Keys.NONE, ReadCommands::scan);

    table.refuse("comparison of strings", "lcs");
    table.refuse("SUBSTR; use GETRANGE", "substr");
  }

  static Call get(Arguments words) {
    return new ReadCall(
        words.keys(), true, found -> isString(found[0]) ? valueOf(found[0]) : Atom.WRONG_TYPE);
  }

  private static Call mget(Arguments words) {
    byte[][] keys = words.keys();
    return KeysCommands.ifPossible(
        KeysVerb.MGET, keys, new byte[0][], new ReadCall(keys, true, ReadCommands::valuesOf));
  }

  private static Call range(Arguments words) {
    byte[][] key = {words.key(1)};
    long first = words.integer(2);
    long last = words.integer(3);
    return new ReadCall(
        key,
        true,
        found -> {
          Found only = found[0];
          byte[] value = only == null ? new byte[0] : Objects.requireNonNull(only.value());
          return isString(only) ? new Resp.Bulk(slice(value, first, last)) : Atom.WRONG_TYPE;
        });
  }

  /** Both ends are included, and count from the end if negative. */
  private static byte[] slice(byte[] value, long first, long last) {
    long from = Math.max(0, first < 0 ? value.length + first : first);
    long to = Math.min(value.length - 1, Math.max(0, last < 0 ? value.length + last : last));
    return from > to || (first < 0 && first > last)
        ? new byte[0]
        : Arrays.copyOfRange(value, (int) from, (int) to + 1);
  }

  private static Call exists(Arguments words) {
    byte[][] keys = words.keys();
    Function<@Nullable Found[], Resp> count =
        found -> Resp.of(Arrays.stream(found).filter(Objects::nonNull).count());
    return KeysCommands.ifPossible(
        KeysVerb.EXISTS, keys, new byte[0][], new ReadCall(keys, false, count));
  }

  private static Call strlen(Arguments words) {
    return describe(
        words,
        Resp.of(0),
        found -> isString(found) ? Resp.of(found.valueBytes()) : Atom.WRONG_TYPE);
  }

  /**
   * What one copy takes with its value cached: about 48 bytes of the index, and 8 for an expiry.
   */
  private static Call memory(Arguments words) {
    if (!words.keyword(1).equals("usage")) {
      throw words.unknownSubcommand();
    }
    words.expectCount(3, 5);
    if (words.count() > 3
        && (words.count() == 4 || !words.keyword(3).equals("samples") || words.integer(4) < 0)) {
      throw Rejected.syntax();
    }
    byte[] key = words.key(2);
    return new ReadCall(
        new byte[][] {key},
        false,
        found -> found[0] == null ? Resp.NIL : Resp.of(bytesOf(key, found[0])));
  }

  private static long bytesOf(byte[] key, Found found) {
    return 48L + key.length + found.valueBytes() + (found.expiresAtMillis() == Item.NEVER ? 0 : 8);
  }

  private static Call type(Arguments words) {
    return describe(
        words, new Resp.Status("none"), found -> new Resp.Status(found.type().redisName()));
  }

  static Call timeLeft(Arguments words, int unitMillis) {
    return describeExpiry(
            words,
            found ->
                found.ttlMillis() == Found.UNKNOWN_TTL
                    ? CLOCKS_DISAGREE
                    : rounded(found.ttlMillis(), unitMillis))
        .needingTime();
  }

  private static Call expiryTime(Arguments words, int unitMillis) {
    return describeExpiry(words, found -> rounded(found.expiresAtMillis(), unitMillis));
  }

  static Call scan(Arguments words) {
    long cursor = cursorOf(words);
    long count = 10;
    int pattern = 0;
    String typeName = null;
    for (int i = 2; i < words.count(); i += 2) {
      switch (i + 1 < words.count() ? words.keyword(i) : "") {
        case "match" -> pattern = i + 1;
        case "count" -> count = words.integer(i + 1);
        case "type" -> typeName = words.keyword(i + 1);
        default -> throw Rejected.syntax();
      }
      if (count < 1) {
        throw Rejected.syntax();
      }
    }
    KeyFilter wanted = pattern == 0 ? KeyFilter.ALL : patternOf(words.bytes(pattern));
    ValueType type = typeName == null ? null : ValueType.ofRedisName(typeName);
    return typeName == null || type != null
        ? new ScanCall(cursor, (int) Math.min(count, MAX_SCAN_COUNT), wanted, type)
        : Call.answered(Resp.array(Resp.of("0"), Resp.EMPTY));
  }

  /** Redis reads it with {@code strtoul}, which takes a minus sign, and an empty word for 0. */
  private static long cursorOf(Arguments words) {
    String text = words.quoted(1);
    try {
      return text.matches("-\\d+")
          ? -Long.parseUnsignedLong(text.substring(1))
          : Long.parseUnsignedLong(text.isEmpty() ? "0" : text);
    } catch (NumberFormatException _) {
      throw new Rejected("ERR invalid cursor");
    }
  }

  static KeyFilter patternOf(byte[] pattern) {
    if (pattern.length > Glob.MAX_BYTES) {
      throw new Rejected(Glob.TOO_LONG);
    }
    return new KeyFilter(() -> new Glob(pattern), pattern.length);
  }

  private static ReadCall describeExpiry(Arguments words, Function<Found, Resp> expiring) {
    return describe(
        words, NO_SUCH_KEY, found -> found.ttlMillis() == -1 ? NO_EXPIRY : expiring.apply(found));
  }

  private static Resp rounded(long millis, int unitMillis) {
    return Resp.of(Long.divideUnsigned(millis + unitMillis / 2, unitMillis));
  }

  /** A read of the first key alone, whatever words follow it. */
  static ReadCall look(Arguments words, boolean withValue, Function<@Nullable Found, Resp> format) {
    return new ReadCall(new byte[][] {words.key(1)}, withValue, found -> format.apply(found[0]));
  }

  private static ReadCall describe(Arguments words, Resp absent, Function<Found, Resp> present) {
    return look(words, false, only -> only == null ? absent : present.apply(only));
  }

  private static Resp valuesOf(@Nullable Found[] found) {
    List<Resp> values = new ArrayList<>(found.length);
    for (Found each : found) {
      values.add(valueOf(each));
    }
    return new Resp.Array(values);
  }

  /** An absent key suits any command. */
  static boolean isString(@Nullable Found found) {
    return found == null || found.type() == ValueType.STRING;
  }

  private static Resp valueOf(@Nullable Found found) {
    return found == null || !isString(found)
        ? Resp.NIL
        : new Resp.Bulk(Objects.requireNonNull(found.value()));
  }
}
