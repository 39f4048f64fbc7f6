package io.steadytail.cluster.wire;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows beyond the map. Every node hears it, so a new leader carries it on.
 *
 * @param steady whether it has led for long enough to have heard of any fork
 * @param silentMillis by node, for those that don't answer
 * @param movesLeft copies still to be moved, or -1 while they are being planned
 * @param brake why a silent node is not being replaced, or empty
 * @param graceMillis for how much longer none will be, after a wider outage
 */
public record Outlook(
    int leader,
    boolean steady,
    long mapVersion,
    long mapDigest,
    List<Seat> seats,
    SortedMap<Integer, Long> silentMillis,
    int movesLeft,
    String brake,
    @JsonSetter(nulls = Nulls.SET) @Nullable Long graceMillis) {}
