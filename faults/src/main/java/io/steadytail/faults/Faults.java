package io.steadytail.faults;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code steadytail faults}. */
@Command(
    name = "steadytail faults",
    description = "Checks the promises on real processes. Exits with 1 if one is broken.",
    subcommands = {
      RunCommand.class,
      LifecycleCommand.class,
      UpgradeCommand.class,
      RecordCommand.class,
      ApplicationCommand.class,
      CheckCommand.class,
      StandbyCommand.class,
      PurgeCommand.class,
      SyncsCommand.class
    })
public final class Faults {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  private Faults() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Faults())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (e, command, _) -> {
                  command.getErr().println("steadytail faults: " + e);
                  return 1;
                })
            .execute(arguments));
  }
}
