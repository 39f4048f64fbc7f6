package io.steadytail.cli.data;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.Daemon;
import io.steadytail.cli.ListenOptions;
import io.steadytail.cli.Steadytail;
import io.steadytail.cli.Subcommand;
import io.steadytail.cli.rehearsal.Rehearsal;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Lane;
import io.steadytail.client.SteadytailClient;
import io.steadytail.core.Loop;
import io.steadytail.core.Preload;
import io.steadytail.redis.script.Workers;
import io.steadytail.server.cores.Cores;
import io.steadytail.server.observe.GatewayObserver;
import io.steadytail.server.process.Gateway;
import io.steadytail.server.process.MemoryPlan;
import io.steadytail.transport.Listener;
import io.steadytail.transport.Sockets;
import io.steadytail.transport.Tls;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A sidecar: the Redis protocol in front of the Java client's loops. It keeps no state. */
@Command(
    name = "gateway",
    description = "Serve the Redis protocol beside an application, and coordinate for it.")
public final class GatewayCommand implements Subcommand {
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private ListenOptions listen = new ListenOptions();

  @Option(names = "--port", required = true, description = "The port to serve.")
  private int port;

  @Option(
      names = "--threads",
      description = "Event loops (default: a quarter of the cores, 1 to 4).")
  private int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The zone that it runs in. Reads take their values from the nodes there.")
  private String zone = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Daemon.guardOutput();
    Sockets.requireEpollOnLinux();
    Cores.startGently(threads);
    Preload.forGateway();
    var access = cluster.access();
    var httpAddress = listen.httpAddress();
    var security = listen.security(access.credentials(), cluster.passwordFile());
    listen.requireFreePorts(security, port);
    var authenticator = security.authenticator();
    var workers = Workers.start(MemoryPlan.slackBytes(MemoryPlan.totalBytes()));
    var coordinator = CoordinatorSettings.defaults().withZone(zone).withInterpreter(workers);
    try (var client = Clients.connect(cluster, access, threads, coordinator)) {
      // Its connections live on the lanes, so it can't outlast them.
      client.onRestart(Steadytail::halt);
      boolean isWarm = Rehearsal.ofGateway(threads, access.tls() != null, security.tls() != null);
      var gateway = new Gateway(client, authenticator, workers);
      Cores.deal(client.lanes().stream().<Loop>map(Lane::loop).toList())
          .favourLoops(() -> true, isWarm);
      Listener listener = listen.open(security, port, gateway.doors(), Steadytail::halt);
      Daemon.onExit(() -> stop(listener, gateway, client));
      if (httpAddress.isPresent()) {
        var observer =
            new GatewayObserver(
                httpAddress.get(), client, listener, gateway.redis(), security, access.tls());
        System.out.println("Serving metrics and health on HTTP port " + observer.port());
      }
      System.out.println("Serving the Redis protocol on " + listen.host() + ":" + listener.port());
      Tls dialling = access.tls();
      while (true) {
        // Not only before it dials, so that its log and its metrics show new files at once.
        Thread.sleep(1000);
        if (dialling != null) {
          dialling.refresh();
          var _ = access.credentials();
        }
      }
    }
  }

  private static void stop(Listener listener, Gateway gateway, SteadytailClient client) {
    listener.close();
    gateway.finishCommands();
    client.close(); // It may have releases to send.
  }
}
