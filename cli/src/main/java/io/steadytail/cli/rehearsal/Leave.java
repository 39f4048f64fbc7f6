package io.steadytail.cli.rehearsal;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.server.config.NodeConfig;
import io.steadytail.transport.Access;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import io.steadytail.transport.Tls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A member may stay away to rehearse only while it could have been drained: speed is not worth an
 * outage. This keeps asking its cluster, and takes silence for a no.
 */
final class Leave implements AutoCloseable {
  /** A frozen node delays an answer by two seconds. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final CompletableFuture<String> end = new CompletableFuture<>();
  private final NettyLoop loop = new NettyLoop("leave", cause -> end.complete(cause.toString()));
  private final AdminClient admin;
  private final String name;

  /** Waits for the first answer. */
  Leave(NodeConfig config, @Nullable Tls tls) {
    var network =
        new NettyNetwork(loop, AdminClient.codecs(), ClusterId.unknown(), new Access(tls, null));
    admin = new AdminClient(loop, network, config.seeds());
    name = config.name();
    ask().join();
  }

  /** Completes with why the cluster needs the node. */
  CompletableFuture<String> end() {
    return end;
  }

  @Override
  public void close() {
    end.complete("it is back");
    loop.close();
  }

  private CompletableFuture<?> ask() {
    return admin
        .objectionsToStopping(name)
        .orTimeout(PATIENCE.toNanos(), NANOSECONDS)
        .whenComplete(
            (objections, failure) -> {
              if (failure != null) {
                end.complete("its seeds can't say that they do without it");
              } else if (!objections.isEmpty()) {
                end.complete(objections.getFirst());
              } else if (!end.isDone()) {
                loop.execute(() -> loop.schedule(INTERVAL.toNanos(), this::askAgain));
              }
            })
        .exceptionally(_ -> List.of());
  }

  private void askAgain() {
    var _ = ask();
  }
}
