package io.steadytail.cli.migrate;

import io.steadytail.cli.CommandFailure;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The Redis servers that a cutover need not hear from, by the operator's word. */
final class Stopped {
  @Option(
      names = "--stopped",
      paramLabel = "HOST:PORT",
      description = "With --cutover: a Redis server whose process you know has ended.")
  private List<String> servers = new ArrayList<>();

  List<String> servers() {
    for (String server : servers) {
      if (!server.matches(".+:[0-9]{1,5}")) {
        throw new CommandFailure("--stopped takes HOST:PORT, not " + server);
      }
    }
    return servers;
  }
}
