package io.steadytail.cluster.lease;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.DiskNumber;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts down to when the disks that the map has given up can have no lease (R13). It begins with
 * the first settled map that lists them, since no earlier electorate can grant one from then on.
 */
public final class Clearance {
  private final Loop loop;
  private final LeaseTerms terms;
  private ClusterMap map;
  private long givenUp;
  private @Nullable Long clearAtNanos;

  public Clearance(Loop loop, LeaseTerms terms, ClusterMap map) {
    this.loop = loop;
    this.terms = terms;
    this.map = map;
    givenUp = digestOfGivenUp(map);
    onMap(map);
  }

  /** One disk is no quorum, so its lease does no harm. */
  public static boolean isNeeded(ClusterMap map) {
    return withDisksGivenUp(map).size() >= 2;
  }

  public static long digestOfGivenUp(ClusterMap map) {
    return Electorate.digestOf("", withDisksGivenUp(map));
  }

  public void onMap(ClusterMap newer) {
    long before = givenUp;
    if (!newer.members().equals(map.members())) {
      givenUp = digestOfGivenUp(newer);
    }
    if (givenUp != before) {
      clearAtNanos = null;
    } else if (Generation.lineageOf(newer.version()) > Generation.lineageOf(map.version())) {
      // An operator has said that they are off. No wait could show it.
      clearAtNanos = loop.nowNanos();
    }
    if (clearAtNanos == null && newer.header().margin() == MapHeader.SETTLED) {
      clearAtNanos = loop.nowNanos() + terms.longestLife().toNanos();
    }
    map = newer;
  }

  public LeaseReport report(boolean inForce) {
    long clearInMillis =
        clearAtNanos == null
            ? LeaseReport.UNSETTLED
            : Math.max(0, NANOSECONDS.toMillis(clearAtNanos - loop.nowNanos()));
    return new LeaseReport(inForce, givenUp, clearInMillis, terms.longestLife().toMillis());
  }

  private static List<Member> withDisksGivenUp(ClusterMap map) {
    return map.members().values().stream()
        .filter(node -> map.isRemoved(node.id()) || DiskNumber.isReplacement(node.disk()))
        .toList();
  }
}
