package io.steadytail.core.pace;

import java.util.List;

/**
 * Upkeep that accepted writes still need, on one shard or on several.
 *
 * <p>Only what more work would pay counts against a bound. The rest is {@code held}.
 *
 * @param size in the kind's {@link Kind#unit}
 * @param ageNanos for how long the oldest of that work has been due
 * @param sizeShare of its bound, on the worst shard
 * @param ageShare of its bound, on the worst shard. Zero for a kind that is bounded only in size
 * @param held what waits for a peer or an operator instead, in the same unit
 */
public record Debt(
    Kind kind, long size, long ageNanos, double sizeShare, double ageShare, long held) {
  /** Work that keeps up owes less than this share. */
  public static final double USUAL_SHARE = 0.25;

  /** Work gets all that it can well before the bound, so that it seldom gets there. */
  private static final double NEAR_SHARE = 0.75;

  /** What is owed, and which work pays it. */
  public enum Kind {
    /** Changes that routine repair has not compared with the peers. A seal must list them. */
    REPAIR("keys", List.of(Work.REPAIR)),
    /** Expired values that are overdue to become tombstones. */
    EXPIRY("keys", List.of(Work.COMPACTION)),
    /** Tombstones whose proof or removal is overdue. */
    PURGE("keys", List.of(Work.REPAIR, Work.COMPACTION)),
    /** Garbage in the log, past the size at which cleaning rests. */
    CLEANING("bytes", List.of(Work.COMPACTION)),
    /** Runs, past the size at which they are merged into an image. */
    IMAGES("bytes", List.of(Work.COMPACTION));

    private final String unit;

    @SuppressWarnings("ImmutableEnumChecker") // It comes from List.of.
    private final List<Work> paidBy;

    Kind(String unit, List<Work> paidBy) {
      this.unit = unit;
      this.paidBy = paidBy;
    }

    public String unit() {
      return unit;
    }

    /**
     * The engine's debts also leap after a mass delete, so it weighs writes against them itself.
     */
    public boolean growsOnlyByWrites() {
      return this != CLEANING && this != IMAGES;
    }

    public boolean isPaidBy(Work work) {
      return paidBy.contains(work);
    }
  }

  public static Debt none(Kind kind) {
    return new Debt(kind, 0, 0, 0, 0, 0);
  }

  /** Of whichever bound is nearer. From 1 it is past that bound. */
  public double share() {
    return Math.max(sizeShare, ageShare);
  }

  /** From 0, while its work keeps up, to 1, where that work needs all that it can be given. */
  public double pressure() {
    return Math.clamp((share() - USUAL_SHARE) / (NEAR_SHARE - USUAL_SHARE), 0, 1);
  }

  /** The same debt, while no work can pay any of it. */
  public Debt allHeld() {
    return new Debt(kind, 0, 0, 0, 0, held + size);
  }

  /** This and another shard's or node's, of the same kind. */
  public Debt and(Debt other) {
    return new Debt(
        kind,
        size + other.size,
        Math.max(ageNanos, other.ageNanos),
        Math.max(sizeShare, other.sizeShare),
        Math.max(ageShare, other.ageShare),
        held + other.held);
  }
}
