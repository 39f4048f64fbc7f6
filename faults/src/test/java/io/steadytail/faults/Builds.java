package io.steadytail.faults;

import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The built checkouts that tests of compatibility compare. */
final class Builds {
  private Builds() {}

  static Path previousRelease() throws IOException, InterruptedException {
    String printed = Shell.call(Shell.HOME.resolve("compat/build-previous-release").toString());
    return Path.of(printed.lines().toList().getLast());
  }

  static List<Path> jarsOf(Path build) throws IOException {
    try (var lib = Files.list(build.resolve("cli/target/lib"))) {
      return lib.filter(file -> file.toString().endsWith(".jar")).toList();
    }
  }
}
