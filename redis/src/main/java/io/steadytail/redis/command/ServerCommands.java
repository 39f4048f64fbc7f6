package io.steadytail.redis.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.steadytail.core.Limits;
import io.steadytail.protocol.collection.Glob;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.SlowLog;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What clients and tools ask about the server. */
final class ServerCommands {
  /** Clients pick features by this number. It is the release whose replies ours are tested on. */
  static final String REDIS_VERSION = "7.0.15";

  /** The Redis settings that tools read, with the values that describe this store. */
  private static final List<Map.Entry<String, String>> SETTINGS =
      List.of(
          Map.entry("appendfsync", "always"),
          Map.entry("appendonly", "yes"),
          Map.entry("cluster-enabled", "yes"),
          Map.entry("databases", "1"),
          Map.entry("maxmemory", "0"),
          Map.entry("maxmemory-policy", "noeviction"),
          Map.entry("notify-keyspace-events", ""),
          Map.entry("proto-max-bulk-len", Integer.toString(Limits.MAX_VALUE_BYTES)),
          Map.entry("save", ""),
          Map.entry("slowlog-log-slower-than", Long.toString(SlowLog.SLOW_NANOS / 1000)),
          Map.entry("slowlog-max-len", Integer.toString(SlowLog.LENGTH)),
          Map.entry("timeout", "0"));

  /** The subcommands of {@code CLUSTER} by which clients route their keys. */
  private ServerCommands() {}

  static void register(Registry table) {
    table.addTelling("info", -1, Info::plan);
    table.telling("time", 1, (session, _) -> time(session));
    table.local("slowlog", -2, ServerCommands::slowLog);
    table.telling("config", -2, (_, words) -> config(words));
    table.addTelling("cluster", -2, ServerCommands::cluster);
  }

  private static Resp time(Session session) {
    long millis = session.host.loop().wallMillis();
    return Resp.array(
        Resp.of(Long.toString(millis / 1000)), Resp.of(Long.toString(millis % 1000 * 1000)));
  }

  private static Resp slowLog(Session session, Arguments words) {
    SlowLog log = session.host.part().whole().slowLog();
    return switch (words.keyword(1)) {
      case "get" -> {
        words.expectCount(2, 3);
        long count = words.count() == 2 ? 10 : words.integer(2);
        if (count < -1) {
          throw new Rejected("ERR count should be greater than or equal to -1");
        }
        yield log.latest(count == -1 ? SlowLog.LENGTH : count);
      }
      case "len" -> {
        words.expectCount(2, 2);
        yield Resp.of(log.length());
      }
      case "reset" -> {
        words.expectCount(2, 2);
        session.require(Rights.WRITE, "slowlog|reset");
        log.reset();
        yield Resp.OK;
      }
      default -> throw words.unknownSubcommand();
    };
  }

  private static Resp config(Arguments words) {
    if (!words.keyword(1).equals("get")) {
      throw new Rejected("ERR only CONFIG GET is supported; settings live in the config file");
    }
    words.expectCount(3, 100);
    List<Glob> patterns =
        IntStream.range(2, words.count())
            .mapToObj(i -> new Glob(words.keyword(i).getBytes(US_ASCII)))
            .toList();
    Predicate<byte[]> wanted = name -> patterns.stream().anyMatch(glob -> glob.test(name));
    List<Resp> pairs = new ArrayList<>();
    for (var setting : SETTINGS) {
      if (wanted.test(setting.getKey().getBytes(US_ASCII))) {
        pairs.add(Resp.of(setting.getKey()));
        pairs.add(Resp.of(setting.getValue()));
      }
    }
    return new Resp.Pairs(pairs);
  }

  private static Call cluster(Session session, Arguments words) {
    if (words.keyword(1).equals("slots")) {
      return session.slots();
    } else if (!words.keyword(1).equals("info")) {
      return Call.answered(describeCluster(session, words));
    }
    Topology topology = session.topology();
    return Call.deferred(
        reply -> session.host.health().ask(failed -> reply.accept(topology.info(failed))));
  }

  private static Resp describeCluster(Session session, Arguments words) {
    return switch (words.keyword(1)) {
      case "nodes" -> session.topology().nodes();
      case "shards" -> session.topology().shards();
      case "myid" -> session.topology().myId();
      case "keyslot" -> {
        words.expectCount(3, 3);
        yield Resp.of(Slots.of(words.bytes(2)));
      }
      default -> throw words.unknownSubcommand();
    };
  }
}
