package io.steadytail.cli.secure;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.linux.FolderLock;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes a cluster's certificates. */
@Command(
    name = "certs",
    description = "Make certificates for nodes and gateways.",
    footer = "%nThe first run in a folder also makes the authority. Later runs add or renew.")
public final class CertsCommand implements Subcommand {
  @Option(names = "--out", paramLabel = "DIR", description = "The folder (default: certs).")
  private Path out = Path.of("certs");

  @Option(names = "--gateway", paramLabel = "NAME[=HOST,...]", description = "A gateway.")
  private List<String> gateways = new ArrayList<>();

  @Parameters(
      paramLabel = "NAME[=HOST,...]",
      description = "A node, and the hosts at which it is reached (default: its name).")
  private List<String> nodes = new ArrayList<>();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    if (nodes.isEmpty() && gateways.isEmpty()) {
      throw new CommandFailure("name the nodes, as in: certs a=10.0.0.1 b=10.0.0.2 c=10.0.0.3");
    }
    var names = new HashSet<String>();
    for (String holder : Stream.concat(nodes.stream(), gateways.stream()).toList()) {
      if (!names.add(holder.split("=", 2)[0])) {
        throw new CommandFailure(holder + ": that name is given twice; write NAME=HOST,HOST");
      }
    }
    try (var _ = FolderLock.take(out)) {
      var authority = Authority.in(out);
      for (String node : nodes) {
        issue(authority, node, true);
      }
      for (String gateway : gateways) {
        issue(authority, gateway, false);
      }
    }
    System.out.println("Everyone needs " + out.resolve("ca.pem") + ". Keep ca.key off the nodes.");
    return 0;
  }

  private void issue(Authority authority, String holder, boolean node)
      throws IOException, GeneralSecurityException {
    String[] parts = holder.split("=", 2);
    try {
      authority.issue(parts[0], List.of(parts[parts.length - 1].split(",", -1)), node);
    } catch (IllegalArgumentException wrong) {
      throw new CommandFailure(holder + ": " + wrong.getMessage());
    }
    System.out.println("Wrote " + out.resolve(parts[0] + ".pem") + " and " + parts[0] + ".key");
  }
}
