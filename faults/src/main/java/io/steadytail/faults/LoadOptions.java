package io.steadytail.faults;

import picocli.CommandLine.Option;

/** The recorded clients' settings. */
final class LoadOptions {
  @Option(names = "--rate", description = "The most requests a second (default: ${DEFAULT-VALUE}).")
  int rate = 3_000;

  @Option(
      names = "--seed",
      description = "Chooses requests and faults (default: ${DEFAULT-VALUE}).")
  long seed = 1;
}
