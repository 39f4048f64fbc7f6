package io.steadytail.faults.check;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The check of one collection to which each write adds a name of its own, and is told the size that
 * it left. The writes then stand in one order, and every answer narrows the places that some may
 * have. A write that is left with no place was lost, or applied late, twice or although refused.
 */
public final class Ledger {
  private static final int NOWHERE = Integer.MAX_VALUE;

  private final Consumer<String> broken;
  private final Map<String, Entry> writes = new HashMap<>();
  private final BitSet taken = new BitSet();
  private int knownSize;

  /** It stands between these places, which count from one, if it has applied at all. */
  private static final class Entry {
    int first;
    int last = NOWHERE;
    int onlyAt;
    boolean reported;
  }

  public Ledger(Consumer<String> broken) {
    this.broken = broken;
  }

  /** What every operation that starts now must find at least. */
  public synchronized int knownSize() {
    return knownSize;
  }

  public synchronized int attempts() {
    return writes.size();
  }

  /**
   * Returns a new write's name.
   *
   * @param watchedSize the size at which it watched the key, or -1 if it has no such condition
   */
  public synchronized String begin(int watchedSize) {
    var write = new Entry();
    write.first = knownSize + 1;
    write.onlyAt = watchedSize + 1;
    String name = "w" + writes.size();
    writes.put(name, write);
    return name;
  }

  public synchronized void applied(String name, int size) {
    if (taken.get(size)) {
      broken.accept(name + " and another write both left size " + size);
    }
    taken.set(size);
    knownSize = Math.max(knownSize, size);
    narrow(name, size, size);
  }

  public synchronized void notApplied(String name) {
    narrow(name, NOWHERE, NOWHERE);
  }

  /**
   * Takes a whole read.
   *
   * @param leastSize the {@link #knownSize} as it began
   * @param times how often each name that it found was added
   */
  public synchronized void read(int leastSize, Map<String, Integer> times) {
    int size = times.size();
    if (size < leastSize) {
      broken.accept("a read found " + size + " names after " + leastSize + " were known");
    }
    times.forEach(
        (name, count) -> {
          if (count != 1 || !writes.containsKey(name)) {
            broken.accept("a read found " + name + " added " + count + " times");
          }
        });
    knownSize = Math.max(knownSize, size);
    for (String name : writes.keySet()) {
      boolean found = times.containsKey(name);
      narrow(name, found ? 0 : size + 1, found ? size : NOWHERE);
    }
  }

  private void narrow(String name, int first, int last) {
    Entry write = Objects.requireNonNull(writes.get(name));
    write.first = Math.max(write.first, first);
    write.last = Math.min(write.last, last);
    boolean passedItsWatch =
        write.onlyAt > 0 && write.last != NOWHERE && write.first > write.onlyAt;
    if ((write.first > write.last || passedItsWatch) && !write.reported) {
      write.reported = true;
      broken.accept(
          name
              + (write.first == NOWHERE
                  ? " applied although it was refused or aborted"
                  : passedItsWatch
                      ? " applied although its key had changed since it was watched"
                      : " is among the first "
                          + write.last
                          + " writes, but not among the first "
                          + (write.first - 1)));
    }
  }
}
