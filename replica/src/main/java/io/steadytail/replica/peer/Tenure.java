package io.steadytail.replica.peer;

import io.steadytail.protocol.map.Placement;
import java.util.Arrays;

/**
 * A placement, with the word that its members have for holding the partition (R11).
 *
 * @param since the epoch at which the members before them handed over, or {@link #HEARSAY}. Epochs
 *     come from maps, which may fork, but these numbers form one chain
 * @param pledged whether this holder has bound itself to the promotion of the newcomer
 */
public record Tenure(Placement placement, int since, boolean pledged) {
  /** Only a map has said that these are the members. */
  public static final int HEARSAY = -1;

  public static Tenure hearsay(Placement placement) {
    return new Tenure(placement, HEARSAY, false);
  }

  public boolean isRatified() {
    return since != HEARSAY;
  }

  public boolean hasMembersOf(Placement other) {
    return placement.members().equals(other.members());
  }

  public boolean isHeldBy(int node) {
    return placement.holders().contains(node);
  }

  /**
   * Of any two ratified sets of members, one supersedes the other. Folders from before tenures were
   * counted all say zero, so their epochs decide. Otherwise only the two sides of a split cluster
   * can tie, and then any order will do.
   */
  public boolean supersedes(Tenure other) {
    if (since != other.since || !isRatified() || hasMembersOf(other.placement)) {
      return since > other.since;
    }
    return (since == 0 && placement.epoch() != other.placement.epoch())
        ? placement.epoch() > other.placement.epoch()
        : Arrays.compare(ids(), other.ids()) < 0;
  }

  public Tenure promoted() {
    Placement next = placement.promoted();
    return new Tenure(next, next.epoch(), false);
  }

  public Tenure at(Placement next) {
    return new Tenure(next, since, false);
  }

  public Tenure withPledge(boolean bound) {
    return new Tenure(placement, since, bound);
  }

  private int[] ids() {
    return placement.members().stream().mapToInt(Integer::intValue).toArray();
  }
}
