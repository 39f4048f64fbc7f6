package io.steadytail.sim.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.sim.cluster.SimClient;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Commands on collections, some under a watch, on keys that also get plain writes. There are few
 * names, so that keys often come back to a value that they had, and are emptied.
 */
record TypedWork(Dice dice, Supplier<Expiry> expiries, BooleanSupplier stopped) {
  private static final String PREFIX = "bag";
  private static final List<String> COMMANDS =
      List.of(
          "HINCRBY a 1",
          "HINCRBY a 1",
          "HSET b x",
          "HSETNX b y",
          "HDEL a b",
          "HGETDEL fields 1 a",
          "SADD a b",
          "SPOP",
          "ZINCRBY 1 a",
          "ZPOPMIN");

  static boolean owns(String key) {
    return key.startsWith(PREFIX);
  }

  String key() {
    return PREFIX + (dice.oneIn(2) ? 0 : dice.between(1, 4));
  }

  void change(SimClient client, String key, Duration timeout, Runnable then) {
    List<Command> commands =
        dice.oneIn(4)
            ? List.of(command(), new Command.Expire(Expiry.lifeOf(expiries.get()), 0, false))
            : List.of(command());
    if (!dice.oneIn(3)) {
      client.change(key, commands, timeout, then);
      return;
    }
    long pauseNanos = dice.millis(0.1, 1000).toNanos();
    client.watch(
        key,
        timeout,
        watching ->
            client
                .loop()
                .schedule(
                    pauseNanos,
                    () -> {
                      if (!stopped.getAsBoolean()) {
                        client.change(key, watching, commands, timeout, then);
                      }
                    }));
  }

  private Command command() {
    List<String> words = List.of(dice.pick(COMMANDS).split(" "));
    return new Command.Typed(
        Verb.valueOf(words.getFirst()),
        words.stream().skip(1).map(word -> word.getBytes(UTF_8)).toList(),
        0);
  }
}
