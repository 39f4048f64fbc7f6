package io.steadytail.bench.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The kernel's running totals. Those of a process or thread that has just ended are left out. */
public final class Proc {
  private static final double TICKS_PER_SECOND = 100;

  /** How long a thread has run, and how often it was put on a core. */
  public record Run(long nanos, long switches) {}

  /** What a network namespace has sent. */
  record Sent(long tcp, long udp) {}

  private Proc() {}

  /** What follows the label on a line of one of the kernel's "label: value" files. */
  public static String field(Path file, String label) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(label + ":"))
        .map(line -> line.substring(label.length() + 1).strip())
        .findFirst()
        .orElseThrow(() -> new IOException(file + " has no " + label));
  }

  /** By the id of each thread. */
  public static Map<String, Run> runs(List<ProcessHandle> processes) {
    Map<String, Run> runs = new HashMap<>();
    for (ProcessHandle process : processes) {
      for (Path thread : threads(process)) {
        try {
          String[] words = Files.readString(thread.resolve("schedstat")).strip().split(" ", -1);
          runs.put(
              thread.getFileName().toString(),
              new Run(Long.parseLong(words[0]), Long.parseLong(words[2])));
        } catch (IOException _) {
          // It has ended.
        }
      }
    }
    return runs;
  }

  /** Those of this JVM's threads that compile. */
  public static Map<String, Run> compilers(Map<String, Run> own) {
    Map<String, Run> runs = new HashMap<>();
    for (var thread : own.entrySet()) {
      try {
        if (Files.readString(Path.of("/proc/self/task", thread.getKey(), "comm"))
            .contains("Compiler")) {
          runs.put(thread.getKey(), thread.getValue());
        }
      } catch (IOException _) {
        // It has ended.
      }
    }
    return runs;
  }

  /** What the threads that are there now have done since then. */
  public static Run since(Map<String, Run> then, Map<String, Run> now) {
    long nanos = 0;
    long switches = 0;
    for (var thread : now.entrySet()) {
      Run before = then.getOrDefault(thread.getKey(), new Run(0, 0));
      nanos += thread.getValue().nanos() - before.nanos();
      switches += thread.getValue().switches() - before.switches();
    }
    return new Run(nanos, switches);
  }

  /** By the name of each namespace that one of the processes is in. */
  static Map<String, Sent> sent(List<ProcessHandle> processes) {
    Map<String, Sent> sent = new HashMap<>();
    for (ProcessHandle process : processes) {
      try {
        String namespace = Files.readSymbolicLink(folder(process).resolve("ns/net")).toString();
        if (!sent.containsKey(namespace)) {
          List<String> snmp = Files.readAllLines(folder(process).resolve("net/snmp"));
          sent.put(
              namespace,
              new Sent(field(snmp, "Tcp:", "OutSegs"), field(snmp, "Udp:", "OutDatagrams")));
        }
      } catch (IOException _) {
        // It has ended.
      }
    }
    return sent;
  }

  static double stolenSeconds() {
    try {
      String allCores = Files.readAllLines(Path.of("/proc/stat")).getFirst();
      return Long.parseLong(allCores.split(" +", -1)[8]) / TICKS_PER_SECOND;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each protocol has a line of names, and then a line of figures. */
  private static long field(List<String> snmp, String protocol, String name) {
    List<List<String>> lines =
        snmp.stream()
            .filter(line -> line.startsWith(protocol))
            .map(line -> List.of(line.split(" ", -1)))
            .toList();
    return Long.parseLong(lines.get(1).get(lines.get(0).indexOf(name)));
  }

  private static List<Path> threads(ProcessHandle process) {
    try (Stream<Path> threads = Files.list(folder(process).resolve("task"))) {
      return threads.toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  private static Path folder(ProcessHandle process) {
    return Path.of("/proc", Long.toString(process.pid()));
  }
}
