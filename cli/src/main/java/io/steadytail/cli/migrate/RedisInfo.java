package io.steadytail.cli.migrate;

import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import redis.clients.jedis.Jedis;

/** A reply to {@code INFO}. Servers that imitate Redis lack many fields, which are then unknown. */
record RedisInfo(Map<String, String> fields) {
  static RedisInfo of(Jedis redis, String section) {
    return new RedisInfo(
        redis
            .info(section)
            .lines()
            .map(line -> line.split(":", 2))
            .filter(pair -> pair.length == 2)
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1], (first, _) -> first)));
  }

  Optional<String> text(String name) {
    return Optional.ofNullable(fields.get(name));
  }

  Optional<Long> number(String name) {
    return text(name).filter(text -> text.matches("\\d{1,18}")).map(Long::valueOf);
  }

  /** Of the section {@code commandstats}. Empty if the command has never run. */
  String callsOf(String command) {
    return text("cmdstat_" + command).orElse("").replaceFirst(",.*", "");
  }

  /** False if it is unknown. */
  boolean says(String name, String value) {
    return value.equals(fields.get(name));
  }
}
