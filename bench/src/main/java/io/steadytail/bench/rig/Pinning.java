package io.steadytail.bench.rig;

import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Places the generator's threads, since their waits for a core would count as the store's latency.
 * Each thread that carries clients gets a core. Those that keep time share the other cores but the
 * last, which is for the collector, the compilers and all else.
 */
final class Pinning {
  private static final Pattern CARRIER = Pattern.compile("(?:crowd|redis)-(\\d+).*");
  private static final Pattern TIMED = Pattern.compile("arrivals|noise-probe|VM Thread");

  /** On a small rig the timed threads share the last core. An operator's tools always do. */
  private static final int NICENESS = 10;

  private Pinning() {}

  /** Does nothing unless there are such carriers, and more cores than they need. */
  static void apply(List<Integer> cores) throws IOException {
    Map<String, String> threads = otherThreads();
    int carriers = threads.values().stream().mapToInt(Pinning::carrierNumber).max().orElse(-1) + 1;
    if (carriers == 0 || carriers >= cores.size()) {
      return;
    }
    List<Integer> timed = cores.subList(carriers, Math.max(carriers + 1, cores.size() - 1));
    threads.forEach(
        (id, name) -> {
          int carrier = carrierNumber(name);
          if (carrier >= 0) {
            set(id, "taskset", "-pc", cores.get(carrier));
          } else if (TIMED.matcher(name).matches()) {
            set(id, "taskset", "-pc", Cores.format(timed));
          } else {
            set(id, "taskset", "-pc", cores.getLast());
            set(id, "renice", "--priority", NICENESS);
          }
        });
  }

  /** This fails only for a thread that has just ended, or is nicer already. */
  private static void set(String thread, String tool, String option, Object value) {
    var _ = Shell.run(tool, option, value, thread);
  }

  private static int carrierNumber(String name) {
    Matcher carrier = CARRIER.matcher(name);
    return carrier.matches() ? Integer.parseInt(carrier.group(1)) : -1;
  }

  /**
   * Names by id. The caller stays free, since the clients that it opens later inherit its cores.
   */
  private static Map<String, String> otherThreads() throws IOException {
    Map<String, String> names = new HashMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          names.put("" + thread.getFileName(), Files.readString(thread.resolve("comm")).strip());
        } catch (IOException _) {
          // It has just ended.
        }
      }
    }
    names.remove("" + Path.of("/proc/thread-self").toRealPath().getFileName());
    return names;
  }
}
