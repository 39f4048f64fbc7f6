package io.steadytail.cli;

import io.steadytail.cli.local.LocalCluster;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.server.config.Values;
import io.steadytail.server.security.SecretFiles;
import io.steadytail.transport.Access;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cluster a command talks to, and as whom. A password is never an argument. */
public final class ClusterOptions {
  public static final String PASSWORD_VARIABLE = "STEADYTAIL_PASSWORD";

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

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "Use TLS, and trust this authority's certificate.")
  private @Nullable Path authority;

  @Option(names = "--user", paramLabel = "NAME", description = "The user to sign in as.")
  private @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Holds the user's password (default: $" + PASSWORD_VARIABLE + ").")
  private @Nullable Path passwordFile;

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

  /** A local cluster that is secured is used as its admin, unless the options say otherwise. */
  public Access access() {
    Path folder = dir();
    Access local = folder == null ? Access.PLAIN : LocalCluster.at(folder).access();
    var access =
        new Access(
            authority == null ? local.tls() : Tls.trusting(authority),
            user == null ? local.credentials() : new Credentials(user, password()));
    if (access.tls() == null && access.credentials() != null) {
      throw new CommandFailure("--user needs --tls-ca, so that the password is not sent in clear");
    }
    return access;
  }

  /** A client's network on a new loop, {@code network.loop()}, which the caller may close. */
  public NettyNetwork connect(List<Codec> codecs) {
    Access access = access();
    var loop = new NettyLoop("command", Steadytail::halt);
    return new NettyNetwork(loop, codecs, ClusterId.learned(), access);
  }

  private String password() {
    try {
      String password =
          passwordFile == null
              ? System.getenv(PASSWORD_VARIABLE)
              : SecretFiles.readPassword(passwordFile);
      if (password == null) {
        throw new CommandFailure("--user needs --password-file or $" + PASSWORD_VARIABLE);
      }
      return password;
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }
}
