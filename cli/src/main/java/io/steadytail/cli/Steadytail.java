package io.steadytail.cli;

import static java.util.Objects.requireNonNull;

import io.steadytail.core.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.security.Security;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code steadytail} command. */
@Command(
    name = "steadytail",
    description = "A replicated key-value store whose reads stay fast.",
    footer = "%nA checkout also has: bench, sim, faults, build.")
public final class Steadytail {
  /** What Java puts in the place of bytes that it can't decode. */
  private static final int UNDECODED = 0xfffd;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Steadytail() {}

  public static void main(String[] arguments) {
    // A node that restarts may keep its name and get another address, which Java would miss for 30
    // s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    Stream.concat(Stream.of(System.getProperty("user.dir")), Stream.of(arguments))
        .filter(text -> text.indexOf(UNDECODED) >= 0)
        .findFirst()
        .ifPresent(Steadytail::refuseUndecoded);
    System.exit(commandLine().execute(arguments));
  }

  /** Going on would use another file or pattern than the one that was meant. */
  private static void refuseUndecoded(String text) {
    System.err.println(
        "steadytail: can't read '" + text + "': it is not UTF-8, or the locale C.UTF-8 is missing");
    System.exit(1);
  }

  public static CommandLine commandLine() {
    var root = new CommandLine(new Steadytail());
    root.getCommandSpec().version("steadytail " + Release.VERSION);
    ServiceLoader.load(Subcommand.class).forEach(root::addSubcommand);
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false) // A pattern or a name may begin with @.
        .setExecutionExceptionHandler(
            (failure, command, _) -> {
              command.getErr().println("steadytail: " + explain(failure));
              return failure instanceof CommandFailure known ? known.status : 1;
            });
  }

  /** Anything that is not the user's or the machine's doing keeps its stack trace. */
  private static String explain(Exception failure) throws Exception {
    return switch (failure) {
      case UncheckedIOException wrapped -> explain(requireNonNull(wrapped.getCause()));
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case FileAlreadyExistsException taken -> taken.getFile() + " already exists";
      case AccessDeniedException denied -> denied.getFile() + ": permission denied";
      case CommandFailure _, IOException _, IllegalArgumentException _ ->
          String.valueOf(failure.getMessage());
      default -> throw failure;
    };
  }

  /** Ends the process at once. After a broken invariant nothing more may be acknowledged. */
  public static void halt(Throwable cause) {
    System.err.println("steadytail: stopping after an unexpected failure");
    cause.printStackTrace(System.err);
    Runtime.getRuntime().halt(70);
  }
}
