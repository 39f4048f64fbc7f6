package io.steadytail.cli.data;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.server.config.Values;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Under which name a command follows the change feed. */
final class ConsumerOptions {
  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Have the nodes keep deletes until this consumer has seen them.")
  private @Nullable String name;

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      description = "For how long at most they do (default: 48h).")
  private @Nullable String keep;

  boolean isNamed() {
    return name != null;
  }

  FeedOptions options() {
    if (name == null && keep != null) {
      throw new CommandFailure("--keep needs --name");
    }
    return name == null
        ? FeedOptions.all()
        : FeedOptions.all().named(name, Values.duration(keep == null ? "48h" : keep));
  }

  static ClientSettings settingsOf(ClusterOptions cluster) {
    return ClientSettings.of(cluster.seeds()).withSecurity(cluster.access());
  }
}
