package io.steadytail.protocol.map;

import io.steadytail.protocol.net.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What changed between two versions of a map. With equal versions it says that nothing is new.
 *
 * @param from {@link #NOTHING} if this is a whole map
 * @param header the newer map's, whether or not it changed
 */
public record MapDelta(
    UUID clusterId,
    long from,
    long to,
    List<Member> members,
    SortedMap<Integer, Placement> placements,
    MapHeader header)
    implements Message {
  public static final long NOTHING = 0;

  public static MapDelta between(@Nullable ClusterMap old, ClusterMap map) {
    if (old != null && !map.members().keySet().containsAll(old.members().keySet())) {
      // A rebuilt map may have forgotten a member, and only a whole map can say so.
      return between(null, map);
    }
    List<Member> members =
        map.members().values().stream()
            .filter(member -> old == null || !member.equals(old.member(member.id())))
            .toList();
    SortedMap<Integer, Placement> placements = new TreeMap<>();
    for (int partition = 0; partition < map.placements().size(); partition++) {
      Placement placement = map.placements().get(partition);
      if (old == null || !placement.equals(old.placements().get(partition))) {
        placements.put(partition, placement);
      }
    }
    long from = old == null ? NOTHING : old.version();
    return new MapDelta(map.clusterId(), from, map.version(), members, placements, map.header());
  }

  public static MapDelta nothingNew(ClusterMap map) {
    return new MapDelta(
        map.clusterId(), map.version(), map.version(), List.of(), new TreeMap<>(), map.header());
  }

  /** The step from a map to its next version. */
  public static MapDelta next(
      ClusterMap map, List<Member> members, SortedMap<Integer, Placement> placements) {
    return new MapDelta(
        map.clusterId(), map.version(), map.version() + 1, members, placements, map.header());
  }

  public MapDelta withHeader(MapHeader newHeader) {
    return new MapDelta(clusterId, from, to, members, placements, newHeader);
  }

  /** Whether it turns this map into a newer one. */
  public boolean advances(@Nullable ClusterMap map) {
    if (map == null) {
      return from == NOTHING && to != NOTHING;
    }
    return clusterId.equals(map.clusterId())
        && to > map.version()
        && (from == NOTHING || from == map.version())
        && placements.tailMap(map.placements().size()).isEmpty();
  }

  /** The map that results. Unchanged parts are shared with the old one. */
  public ClusterMap applyTo(@Nullable ClusterMap map) {
    if (map == null || from == NOTHING) {
      return new ClusterMap(
          clusterId, to, merged(new TreeMap<>()), List.copyOf(placements.values()), header);
    }
    List<Placement> all = new ArrayList<>(map.placements());
    placements.forEach(all::set);
    return new ClusterMap(
        clusterId,
        to,
        members.isEmpty() ? map.members() : merged(map.members()),
        List.copyOf(all),
        header);
  }

  private SortedMap<Integer, Member> merged(SortedMap<Integer, Member> old) {
    SortedMap<Integer, Member> all = new TreeMap<>(old);
    members.forEach(member -> all.put(member.id(), member));
    return Collections.unmodifiableSortedMap(all);
  }
}
