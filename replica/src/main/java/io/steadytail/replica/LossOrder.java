package io.steadytail.replica;

import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.replica.peer.AcceptedLoss;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an operator has accepted (R11).
 *
 * @param number the map's count of such orders, this one included
 * @param nodes those whose present disks are given up
 * @param keepers for each partition in the cost that the operator saw, the nodes whose copies must
 *     be used, members or not. No other partition is covered
 * @param earlier the last loss of each of those partitions that has had one
 * @param gate the cluster's, for those partitions to go on with (R16). Null if it is not known
 */
public record LossOrder(
    int number,
    Set<Integer> nodes,
    Map<Integer, List<Integer>> keepers,
    Map<Integer, AcceptedLoss> earlier,
    @Nullable WriteGate gate) {
  public LossOrder(
      int number,
      Set<Integer> nodes,
      Map<Integer, List<Integer>> keepers,
      Map<Integer, AcceptedLoss> earlier) {
    this(number, nodes, keepers, earlier, WriteGate.FIRST);
  }

  public LossOrder(int number, Set<Integer> nodes, Map<Integer, List<Integer>> keepers) {
    this(number, nodes, keepers, Map.of());
  }
}
