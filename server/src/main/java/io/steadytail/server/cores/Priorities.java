package io.steadytail.server.cores;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lowers the priority of the threads that no request waits for, so that they run in the gaps. */
final class Priorities implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Priorities.class);

  /** A priority can't be raised again, and until its code is compiled a node has few gaps. */
  private static final Duration WARM_UP = Duration.ofSeconds(40);

  /** Pools end their idle threads, and start new ones. */
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** Where other programs may use the cores, a thread must keep its place among theirs. */
  private static final List<Rule> ON_SHARED_CORES = List.of(new Rule("C2 Compiler", 10, 10));

  private static final List<Rule> ON_OWN_CORES =
      List.of(
          new Rule("C2 Compiler", 10, 19),
          new Rule("C1 Compiler", 5, 15),
          // A flood's garbage takes more than a tenth of a core, and the heap grows by what it
          // lacks.
          new Rule("ZWorker", 5, 5),
          new Rule("http-port", 5, 10),
          new Rule("ForkJoinPool", 5, 10),
          new Rule("control", 5, 10));

  /** How much nicer. At 10 a thread keeps a tenth of a saturated core, and at 5 a quarter. */
  private record Rule(String nameStart, int whileCold, int onceWarm) {}

  private final List<Rule> rules;

  Priorities(boolean ownCores) {
    rules = ownCores ? ON_OWN_CORES : ON_SHARED_CORES;
  }

  @Override
  public void run() {
    int own = Threads.ownNiceness();
    long warmRound = WARM_UP.dividedBy(INTERVAL);
    Set<Path> seen = Set.of();
    try {
      for (long round = 0; ; round++) {
        Set<Path> present = new TreeSet<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
          threads.forEach(present::add);
        }
        for (Path thread : present) {
          if (round == warmRound || !seen.contains(thread)) {
            lower(thread, own, round >= warmRound);
          }
        }
        seen = present;
        Thread.sleep(INTERVAL);
      }
    } catch (IOException | InterruptedException cause) {
      LOG.debug("threads keep their priority", cause);
    }
  }

  private void lower(Path thread, int ownNiceness, boolean warm) {
    String name;
    try {
      name = Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      return; // It has just ended.
    }
    int id = Integer.parseInt(thread.getFileName().toString());
    for (Rule rule : rules) {
      if (name.startsWith(rule.nameStart())) {
        Threads.setNiceness(id, ownNiceness + (warm ? rule.onceWarm() : rule.whileCold()));
      }
    }
  }
}
