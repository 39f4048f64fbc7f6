package io.steadytail.cluster.wire;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.steadytail.protocol.map.ClusterMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * All that a Raft member must remember. It is small enough to save and send whole.
 *
 * @param group names the cluster and the map's generation
 * @param starts by node, the number that its latest start took (R5)
 * @param entries those after the snapshot
 */
public record RaftImage(
    String group,
    int term,
    @JsonSetter(nulls = Nulls.SET) @Nullable Seat votedFor,
    SortedMap<Integer, Integer> starts,
    SnapshotChunk snapshot,
    List<LogEntry> entries) {

  /** Raft's order of logs. */
  public boolean hasNewerLogThan(RaftImage other) {
    BaseLogEntry mine = last();
    BaseLogEntry theirs = other.last();
    return mine.getTerm() != theirs.getTerm()
        ? mine.getTerm() > theirs.getTerm()
        : mine.getIndex() > theirs.getIndex();
  }

  /** The newest list of seats, after the one before it if the change may be uncommitted. */
  public List<List<Seat>> configurations() {
    List<List<Seat>> all = new ArrayList<>();
    all.add(seats(snapshot.getGroupMembersView().getMembers()));
    for (int i = 0; i < entries.size(); i++) {
      if (entries.get(i).getOperation() instanceof UpdateRaftGroupMembersOp change) {
        all.add(seats(change.getMembers()));
      } else if (entries.get(i).getOperation() instanceof Change(var delta)
          && delta.from() < delta.to()) {
        // A leader changes the map only while no change of seats is pending.
        all.subList(0, all.size() - 1).clear();
      }
    }
    return all.subList(Math.max(0, all.size() - 2), all.size());
  }

  public static List<Seat> seats(Collection<RaftEndpoint> endpoints) {
    return endpoints.stream().map(Seat.class::cast).toList();
  }

  /** The map that the log ends at, committed or not. */
  public ClusterMap lastMap() {
    ClusterMap map = ((Change) snapshot.getOperation()).delta().applyTo(null);
    for (LogEntry entry : entries) {
      if (entry.getOperation() instanceof Change(var delta) && delta.advances(map)) {
        map = delta.applyTo(map);
      }
    }
    return map;
  }

  public int lastTerm() {
    return last().getTerm();
  }

  public long lastIndex() {
    return last().getIndex();
  }

  private BaseLogEntry last() {
    return entries.isEmpty() ? snapshot : entries.getLast();
  }
}
