package io.steadytail.bench.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs a tool to its end. */
final class Shell {
  private Shell() {}

  /** For commands whose words hold no spaces. */
  static String run(String command) throws IOException, InterruptedException {
    return run(List.of(command.split(" ", -1)));
  }

  static String run(List<String> command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output.strip());
    }
    return output;
  }

  /** What follows the label on a line of one of the kernel's "label: value" files. */
  static String field(Path file, String label) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(label + ":"))
        .map(line -> line.substring(label.length() + 1).strip())
        .findFirst()
        .orElseThrow(() -> new IOException(file + " has no " + label));
  }
}
