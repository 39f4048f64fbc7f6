package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.core.ValueType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.exceptions.JedisException;

/** Copies a running Redis's keys, as ordinary background writes. */
@Command(name = "import", description = "Copy keys and their expiry from a running Redis.")
public final class ImportCommand implements Subcommand {
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private RedisOptions source = new RedisOptions();

  @Option(names = "--match", paramLabel = "GLOB", description = "Copy only the keys that match.")
  private String pattern = "*";

  @Option(names = "--overwrite", description = "Allow a cluster that already holds keys.")
  private boolean overwrite;

  @Option(names = "--allow-evictions", description = "Succeed although the source evicts keys.")
  private boolean allowEvictions;

  @Option(names = "--allow-writes", description = "Succeed although the source is being written.")
  private boolean allowWrites;

  private HostAndPort reading = new HostAndPort("", 0);

  @Override
  public Integer call() throws IOException {
    JedisClientConfig config = source.config();
    reading = source.address();
    try {
      RedisServers servers = servers(config);
      try (var client = Clients.background(cluster)) {
        var loader = new Loader(client);
        if (!overwrite) {
          loader.requireEmpty(
              "--overwrite replaces those that the source has too, and repeats an interrupted import");
        }
        copy(servers, config, loader);
      }
    } catch (JedisException failure) {
      String cause = failure.getCause() == null ? "" : " (" + failure.getCause().getMessage() + ")";
      throw new CommandFailure(
          "can't read Redis at " + reading + ": " + failure.getMessage() + cause);
    }
    return 0;
  }

  /** A server of a Redis Cluster lists only its own keys, so each primary is read. */
  private RedisServers servers(JedisClientConfig config) {
    try (var redis = new Jedis(reading, config)) {
      redis
          .info("keyspace")
          .lines()
          .filter(line -> line.startsWith("db") && !line.startsWith("db" + source.database() + ":"))
          .forEach(line -> System.err.println("Not copying another database: " + line));
      return new RedisServers(redis, reading);
    }
  }

  private void copy(RedisServers servers, JedisClientConfig config, Loader loader) {
    var copier = new Copier(loader);
    visit(servers, config, _ -> {});
    visit(
        servers,
        config,
        redis -> {
          copier.expect(redis.dbSize(), servers.addresses().size());
          new RedisSource(redis, copier, allowEvictions).readAll(pattern);
        });
    // A primary that has been replaced may be the last to hear of it.
    visit(servers, config, _ -> {});
    loader.finish();
    System.out.println("Imported " + copier.progress.summary());
    List<String> faults = new ArrayList<>();
    copier.omissions.forEach(
        (why, keys) -> {
          if (why == Omission.OTHER_TYPE) {
            System.out.println("Left out " + keys.describe(why.description));
          } else {
            faults.add(keys.describe(why.description));
          }
        });
    if (!faults.isEmpty()) {
      throw new CommandFailure("left out " + String.join("; and ", faults));
    } else if (servers.evicted() > 0 && !allowEvictions) {
      throw new CommandFailure(
          ("the source evicted %,d keys, perhaps during the import, so the copy may lack some."
                  + " For an exact one, raise its maxmemory, run CONFIG RESETSTAT on it and repeat"
                  + " with --overwrite. For a cache, give --allow-evictions")
              .formatted(servers.evicted()));
    } else if (servers.wereWritten() && !allowWrites) {
      throw new CommandFailure(
          "the source's counters suggest that it was written during the import, so the copy may lack"
              + " changes. For an exact one, stop its writers, and import into an empty cluster."
              + " To accept this, give --allow-writes");
    }
  }

  private void visit(RedisServers servers, JedisClientConfig config, Consumer<Jedis> work) {
    for (HostAndPort server : servers.addresses()) {
      reading = server;
      try (var redis = new Jedis(server, config)) {
        work.accept(redis);
        servers.check(redis, server);
      }
    }
  }

  private static final class Copier implements RedisSource.Sink {
    final Progress progress = new Progress();
    final Map<Omission, LeftOut> omissions = new EnumMap<>(Omission.class);
    private final Loader loader;
    private long expected;

    Copier(Loader loader) {
      this.loader = loader;
    }

    /** Progress takes all servers to be as large as the first. */
    void expect(long keys, int servers) {
      expected = expected == 0 ? keys * servers : expected;
    }

    @Override
    public void value(byte[] key, ValueType type, byte[] value, RedisSource.Life life) {
      loader.put(key, type, value, life::now);
      progress.add(key, value);
      long omitted = omissions.values().stream().mapToLong(each -> each.count).sum();
      progress.show(Math.min(0.99, (progress.keys() + omitted) / (expected + 1.0)));
    }

    @Override
    public void leftOut(byte[] key, Omission why) {
      omissions.computeIfAbsent(why, _ -> new LeftOut()).add(key);
    }
  }

  private static final class LeftOut {
    private static final int SHOWN_BYTES = 80;

    long count;
    private String first = "";

    void add(byte[] key) {
      if (count++ == 0) {
        first =
            new String(key, 0, Math.min(key.length, SHOWN_BYTES), UTF_8).replaceAll("\\p{C}", "?");
      }
    }

    String describe(String why) {
      return "%,d keys %s, such as '%s'".formatted(count, why, first);
    }
  }
}
