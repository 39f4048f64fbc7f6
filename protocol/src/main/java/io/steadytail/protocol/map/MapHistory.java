package io.steadytail.protocol.map;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where a map stands, and how it got there (R11).
 *
 * <p>Folders that are put back forget the map's later changes, and the cluster counts on from
 * theirs. A disk that was given up may then hold a higher version. So versions order two maps only
 * if these have not {@linkplain #hasPartedFrom parted}.
 *
 * @param branches the last few, the oldest first
 */
public record MapHistory(long version, List<Branch> branches) {
  /** A map from before these seems to have parted, and its node asks who serves. */
  private static final int BRANCHES_KEPT = 8;

  private static final Branch TRUNK = new Branch(0, 0, 0, 0);

  /**
   * A point at which the cluster went on by an operator's word, perhaps from older folders.
   *
   * @param name random, so that no other history has it
   * @param parent the name of the branch before
   * @param from the last version of the parent that it includes
   * @param wallMillis when it began, by one node's clock
   */
  public record Branch(long name, long parent, long from, long wallMillis) {}

  public Branch last() {
    return branches.isEmpty() ? TRUNK : branches.getLast();
  }

  /** The branches of a map that starts a new one from this. */
  List<Branch> branching(long name, long wallMillis) {
    return Stream.concat(
            branches.stream().skip(Math.max(0, branches.size() + 1 - BRANCHES_KEPT)),
            Stream.of(new Branch(name, last().name, version, wallMillis)))
        .toList();
  }

  /** Whether each has changes that the other's history has left behind. */
  public boolean hasPartedFrom(MapHistory other) {
    return last().name != other.last().name && !goesOnFrom(other) && !other.goesOnFrom(this);
  }

  /** Whether it is a later map of the same history. */
  public boolean supersedes(MapHistory other) {
    return version > other.version && !hasPartedFrom(other);
  }

  /** Whether it began its last branch later. If both have branched since, only clocks can say. */
  public boolean seemsLaterThan(MapHistory other) {
    if (branchesOff(other).findAny().isPresent()) {
      return true;
    }
    return other.branchesOff(this).findAny().isEmpty()
        && last().wallMillis > other.last().wallMillis;
  }

  /** Force overrules whatever the other has done on the branch that they shared (R13). */
  private boolean goesOnFrom(MapHistory other) {
    boolean isForced = Generation.lineageOf(version) > Generation.lineageOf(other.version);
    return branchesOff(other).anyMatch(branch -> other.version <= branch.from || isForced);
  }

  private Stream<Branch> branchesOff(MapHistory other) {
    return branches.stream().filter(branch -> branch.parent == other.last().name);
  }
}
