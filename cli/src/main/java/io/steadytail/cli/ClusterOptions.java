package io.steadytail.cli;

import io.steadytail.cli.local.LocalCluster;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.server.config.Values;
import io.steadytail.transport.Access;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which cluster a command talks to, and as whom. */
public final class ClusterOptions {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The folder of a cluster that 'up' started (default: data).")
  private @Nullable Path dir;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT,...",
      description = "Some of the cluster's nodes.")
  private @Nullable String seeds;

  @Mixin private final SignInOptions signIn = new SignInOptions();

  /** The folder of a local cluster, or null if seeds were given instead. */
  public @Nullable Path dir() {
    if (seeds != null && dir != null) {
      throw new CommandFailure("give --dir or --seeds, not both");
    }
    return seeds != null || dir != null ? dir : Path.of(LocalCluster.DEFAULT_DIR);
  }

  /** The control lanes of the seeds, or of all the nodes of a local cluster. */
  public List<Endpoint> seeds() {
    Path folder = dir();
    return folder == null ? Values.seeds(String.valueOf(seeds)) : LocalCluster.at(folder).seeds();
  }

  /**
   * A folder names one cluster, whatever runs on its ports. Seeds name the one that they are in.
   */
  public ClusterId id() {
    Path folder = dir();
    return folder == null ? ClusterId.unknown() : LocalCluster.at(folder).idToReach();
  }

  /** A local cluster that is secured is used as its admin, unless the options say otherwise. */
  public Access access() {
    Path folder = dir();
    return signIn.access(folder == null ? Access.PLAIN : LocalCluster.at(folder).access());
  }

  /** Where the password of {@link #access} is kept, if it has one and that is in a file. */
  public @Nullable Path passwordFile() {
    Path folder = dir();
    return signIn.passwordFile(folder == null ? null : LocalCluster.at(folder).adminPasswordFile());
  }

  /** A client's network on a new loop, {@code network.loop()}, which the caller may close. */
  public NettyNetwork connect(List<Codec> codecs) {
    Access access = access();
    ClusterId id = id();
    var loop = new NettyLoop("command", Steadytail::halt);
    return new NettyNetwork(loop, codecs, id, access).forOperator();
  }
}
