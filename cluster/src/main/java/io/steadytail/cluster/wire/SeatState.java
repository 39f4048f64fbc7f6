package io.steadytail.cluster.wire;

import java.util.List;

/**
 * What a node knows of the seat that it holds, with or without a leader.
 *
 * @param group names the cluster and the map's generation
 * @param catchingUp whether it has yet to learn from the others what its disk may have forgotten
 * @param lastTerm that of its last entry
 * @param listed the newest list of seats in its log
 */
public record SeatState(
    String group, Seat seat, boolean catchingUp, int lastTerm, long lastIndex, List<Seat> listed) {}
