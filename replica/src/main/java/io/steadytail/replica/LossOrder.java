package io.steadytail.replica;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What an operator has accepted (R11).
 *
 * @param number the map's count of such orders, this one included
 * @param nodes those whose present disks are given up
 * @param keepers for each partition in the cost that the operator saw, the nodes whose copies must
 *     be used, members or not. No other partition is covered
 */
public record LossOrder(int number, Set<Integer> nodes, Map<Integer, List<Integer>> keepers) {}
