package io.steadytail.replica;

import io.steadytail.engine.Trouble;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.map.Placement;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How one shard's partitions are doing.
 *
 * @param whole how many vote and have every value, under the newest placement known
 * @param membersDigest the sum of {@link #digestOf} over those
 * @param sealed how many of those could alone bring back the other running member
 * @param alone how many of the whole ones have no other member to vote with
 * @param contact which peers it is out of touch with
 * @param behind all the others, and copies that are kept until others are whole
 * @param heldUpBy by partition, the silent member whose removal would let it vote at no loss
 * @param feedLagMillis by the name of each of the feed's consumers, its worst lag here
 * @param gates of the whole ones (R16)
 * @param shortage null while there is room for any write
 * @param sickness why the shard steps aside, if it does (R12)
 */
public record ShardStatus(
    int whole,
    long membersDigest,
    int sealed,
    int alone,
    Contact contact,
    List<Behind> behind,
    Map<Integer, Integer> heldUpBy,
    List<Dispute> disputes,
    long values,
    long tombstones,
    long liveBytes,
    Map<String, Long> feedLagMillis,
    Set<WriteGate> gates,
    ReplicaCounters counters,
    @Nullable Shortage shortage,
    Trouble sickness) {
  /** Tells who a partition's members are, whatever its epoch and its move. */
  public static long digestOf(int partition, Placement placement) {
    return Placement.stable(partition, placement.members()).fingerprint();
  }

  /** The worst of some shards'. */
  public static Trouble sickness(List<ShardStatus> shards) {
    return shards.stream()
        .map(ShardStatus::sickness)
        .filter(trouble -> trouble != Trouble.NONE)
        .min(Comparator.comparing(trouble -> !trouble.stopsLog()))
        .orElse(Trouble.NONE);
  }

  /** Each consumer's worst in some shards. */
  public static Map<String, Long> feedLagMillis(List<ShardStatus> shards) {
    Map<String, Long> worst = new TreeMap<>();
    for (ShardStatus shard : shards) {
      shard.feedLagMillis.forEach((name, lag) -> worst.merge(name, lag, Math::max));
    }
    return worst;
  }

  /** Whether it has stepped aside and can't catch up, and so is as good as dead. */
  public boolean isOutOfService() {
    return sickness.stopsLog()
        || (sickness != Trouble.NONE && behind.stream().anyMatch(Behind::needsRoomToServe));
  }

  /**
   * A partition that is not whole here.
   *
   * @param nodes whom it waits for, or whose disks are bad or gone
   * @param missingKeys values known to be lacking; zero if they were not counted
   * @param knownBad whether this copy is empty, damaged or old
   * @param onlyCopied whether it counts as old only because its files were copied
   */
  public record Behind(
      int partition,
      Stage stage,
      List<Integer> nodes,
      boolean voting,
      long missingKeys,
      long forMillis,
      boolean knownBad,
      boolean onlyCopied,
      long heldKeys) {
    private boolean needsRoomToServe() {
      return !stage.takesNoVote() && stage != Stage.SHORT_OF_ROOM;
    }
  }

  /** What a partition is doing or waiting for. */
  public enum Stage {
    /** It needs peers that don't answer. Starting or removing them ends the wait. */
    WAITING_FOR_PEERS,
    /** Two disks are bad or gone. Only accepting the loss ends the wait. */
    WAITING_FOR_OPERATOR,
    LISTING_VERSIONS,
    FETCHING_VALUES,
    /**
     * It has caught up, but its disk has lost values or files. If it names nodes, they can't read
     * their copies of some of those values either.
     */
    MENDING_DAMAGE,
    /** It has caught up, but has since had no room for something that a peer holds. */
    SHORT_OF_ROOM,
    /** It is a move's newcomer or leaver. */
    MOVING,
    /** A loss was accepted without this copy, which stays unused until an operator discards it. */
    SET_ASIDE,
    /** The nodes hold another history. Only taking the disks of one away ends the wait. */
    PARTED;

    /** Whether the partition's voters may all be whole meanwhile. */
    public boolean takesNoVote() {
      return this == MOVING || this == SET_ASIDE;
    }
  }
}
