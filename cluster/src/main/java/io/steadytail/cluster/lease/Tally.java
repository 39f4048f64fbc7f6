package io.steadytail.cluster.lease;

import io.steadytail.replica.peer.Lease;
import java.util.BitSet;

/**
 * The grants that are on their way to becoming a lease.
 *
 * <p>Invariant: each of these nodes had the present electorate at a moment that is at most a
 * lease's length before {@code end}. Rounds only keep old grants from holding new ones back, so
 * safety does not rest on them.
 *
 * @param granted places in the electorate. It is never changed
 */
record Tally(long round, BitSet granted, Lease end) {}
