package io.steadytail.faults.local;

import io.steadytail.testkit.process.Shell;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Command lines that start the product. */
public final class Launcher {
  private Launcher() {}

  /** A command line of the product's launcher. */
  public static List<String> steadytail(String... arguments) {
    return steadytail(Shell.HOME, List.of(arguments));
  }

  static List<String> steadytail(Path build, List<String> arguments) {
    String launcher = build.resolve("bin", "steadytail").toString();
    return Stream.concat(Stream.of(launcher), arguments.stream()).toList();
  }

  /** Wraps a command of the launcher, and keeps the options that this process was given. */
  static List<String> withJavaOption(String option, List<String> command) {
    String options = System.getenv().getOrDefault("STEADYTAIL_JAVA_OPTS", "") + " " + option;
    return Stream.concat(Stream.of("env", "STEADYTAIL_JAVA_OPTS=" + options), command.stream())
        .toList();
  }

  /** Wraps a command so that its mounts are its own, and its network has nothing but loopback. */
  public static List<String> inNamespaces(List<String> command) {
    return Stream.concat(
            Stream.of(
                "unshare",
                "--net",
                "--mount",
                "sh",
                "-c",
                "ip link set lo up && exec \"$@\"",
                "sh"),
            command.stream())
        .toList();
  }
}
