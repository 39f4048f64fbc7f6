package io.steadytail.cluster.lease;

import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * When silent nodes may be removed, although they may only be cut off (R13).
 *
 * <p>Such a node may hold a seal. Once it is removed, the other two members open a term that it
 * never hears of. A snapshot of its partner could then restart through that seal, and those two
 * would serve old values. So the map first <em>bars</em> it, and no replica takes a fence on a
 * barred node's word. It is removed once the nodes that may not know of the bar, with one more for
 * the snapshot, are no majority. No majority then confirms an older map, as a restart through a
 * seal needs.
 *
 * @param nodes those to be removed
 */
public record Bar(ClusterMap map, Set<Integer> nodes) {
  /** False if they and one snapshot could be a majority by themselves, which no wait cures. */
  public boolean isOfUse() {
    return map.clusterVersion() >= ClusterVersion.RELEASE_0_6 && mostUnaware() >= 0;
  }

  /** Whether it is enough that these other nodes know of it. */
  public boolean holdsWith(IntPredicate knows) {
    long unaware =
        new Electorate(map)
            .nodes().stream()
                .filter(Electorate::votes)
                .map(Member::id)
                .filter(node -> !nodes.contains(node) && !knows.test(node))
                .count();
    return unaware <= mostUnaware();
  }

  private int mostUnaware() {
    return Math.min(map.header().margin(), new Electorate(map).largestMinority())
        - nodes.size()
        - 1;
  }
}
