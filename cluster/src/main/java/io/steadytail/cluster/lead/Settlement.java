package io.steadytail.cluster.lead;

import io.steadytail.cluster.lease.Bar;
import io.steadytail.cluster.lease.Electorate;
import io.steadytail.cluster.wire.Control.Present;
import io.steadytail.cluster.wire.Note;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds out when so many nodes have saved the map's members that those which have not are no
 * majority of any earlier electorate. The map then says that it is settled (R13).
 */
final class Settlement {
  /** Nodes that have not saved it by then may never. */
  private static final int ROUNDS_OF_PATIENCE = 8;

  private final Set<Integer> saved = new HashSet<>();

  /** These too, and those that lack only room for the spare copy. */
  private final Set<Integer> told = new HashSet<>();

  private ClusterMap called;
  private long firstRound = Long.MAX_VALUE;
  private long lastRound;

  Settlement(ClusterMap map) {
    called = map;
  }

  void onRoll(ClusterMap map, long round) {
    if (!map.members().equals(called.members()) || firstRound == Long.MAX_VALUE) {
      saved.clear();
      told.clear();
      firstRound = round;
    }
    called = map;
    lastRound = round;
  }

  void hear(Present present) {
    if (present.round() >= firstRound && present.round() <= lastRound) {
      List<Integer> lagging =
          present.notes().stream().filter(Note::lacksMap).map(Note::node).toList();
      present.nodes().stream().filter(node -> !lagging.contains(node)).forEach(saved::add);
      told.addAll(saved);
      present.notes().stream().filter(Note::failsToSave).map(Note::node).forEach(told::add);
    }
  }

  /** Whether the map is not settled, but may soon be. */
  boolean isUnderWay(ClusterMap map) {
    return map.header().margin() >= 0 && marginOf(map) != MapHeader.SETTLED && isNews(map);
  }

  /** Whether a node is barred, and more nodes may be about to say that they know. */
  boolean isBarring(ClusterMap map) {
    return isNews(map) && map.present().stream().anyMatch(Member::isBarred);
  }

  boolean hasSpread(Bar bar) {
    return bar.map().members().equals(called.members()) && bar.holdsWith(told::contains);
  }

  private boolean isNews(ClusterMap map) {
    return !map.members().equals(called.members()) || lastRound - firstRound < ROUNDS_OF_PATIENCE;
  }

  boolean isSavedByMost(ClusterMap map) {
    return map.members().equals(called.members()) && new Electorate(map).areMost(saved::contains);
  }

  /** The map's margin, or {@link MapHeader#SETTLED} if it has been met. */
  int marginOf(ClusterMap map) {
    if (map.header().margin() == MapHeader.SETTLED || !map.members().equals(called.members())) {
      return map.header().margin();
    }
    long unsure =
        new Electorate(map).nodes().stream().filter(node -> !saved.contains(node.id())).count();
    return unsure <= map.header().margin() ? MapHeader.SETTLED : map.header().margin();
  }
}
