package io.steadytail.cli.migrate;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.cli.data.Clients;
import io.steadytail.cli.data.Loader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;

/** Copies a running Redis's keys, once or until a cutover, or checks the copy. */
@Command(name = "import", description = "Copy keys and their expiry from a running Redis.")
public final class ImportCommand implements Subcommand {
  private static final Duration SURVEY_PATIENCE = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private RedisOptions source = new RedisOptions();
  @Mixin private Allowances allowed = new Allowances();
  @Mixin private Stopped stopped = new Stopped();
  @ArgGroup private Mode mode = new Mode();

  @Option(names = "--match", paramLabel = "GLOB", description = "Only the keys that match.")
  private String pattern = "*";

  @Option(
      names = "--overwrite",
      description =
          "Allow a cluster that already holds keys. --follow deletes those that match, and that"
              + " the source lacks.")
  private boolean overwrite;

  private static final class Mode {
    @Option(names = "--check", description = "Only list the keys that won't fit.")
    boolean check;

    @Option(names = "--follow", description = "Copy, and then follow changes until a cutover.")
    boolean follow;

    @Option(names = "--verify", description = "Only compare both sides, and name what differs.")
    boolean verify;

    @Option(names = "--cutover", description = "End a running --follow, if both sides are equal.")
    boolean cutover;
  }

  @Override
  public Integer call() throws IOException {
    var scope = new Scope(pattern);
    if (allowed.writes && (mode.follow || mode.cutover)) {
      throw new CommandFailure(
          "--allow-writes is for one pass and --verify; a cutover loses no write");
    }
    try {
      if (mode.follow) {
        follow(scope);
      } else if (mode.cutover) {
        try (var client = Clients.background(cluster)) {
          new Cutover(client, new Claim(client, "import", scope, source))
              .request(allowed.omissions, allowed.evictions, stopped.servers());
        }
      } else {
        try (var redis = new RedisDatabase(source.address(), source.config())) {
          Problems.failIfAny(readOnce(redis, scope));
        }
      }
    } catch (RedisFailure failure) {
      throw new CommandFailure(failure.reason());
    }
    return 0;
  }

  private List<String> readOnce(RedisDatabase redis, Scope scope) {
    nameOtherDatabases(redis);
    if (mode.check) {
      LeftOut leftOut = Survey.of(redis, scope, allowed.evictions);
      return allowed.omissions ? List.of() : LeftOut.problems(List.of(leftOut));
    }
    try (var client = Clients.forBulk(cluster).background()) {
      if (mode.verify) {
        return new Differences(redis, new ClusterKeys(client), scope, allowed).find();
      }
      var loader = new Loader(client);
      if (!overwrite) {
        loader.requireEmpty(
            "--overwrite replaces those that the source has too, and repeats an interrupted import");
      }
      return new OnePass(loader, new SparedKeys(client)).copy(redis, scope, allowed);
    }
  }

  private void nameOtherDatabases(RedisDatabase redis) {
    redis
        .links()
        .getFirst()
        .call(server -> server.info("keyspace"))
        .lines()
        .filter(line -> line.startsWith("db") && !line.startsWith("db" + source.database() + ":"))
        .forEach(line -> System.err.println("Not copying another database: " + line));
  }

  private void follow(Scope scope) throws IOException {
    JedisClientConfig config = source.config();
    JedisClientConfig probing = source.probingConfig();
    var primaries = new Primaries(source.address(), probing);
    // A source that can't be followed is refused before anything is written.
    HostAndPort first = primaries.find().getFirst();
    RedisLink.once(first, probing, redis -> new Tracking(first, redis, scope, 0)).close();
    // Nodes pace background work beside any other request, even one for the claim.
    try (var client = Clients.background(cluster)) {
      var claim = new Claim(client, "import", scope, source);
      try (var owner = Clients.forBulk(cluster, client, claim).background()) {
        var keys = new ClusterKeys(owner);
        claim.take(
            () -> {
              requireNoKeys(keys, scope);
              survey(primaries, config, scope);
            });
        var loader = Loader.ofUnusedKeys(owner);
        var setting = new Follower.Setting(config, scope, allowed.evictions, loader, keys);
        new LiveImport(primaries, probing, setting, allowed, claim, new SparedKeys(client))
            .run(new Cutover(client, claim));
      }
    }
  }

  private void requireNoKeys(ClusterKeys keys, Scope scope) {
    for (var scan = keys.scan(); !overwrite && !scan.isDone(); ) {
      if (scan.next().stream().anyMatch(scope)) {
        throw new CommandFailure(
            "the cluster already holds keys, perhaps written since a cutover; --overwrite replaces"
                + " them, and deletes those that the source lacks");
      }
    }
  }

  /** What would stop the cutover is said before the copy begins. */
  private void survey(Primaries primaries, JedisClientConfig config, Scope scope) {
    while (true) {
      try (var redis = new RedisDatabase(primaries.find().getFirst(), config, SURVEY_PATIENCE)) {
        nameOtherDatabases(redis);
        if (Survey.of(redis, scope, allowed.evictions).count() > 0 && !allowed.omissions) {
          System.out.println("They will stop a cutover, unless it has --allow-omissions.");
        }
        Problems.failIfAny(allowed.evictions ? List.of() : redis.servers.evictions());
        return;
      } catch (RedisFailure failure) {
        System.err.println("waiting: " + failure.reasonIfTemporary());
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
