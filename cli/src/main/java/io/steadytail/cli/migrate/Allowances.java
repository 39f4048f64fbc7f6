package io.steadytail.cli.migrate;

import picocli.CommandLine.Option;

/** The ways in which an operator lets a copy fall short of its source. */
final class Allowances {
  @Option(names = "--allow-evictions", description = "Succeed although Redis may evict keys.")
  boolean evictions;

  @Option(
      names = "--allow-writes",
      description = "Let one pass or --verify succeed although the source may be written.")
  boolean writes;

  @Option(names = "--allow-omissions", description = "Succeed although some keys don't fit.")
  boolean omissions;
}
