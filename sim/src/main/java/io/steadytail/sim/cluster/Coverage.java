package io.steadytail.sim.cluster;

import java.util.Map;
import java.util.TreeMap;

/** What runs reached, so that a pass can be told from a run in which nothing happened. */
public final class Coverage {
  private static final class Tally {
    long times;
    long runs;
  }

  private final Map<String, Tally> tallies = new TreeMap<>();

  public void count(String what) {
    count(what, 1);
  }

  public void count(String what, long times) {
    if (times > 0) {
      Tally tally = tallies.computeIfAbsent(what, _ -> new Tally());
      tally.times += times;
      tally.runs = 1;
    }
  }

  public long times(String what) {
    return tallies.getOrDefault(what, new Tally()).times;
  }

  /** Adds other runs to these. */
  public void add(Coverage other) {
    other.tallies.forEach(
        (what, theirs) -> {
          Tally tally = tallies.computeIfAbsent(what, _ -> new Tally());
          tally.times += theirs.times;
          tally.runs += theirs.runs;
        });
  }

  @Override
  public String toString() {
    StringBuilder table =
        new StringBuilder("%-48s %14s %9s%n".formatted("reached", "times", "seeds"));
    tallies.forEach(
        (what, tally) ->
            table.append("%-48s %,14d %,9d%n".formatted(what, tally.times, tally.runs)));
    return table.toString();
  }
}
