package io.steadytail.sim.run;

import io.steadytail.client.Expiry;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Command;
import io.steadytail.sim.cluster.Listings;
import io.steadytail.sim.cluster.SimClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Collections that grow over several of the simulator's tiny pages, and shrink again. Their keys
 * get plain writes and expiries too, though fewer than others, so that patches follow each other.
 */
record PagedWork(Dice dice, Supplier<Expiry> expiries) {
  private static final String PREFIX = "paged-";
  private static final int NAMES = 24;
  private static final Pattern BLANK = Pattern.compile("[@#]");

  // @ stands for a name, and # for a number.
  private static final List<String> ON_A_SORTED_SET =
      List.of(
          "ZADD # @ # @ # @ # @ # @ # @",
          "ZADD # @ # @ # @ # @ # @ # @",
          "ZADD # @",
          "ZINCRBY 1 @",
          "ZINCRBY 1 @",
          "ZREM @ @",
          "ZPOPMIN",
          "ZREMRANGEBYSCORE # #",
          "ZRANK @",
          "ZMSCORE @ @ @");
  private static final List<String> ON_A_SET =
      List.of("SADD @ @ @ @ @ @ @ @", "SADD @", "SREM @ @", "SPOP 3", "SMISMEMBER @ @");
  private static final List<String> ON_A_HASH =
      List.of("HSET @ # @ # @ # @ # @ #", "HINCRBY @ 1", "HDEL @ @ @", "HGET @");

  static boolean owns(String key) {
    return key.startsWith(PREFIX);
  }

  String key() {
    return PREFIX + dice.pick(List.of("SORTED_SET", "SORTED_SET", "SET", "HASH"));
  }

  void act(SimClient client, String key, Duration timeout, Runnable then) {
    ValueType type = ValueType.valueOf(key.substring(PREFIX.length()));
    if (dice.oneIn(12)) {
      client.delete(key, timeout, then); // Or a string, once put, would stay for good.
      return;
    }
    List<Command> commands = new ArrayList<>(List.of(command(type)));
    if (commands.getFirst().onlyLooks()) {
      client.query(key, type, commands, timeout, then);
      return;
    }
    if (dice.oneIn(8)) {
      commands.add(new Command.Expire(Expiry.lifeOf(expiries.get()), 0, false));
    }
    if (dice.oneIn(10)) {
      client.script(key, commands, timeout, then);
    } else {
      client.changeListed(key, type, commands, timeout, then);
    }
  }

  Command command(ValueType type) {
    List<String> lines =
        type == ValueType.HASH ? ON_A_HASH : type == ValueType.SET ? ON_A_SET : ON_A_SORTED_SET;
    return Listings.typed(
        BLANK
            .matcher(dice.pick(lines))
            .replaceAll(blank -> (blank.group().equals("@") ? "m" : "") + dice.between(1, NAMES)));
  }
}
