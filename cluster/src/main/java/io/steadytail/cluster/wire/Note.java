package io.steadytail.cluster.wire;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.steadytail.core.pace.Strain;
import io.steadytail.replica.Dispute;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells the leader beyond being alive. Most nodes have nothing to tell.
 *
 * @param unfit it is starting, or about to stop, so no move should rely on it
 * @param sick it can't store, and so counts as silent (R12)
 * @param full it lacks only room, and so can still hand partitions over
 * @param strain how its requests fare, while there are moves to pace
 * @param behind partitions that are not whole there, but for the starved ones
 * @param starved partitions that lack only what there was no room for. Moves may be their cure
 * @param leftOut by peer that the leader hears, the partitions that go on without it
 * @param done by partition, the epoch whose part it has done as the newcomer
 * @param disputes placements in its map that its replicas won't follow
 * @param emptied whether it is leaving, and the members of all its partitions are whole without it
 * @param silentMillis the silences that earlier rolls told of, where this one's are shorter
 * @param lacksMap it has yet to save the members of the roll's map
 * @param failsToSave it has saved them in its control folder, but not as its spare
 * @param unnumbered its disk waits for a number
 * @param newerMap a version that the leader's map must reach for this node to follow it, if the
 *     roll's was too low
 * @param graceMillis what the last roll told of {@link Outlook#graceMillis}, if this one lacks it
 * @param awaitingSpare partitions whose copy is set aside there, while another member is removed
 * @param heldUpBy by partition, the silent member whose removal would let it vote at no loss
 */
public record Note(
    int node,
    boolean unfit,
    boolean sick,
    boolean full,
    Strain strain,
    NavigableSet<Integer> behind,
    NavigableSet<Integer> starved,
    SortedMap<Integer, NavigableSet<Integer>> leftOut,
    SortedMap<Integer, Integer> done,
    List<Dispute> disputes,
    boolean emptied,
    SortedMap<Integer, Long> silentMillis,
    boolean lacksMap,
    boolean failsToSave,
    boolean unnumbered,
    @JsonSetter(nulls = Nulls.SET) @Nullable Long newerMap,
    @JsonSetter(nulls = Nulls.SET) @Nullable Long graceMillis,
    @JsonSetter(nulls = Nulls.SET) @Nullable NavigableSet<Integer> awaitingSpare,
    @JsonSetter(nulls = Nulls.SET) @Nullable SortedMap<Integer, Integer> heldUpBy) {
  public boolean saysNothing() {
    return !unfit
        && !sick
        && strain == Strain.NONE
        && behind.isEmpty()
        && starved.isEmpty()
        && leftOut.isEmpty()
        && done.isEmpty()
        && disputes.isEmpty()
        && !emptied
        && silentMillis.isEmpty()
        && !lacksMap
        && !unnumbered
        && newerMap == null
        && graceMillis == null
        && awaitingSpare == null;
  }
}
