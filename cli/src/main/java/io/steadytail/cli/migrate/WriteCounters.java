package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisDataException;

/** One Redis server's counters at one moment, which later tell whether it has been written. */
final class WriteCounters {
  private static final Pattern CALLS = Pattern.compile("cmdstat_([^:]+):calls=([1-9]\\d*)");

  /** What two readings of the counters show. */
  enum Verdict {
    UNWRITTEN,
    UNKNOWN,
    WRITTEN
  }

  private final Optional<Long> changes;
  private final List<Long> lastSave;
  private final Map<String, String> calls;

  WriteCounters(Jedis redis) {
    var persistence = RedisInfo.of(redis, "persistence");
    changes = persistence.number("rdb_changes_since_last_save");
    lastSave =
        Stream.of("rdb_last_save_time", "rdb_saves")
            .flatMap(name -> persistence.number(name).stream())
            .toList();
    calls =
        CALLS
            .matcher(redis.info("commandstats"))
            .results()
            .collect(Collectors.toMap(found -> found.group(1), found -> found.group(2)));
  }

  /** The count of changes is exact, but a save resets it. Then any call that may write counts. */
  Verdict compareWith(Jedis redis) {
    var now = new WriteCounters(redis);
    if (changes.isEmpty() || lastSave.isEmpty()) {
      return Verdict.UNKNOWN;
    } else if (now.lastSave.equals(lastSave)) {
      return now.changes.equals(changes) ? Verdict.UNWRITTEN : Verdict.WRITTEN;
    } else if (now.calls.isEmpty()) {
      return Verdict.UNKNOWN;
    }
    boolean written =
        Stream.concat(calls.keySet().stream(), now.calls.keySet().stream())
            .distinct()
            .filter(command -> !Objects.equals(calls.get(command), now.calls.get(command)))
            .anyMatch(command -> mayWrite(redis, command));
    return written ? Verdict.WRITTEN : Verdict.UNWRITTEN;
  }

  private static boolean mayWrite(Jedis redis, String command) {
    try {
      List<?> found = (List<?>) redis.sendCommand(Protocol.Command.COMMAND, "INFO", command);
      return !(found.getFirst() instanceof List<?> details)
          || ((List<?>) details.get(2))
              .stream().anyMatch(flag -> new String((byte[]) flag, UTF_8).equals("write"));
    } catch (JedisDataException forbidden) {
      return true;
    }
  }
}
