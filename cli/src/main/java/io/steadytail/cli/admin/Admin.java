package io.steadytail.cli.admin;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.transport.NettyNetwork;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** A command's blocking way to the cluster. */
final class Admin {
  private static final long POLL_MILLIS = 1000;

  private final NettyNetwork network;
  private final AdminClient client;

  Admin(ClusterOptions options) {
    network = options.connect(AdminClient.codecs());
    client = new AdminClient(network.loop(), network, options.seeds());
  }

  NettyNetwork network() {
    return network;
  }

  <T> T call(Function<AdminClient, CompletableFuture<T>> call) {
    try {
      return call.apply(client).join();
    } catch (CompletionException failure) {
      String refusal = network.lastRefusal();
      throw new CommandFailure(refusal == null ? AdminClient.reason(failure) : refusal);
    }
  }

  static void pause() throws InterruptedException {
    Thread.sleep(POLL_MILLIS);
  }
}
