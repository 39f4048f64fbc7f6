package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.SignInOptions;
import io.steadytail.client.ClientSettings;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.server.config.Values;
import io.steadytail.transport.Access;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster that a standby follows, and as whom a command talks to it. */
final class SourceOptions {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "Some of the source's nodes.")
  private String seeds = "";

  @Option(
      names = "--from-tls-ca",
      paramLabel = "FILE",
      description = "As --tls-ca, for the source.")
  private @Nullable Path authority;

  @Option(names = "--from-user", paramLabel = "NAME", description = "As --user, for the source.")
  private @Nullable String user;

  @Option(
      names = "--from-password-file",
      paramLabel = "FILE",
      description = "As --password-file, for the source.")
  private @Nullable Path passwordFile;

  List<Endpoint> seeds() {
    return Values.seeds(seeds);
  }

  Access access() {
    try {
      return SignInOptions.of(authority, user, passwordFile).access(Access.PLAIN);
    } catch (CommandFailure incomplete) {
      throw new CommandFailure(String.valueOf(incomplete.getMessage()).replace("--", "--from-"));
    }
  }

  ClientSettings settings() {
    return ClientSettings.of(seeds()).withSecurity(access());
  }
}
