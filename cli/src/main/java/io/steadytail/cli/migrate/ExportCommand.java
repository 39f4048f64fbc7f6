package io.steadytail.cli.migrate;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.cli.data.Clients;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import redis.clients.jedis.JedisClientConfig;

/** The way back: keeps a Redis equal to the cluster. */
@Command(name = "export", description = "Keep a Redis equal to the cluster, as a way back to it.")
public final class ExportCommand implements Subcommand {
  /** A primary that is silent for longer has probably been replaced. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Duration PAUSE = Duration.ofSeconds(1);

  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private RedisOptions target = new RedisOptions();
  @Mixin private Stopped stopped = new Stopped();

  @ArgGroup(multiplicity = "1")
  private Mode mode = new Mode();

  @Option(names = "--match", paramLabel = "GLOB", description = "Only the keys that match.")
  private String pattern = "*";

  @Option(
      names = "--overwrite",
      description = "Allow a Redis that holds such keys. They are replaced or deleted.")
  private boolean overwrite;

  @Option(names = "--allow-evictions", description = "Succeed although Redis may evict keys.")
  private boolean allowEvictions;

  private static final class Mode {
    @Option(names = "--follow", description = "Copy, and then follow changes until a cutover.")
    boolean follow;

    @Option(names = "--cutover", description = "End a running --follow, if both sides are equal.")
    boolean cutover;
  }

  @Override
  public Integer call() throws IOException {
    var scope = new Scope(pattern);
    try (var client = Clients.background(cluster)) {
      var claim = new Claim(client, "export", scope, target);
      var cutover = new Cutover(client, claim);
      if (mode.cutover && !mode.follow) {
        cutover.request(false, allowEvictions, stopped.servers());
      } else {
        var keys = new ClusterKeys(client);
        var feed = ClientSettings.of(cluster.seeds()).withSecurity(cluster.access());
        String clusterId = String.valueOf(Clients.mapOf(client).clusterId());
        var written = new WrittenServers(client, clusterId);
        written.requireNoneOfAnotherCluster();
        var fence = new RedisFence(claim, written, clusterId, target.probingConfig());
        var spared = new SparedKeys(client);
        follow(
            new LiveExport.Setting(feed, keys, scope, claim, fence, spared, allowEvictions),
            cutover);
      }
    } catch (RedisFailure | SteadytailException failure) {
      throw new CommandFailure(String.valueOf(failure.getMessage()));
    }
    return 0;
  }

  private void follow(LiveExport.Setting setting, Cutover cutover) throws IOException {
    JedisClientConfig config = target.config();
    var primaries = new Primaries(target.address(), target.probingConfig());
    setting.spared().load();
    setting.claim().take(() -> checkStart(primaries, config, setting.scope()));
    while (true) {
      try (var redis =
          new RedisDatabase(
              primaries.find().getFirst(), config, PATIENCE, setting.fence()::admit)) {
        new LiveExport(setting, primaries, redis).run(cutover);
        return;
      } catch (RedisFailure failure) {
        System.err.println(
            "waiting: " + failure.reasonIfTemporary() + "; all will be copied again");
        setting.claim().check();
        var _ = cutover.serveFor(PAUSE, _ -> List.of(failure.reason()));
      }
    }
  }

  private void checkStart(Primaries primaries, JedisClientConfig config, Scope scope) {
    try (var redis = new RedisDatabase(primaries.find().getFirst(), config)) {
      redis.forEachPrimary(
          link -> {
            for (var scan = new RedisScan(link, scope); !overwrite && !scan.isDone(); ) {
              if (!scan.next().isEmpty()) {
                throw new CommandFailure(
                    "Redis already holds keys; --overwrite replaces them, and deletes those that"
                        + " the cluster lacks");
              }
            }
          });
      Problems.failIfAny(allowEvictions ? List.of() : redis.servers.evictions());
    }
  }
}
