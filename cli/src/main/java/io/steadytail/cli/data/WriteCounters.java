package io.steadytail.cli.data;

import static io.steadytail.cli.data.RedisServers.field;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisDataException;

/** One Redis server's counters at one moment, which later tell whether it has been written. */
final class WriteCounters {
  private static final Pattern CALLS = Pattern.compile("cmdstat_([^:]+):calls=([1-9]\\d*)");

  private final String changes;
  private final List<String> lastSave;
  private final Map<String, String> calls;

  WriteCounters(Jedis redis) {
    String persistence = redis.info("persistence");
    changes = field(persistence, "rdb_changes_since_last_save");
    lastSave = List.of(field(persistence, "rdb_last_save_time"), field(persistence, "rdb_saves"));
    calls =
        CALLS
            .matcher(redis.info("commandstats"))
            .results()
            .collect(Collectors.toMap(found -> found.group(1), found -> found.group(2)));
  }

  /** The count of changes is exact, but a save resets it. Then any call that may write counts. */
  boolean showAWrite(Jedis redis) {
    var now = new WriteCounters(redis);
    if (now.lastSave.equals(lastSave)) {
      return !now.changes.equals(changes);
    }
    return Stream.concat(calls.keySet().stream(), now.calls.keySet().stream())
        .distinct()
        .filter(command -> !Objects.equals(calls.get(command), now.calls.get(command)))
        .anyMatch(command -> mayWrite(redis, command));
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
