package io.steadytail.replica.partition;

/**
 * A replica's tombstones and records up to a sequence number, which every voter was found to hold
 * (R7). That stays true through any restart or move, since a replica catches up before it votes.
 *
 * @param floor at or above the counter of each of those tombstones
 * @param era the first that refuses every store based on replies from before all held them
 */
public record PurgeMark(long sequence, long floor, int era) {}
