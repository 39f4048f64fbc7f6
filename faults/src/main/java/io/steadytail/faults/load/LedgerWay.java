package io.steadytail.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Hashes;
import io.steadytail.client.Op;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.Sets;
import io.steadytail.client.SortedSets;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.SteadytailException;
import io.steadytail.client.UncertainException;
import io.steadytail.core.ValueType;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

/** How one client reads and adds to the collections of {@link Ledgers}. */
interface LedgerWay extends AutoCloseable {
  int NOT_APPLIED = 0;
  int UNKNOWN = -1;

  /** How often each name was added, or nothing if that failed. */
  Optional<Map<String, Integer>> read(String key, ValueType type, boolean watch);

  /**
   * Returns the size that it left, {@link #NOT_APPLIED} or {@link #UNKNOWN}. It obeys a watch that
   * was begun just before.
   */
  int add(String key, ValueType type, String name, boolean watched);

  @Override
  default void close() {}

  /** Through the typed API. */
  final class Java implements LedgerWay {
    private final Supplier<SteadytailClient> client;
    private @Nullable Watched last;

    Java(Supplier<SteadytailClient> client) {
      this.client = client;
    }

    @Override
    public Optional<Map<String, Integer>> read(String key, ValueType type, boolean watch) {
      try {
        last = watch ? client.get().watch(key.getBytes(UTF_8)) : null;
        Map<String, Integer> times = new HashMap<>();
        switch (type) {
          case HASH ->
              look(key, Hashes.getAll())
                  .forEach(
                      field ->
                          times.put(text(field.name()), Integer.parseInt(text(field.value()))));
          case SET -> look(key, Sets.members()).forEach(member -> times.put(text(member), 1));
          default ->
              look(key, SortedSets.range(0, -1))
                  .forEach(each -> times.put(text(each.member()), (int) each.score()));
        }
        return Optional.of(times);
      } catch (SteadytailException _) {
        return Optional.empty();
      }
    }

    private <T> T look(String key, Op<T> op) {
      return last == null ? client.get().run(key.getBytes(UTF_8), op) : op.on(last);
    }

    @Override
    public int add(String key, ValueType type, String name, boolean watched) {
      byte[] member = name.getBytes(UTF_8);
      Op<Integer> add =
          switch (type) {
            case HASH -> Hashes.increment(member, 1).then(Hashes.size());
            case SET -> Sets.add(member).then(Sets.size());
            default -> SortedSets.increment(member, 1).then(SortedSets.size());
          };
      try {
        return watched
            ? client
                .get()
                .run(key.getBytes(UTF_8), add.ifUnchanged(Objects.requireNonNull(last)))
                .orElse(NOT_APPLIED)
            : client.get().run(key.getBytes(UTF_8), add);
      } catch (SteadytailException failure) {
        return failure instanceof UncertainException ? UNKNOWN : NOT_APPLIED;
      }
    }
  }

  /** Through a Redis port. */
  record Redis(RedisRoute route) implements LedgerWay {
    @Override
    public Optional<Map<String, Integer>> read(String key, ValueType type, boolean watch) {
      try {
        Connection open = route.connect();
        if (watch) {
          open.sendCommand(Command.WATCH, key);
        }
        switch (type) {
          case HASH -> open.sendCommand(Command.HGETALL, key);
          case SET -> open.sendCommand(Command.SMEMBERS, key);
          default -> open.sendCommand(Command.ZRANGE, key, "0", "-1", "WITHSCORES");
        }
        List<Object> replies = open.getMany(watch ? 2 : 1);
        if (firstError(replies).isEmpty()) {
          return Optional.of(timesIn((List<?>) replies.getLast(), type));
        }
      } catch (JedisConnectionException _) {
        // It fails like a refusal.
      }
      close(); // That ends any watch.
      return Optional.empty();
    }

    private static Map<String, Integer> timesIn(List<?> reply, ValueType type) {
      Map<String, Integer> times = new HashMap<>();
      for (Iterator<?> words = reply.iterator(); words.hasNext(); ) {
        times.put(
            text(words.next()), type == ValueType.SET ? 1 : Integer.parseInt(text(words.next())));
      }
      return times;
    }

    @Override
    public int add(String key, ValueType type, String name, boolean watched) {
      try {
        Connection open = watched ? route.lastConnection() : route.connect();
        open.sendCommand(Command.MULTI);
        switch (type) {
          case HASH -> {
            open.sendCommand(Command.HINCRBY, key, name, "1");
            open.sendCommand(Command.HLEN, key);
          }
          case SET -> {
            open.sendCommand(Command.SADD, key, name);
            open.sendCommand(Command.SCARD, key);
          }
          default -> {
            open.sendCommand(Command.ZINCRBY, key, "1", name);
            open.sendCommand(Command.ZCARD, key);
          }
        }
        open.sendCommand(Command.EXEC);
        List<Object> replies = open.getMany(4);
        if (replies.getLast() instanceof List<?> results) {
          return Math.toIntExact((Long) results.getLast());
        }
        return firstError(replies).startsWith("UNCERTAIN") ? UNKNOWN : NOT_APPLIED;
      } catch (JedisConnectionException _) {
        close();
        return UNKNOWN;
      }
    }

    /** Empty if there is none. Throws one that faults can't explain. */
    private static String firstError(List<Object> replies) {
      for (Object reply : replies) {
        if (reply instanceof JedisDataException error) {
          String message = String.valueOf(error.getMessage());
          if (!message.matches("(?s)(REFUSED|UNCERTAIN|NOAUTH|NOPERM).*")) {
            throw error;
          }
          return message;
        }
      }
      return "";
    }

    @Override
    public void close() {
      route.close();
    }
  }

  /** Adds by a script, whose own check of the size stands in for a watch. */
  final class Scripted implements LedgerWay {
    private static final String ADD =
        """
        local key, name = KEYS[1], ARGV[2]
        local count, add = unpack(({
          hash = {'hlen', {'hincrby', key, name, 1}},
          set = {'scard', {'sadd', key, name}},
          zset = {'zcard', {'zincrby', key, 1, name}},
        })[ARGV[1]])
        if ARGV[3] ~= '' and redis.call(count, key) ~= tonumber(ARGV[3]) then return 0 end
        redis.call(unpack(add))
        return redis.call(count, key)
        """;

    private final Redis plain;
    private int lastSize;

    Scripted(RedisRoute route) {
      plain = new Redis(route);
    }

    @Override
    public Optional<Map<String, Integer>> read(String key, ValueType type, boolean watch) {
      Optional<Map<String, Integer>> found = plain.read(key, type, false);
      lastSize = found.map(Map::size).orElse(0);
      return found;
    }

    @Override
    public int add(String key, ValueType type, String name, boolean watched) {
      try {
        Connection open = plain.route().connect();
        open.sendCommand(
            Command.EVAL, ADD, "1", key, type.redisName(), name, watched ? "" + lastSize : "");
        List<Object> replies = open.getMany(1);
        if (replies.getFirst() instanceof Long size) {
          return Math.toIntExact(size);
        }
        return Redis.firstError(replies).startsWith("UNCERTAIN") ? UNKNOWN : NOT_APPLIED;
      } catch (JedisConnectionException _) {
        close();
        return UNKNOWN;
      }
    }

    @Override
    public void close() {
      plain.close();
    }
  }

  private static String text(Object bytes) {
    return new String((byte[]) bytes, UTF_8);
  }
}
