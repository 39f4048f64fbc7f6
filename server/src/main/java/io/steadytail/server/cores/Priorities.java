package io.steadytail.server.cores;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Lowers the priority of the threads that no request waits for, so that they run in the gaps.
 *
 * <p>Each keeps a share of a saturated core: 25% at niceness 5, 10% at 10, 5% at 13 and 2% at 17. A
 * busy loop works off a backlog only with what they all leave it. See journal/hot-loops.md.
 */
final class Priorities {
  /**
   * A loop that calls a method spins while a compiler is replacing it. If the compiler has just
   * lost the core, that lasts until its next turn: 28 ms at this niceness, and 70 or more at 19.
   */
  private static final int COMPILERS = 15;

  private static final String OPTIMISER = "C2 Compiler";

  /** Where other programs may use the cores, a thread must keep its place among theirs. */
  private static final List<Rule> ON_SHARED_CORES = List.of(new Rule(OPTIMISER, 10, 10));

  private static final List<Rule> ON_OWN_CORES =
      List.of(
          new Rule(OPTIMISER, 10, COMPILERS),
          new Rule("C1 Compiler", 5, COMPILERS),
          // With less, a flood would outrun the marking of old objects, and grow the heap.
          new Rule("G1 Conc", 10, 10),
          new Rule("http-port", 5, 13),
          new Rule("ForkJoinPool", 5, 13),
          new Rule("control", 5, 13));

  /** How much nicer. A priority can't be raised again, and a cold node has few gaps. */
  private record Rule(String nameStart, int whileCold, int onceWarm) {}

  /** How far a process has come. */
  enum Stage {
    /** No client has waited for it yet, so the compilers keep their priority. */
    UNASKED,
    COLD,
    WARM
  }

  private final List<Rule> rules;
  private final int ownNiceness = Threads.ownNiceness();
  private Map<Path, String> names = Map.of();
  private Stage lastStage = Stage.UNASKED;

  Priorities(boolean ownCores) {
    rules = ownCores ? ON_OWN_CORES : ON_SHARED_CORES;
  }

  /** Call it now and then, since pools end their idle threads and start new ones. */
  void lower(Stage stage) throws IOException {
    Map<Path, String> present = new TreeMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        String name = names.get(thread);
        if (name == null || stage != lastStage) {
          name = read(thread, "comm");
          lower(Integer.parseInt(thread.getFileName().toString()), name, stage);
        }
        present.put(thread, name);
      }
    }
    names = present;
    lastStage = stage;
  }

  private void lower(int thread, String name, Stage stage) {
    for (Rule rule : rules) {
      if (name.startsWith(rule.nameStart())
          && !(stage == Stage.UNASKED && name.contains("Compiler"))) {
        Threads.setNiceness(
            thread, ownNiceness + (stage == Stage.WARM ? rule.onceWarm() : rule.whileCold()));
      }
    }
  }

  private static String read(Path thread, String file) {
    try {
      return Files.readString(thread.resolve(file));
    } catch (IOException _) {
      return ""; // It has just ended.
    }
  }
}
