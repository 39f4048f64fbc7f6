package io.steadytail.redis.command;

import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Found;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command.Add;
import io.steadytail.protocol.change.Command.AddDecimal;
import io.steadytail.protocol.change.Command.Append;
import io.steadytail.protocol.change.Command.Delete;
import io.steadytail.protocol.change.Command.Expire;
import io.steadytail.protocol.change.Command.Put;
import io.steadytail.protocol.change.Command.When;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Numbers;
import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.ChangeCall;
import io.steadytail.redis.resp.Resp;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The commands whose effect depends on what the key holds. */
final class ChangeCommands {
  private static final String NOT_A_FLOAT = "ERR value is not a valid float";

  private ChangeCommands() {}

  static void register(Registry table) {
    table.write("setnx", 3, Keys.FIRST, ChangeCommands::setIfAbsent);
    table.write("getset", 3, Keys.FIRST, ChangeCommands::getAndSet);
    table.write("getdel", 2, Keys.FIRST, ChangeCommands::getAndDelete);
    table.write("getex", -2, Keys.FIRST, ChangeCommands::getAndExpire);
    table.write("delifeq", 3, Keys.FIRST, ChangeCommands::deleteIfEqual);
    table.write("expire", -3, Keys.FIRST, words -> expire(words, "ex"));
    table.write("pexpire", -3, Keys.FIRST, words -> expire(words, "px"));
    table.write("expireat", -3, Keys.FIRST, words -> expire(words, "exat"));
    table.write("pexpireat", -3, Keys.FIRST, words -> expire(words, "pxat"));
    table.write("persist", 2, Keys.FIRST, ChangeCommands::persist);
    table.write("incr", 2, Keys.FIRST, words -> add(words, 1));
    table.write("decr", 2, Keys.FIRST, words -> add(words, -1));
    table.write("incrby", 3, Keys.FIRST, words -> add(words, words.integer(2)));
    table.write("decrby", 3, Keys.FIRST, ChangeCommands::subtract);
    table.write("incrbyfloat", 3, Keys.FIRST, ChangeCommands::addDecimal);
    table.write("append", 3, Keys.FIRST, ChangeCommands::append);
  }

  static Call put(Arguments words, Put put) {
    return call(
        words,
        new Atom(
            put,
            put.returnsOld()
                ? ChangeCommands::oldValue
                : answer -> answer.isDone() ? Resp.OK : Resp.NIL));
  }

  private static Call setIfAbsent(Arguments words) {
    var put = new Put(words.bytes(2), Life.ENDLESS, When.ABSENT, null, false);
    return call(words, Atom.counting(put, ChangeCommands::count));
  }

  private static Call getAndSet(Arguments words) {
    return put(words, new Put(words.bytes(2), Life.ENDLESS, When.ALWAYS, null, true));
  }

  private static Call getAndDelete(Arguments words) {
    return call(words, new Atom(new Delete(null, true), ChangeCommands::oldValue));
  }

  private static Call deleteIfEqual(Arguments words) {
    return call(words, Atom.counting(new Delete(words.bytes(2), false), ChangeCommands::count));
  }

  private static Call getAndExpire(Arguments words) {
    if (words.count() == 2) {
      return ReadCommands.get(words);
    }
    String unit = words.keyword(2);
    int amount = 0;
    for (int i = 2; i < words.count(); i++) {
      if (!words.keyword(i).equals(unit)) {
        throw Rejected.syntax();
      } else if (WriteCommands.isUnit(unit) && i + 1 < words.count()) {
        amount = ++i;
      } else if (!unit.equals("persist")) {
        throw Rejected.syntax();
      }
    }
    Expire expire;
    try {
      expire =
          amount == 0
              ? new Expire(Life.ENDLESS, Expire.IF_EXPIRING, true)
              : new Expire(Expiry.lifeOf(WriteCommands.expiryOf(words, unit, amount)), 0, true);
    } catch (Rejected badTime) {
      // Redis looks for the key first.
      return ReadCommands.look(
          words, false, found -> found == null ? Resp.NIL : ifString(found, badTime.reply()));
    }
    return call(words, new Atom(expire, ChangeCommands::oldValue));
  }

  private static Call persist(Arguments words) {
    var expire = new Expire(Life.ENDLESS, Expire.IF_EXPIRING, false);
    return call(words, Atom.counting(expire, ChangeCommands::count));
  }

  /** Unlike {@code SET}, it takes a time of zero or less, which removes the key. */
  private static Call expire(Arguments words, String unit) {
    int conditions = conditionsOf(words);
    Life life = Expiry.lifeOf(WriteCommands.anyExpiryOf(words, unit, 2));
    return call(words, Atom.counting(new Expire(life, conditions, false), ChangeCommands::count));
  }

  private static int conditionsOf(Arguments words) {
    int conditions = 0;
    for (int i = 3; i < words.count(); i++) {
      conditions |=
          switch (words.keyword(i)) {
            case "nx" -> Expire.IF_ENDLESS;
            case "xx" -> Expire.IF_EXPIRING;
            case "gt" -> Expire.IF_LATER;
            case "lt" -> Expire.IF_SOONER;
            default -> throw new Rejected("ERR Unsupported option " + words.quoted(i));
          };
    }
    if ((conditions & Expire.IF_ENDLESS) != 0 && conditions != Expire.IF_ENDLESS) {
      throw new Rejected("ERR NX and XX, GT or LT options at the same time are not compatible");
    } else if ((conditions & Expire.IF_LATER) != 0 && (conditions & Expire.IF_SOONER) != 0) {
      throw new Rejected("ERR GT and LT options at the same time are not compatible");
    }
    return conditions;
  }

  private static Call add(Arguments words, long amount) {
    return call(words, Atom.counting(new Add(amount), ChangeCommands::sum));
  }

  private static Call subtract(Arguments words) {
    if (words.integer(2) == Long.MIN_VALUE) {
      throw new Rejected("ERR decrement would overflow");
    }
    return add(words, -words.integer(2));
  }

  private static Call addDecimal(Arguments words) {
    BigDecimal amount = Numbers.decimal(words.bytes(2));
    if (amount == null && Numbers.isInfinite(words.bytes(2))) {
      return ReadCommands.look(words, true, found -> ifString(found, infiniteSum(found)));
    } else if (amount == null) {
      return ReadCommands.look(words, false, found -> ifString(found, Resp.error(NOT_A_FLOAT)));
    }
    return call(words, new Atom(new AddDecimal(amount), answer -> new Resp.Bulk(newValue(answer))));
  }

  private static Resp ifString(@Nullable Found found, Resp reply) {
    return ReadCommands.isString(found) ? reply : Atom.WRONG_TYPE;
  }

  /** Redis takes infinity for a number, and objects only to the sum. */
  private static Resp infiniteSum(@Nullable Found found) {
    byte[] held = found == null ? null : found.value();
    boolean isNumber = held == null || Numbers.decimal(held) != null || Numbers.isInfinite(held);
    return Resp.error(isNumber ? "ERR increment would produce NaN or Infinity" : NOT_A_FLOAT);
  }

  private static Call append(Arguments words) {
    var append = new Append(words.bytes(2));
    return call(words, Atom.counting(append, answer -> answer.after().valueBytes()));
  }

  static long sum(Answer answer) {
    return Objects.requireNonNull(Numbers.integer(newValue(answer)));
  }

  private static byte[] newValue(Answer answer) {
    return Objects.requireNonNull(answer.after().value());
  }

  private static Resp oldValue(Answer answer) {
    byte[] value = answer.before().value();
    return value == null ? Resp.NIL : new Resp.Bulk(value);
  }

  private static long count(Answer answer) {
    return answer.isDone() ? 1 : 0;
  }

  private static Call call(Arguments words, Atom atom) {
    if (atom.command().bytes() > Commands.MAX_BYTES) {
      throw Rejected.unlikeRedis("ERR a conditional write takes values of at most 1 MiB");
    }
    return ChangeCall.of(words.key(1), atom);
  }
}
