package io.steadytail.replica.seal;

import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.RecentStores;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.Standing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Releases the last writes before a member goes away, in their coordinators' place (R1).
 *
 * <p>A node of release 0.5.0 can reserve a version for a write whose store has overtaken the
 * request, and a coordinator of that release then sends no release. Once the third member is out,
 * no conditional write of that key can go round that node.
 */
final class ReleasesAtASeal {
  private final Partition partition;
  private final RecentStores recent;
  private boolean asking;

  /** What one member holds of some keys. */
  private record Held(Standing standing, Map<ByteBuffer, Version> versions) {
    static Held of(Standing standing, List<Entry> entries) {
      Map<ByteBuffer, Version> versions = new HashMap<>();
      entries.forEach(entry -> versions.put(ByteBuffer.wrap(entry.key()), entry.version()));
      return new Held(standing, versions);
    }

    boolean hasReached(RecentStores.Write write) {
      return versions
          .getOrDefault(ByteBuffer.wrap(write.key()), Version.ABSENT)
          .isAtLeast(write.version());
    }

    /** As two acknowledgements do (R5). */
    boolean combinesWith(Held other) {
      return standing.whole()
          && other.standing.whole()
          && standing.fence().equals(other.standing.fence())
          && standing.placement().equals(other.standing.placement());
    }
  }

  ReleasesAtASeal(Partition partition) {
    this.partition = partition;
    this.recent = partition.reservations.recent;
  }

  void tick() {
    long longestSealNanos = 2 * partition.shard.settings().sealAfter().toNanos();
    recent.forgetThoseBefore(partition.shard.now() - longestSealNanos);
    if (asking || recent.isEmpty()) {
      return;
    }
    List<Integer> pair = new ArrayList<>(partition.state.placement().members());
    if (!pair.remove(Integer.valueOf(goingAway()))) {
      return;
    }
    asking = true;
    long askedNanos = partition.shard.now();
    List<byte[]> keys = recent.list().stream().map(RecentStores.Write::key).toList();
    ask(
        pair.getFirst(),
        keys,
        one ->
            ask(
                pair.getLast(),
                keys,
                other -> {
                  asking = false;
                  if (one != null && other != null && one.combinesWith(other)) {
                    releaseWhatBothHold(pair, askedNanos, one, other);
                  }
                }));
  }

  boolean isDone() {
    return recent.isEmpty();
  }

  private int goingAway() {
    if (partition.state.fence().excludesSomeone()) {
      return partition.state.fence().out();
    }
    for (int node : partition.sources()) {
      Peer peer = partition.peer(node);
      if (peer != null && peer.isLeaving()) {
        return node;
      }
    }
    boolean leaves = partition.shard.peers().ownFitness() == Fitness.LEAVING;
    return leaves ? partition.shard.self() : Member.NONE;
  }

  private void ask(int node, List<byte[]> keys, Consumer<@Nullable Held> done) {
    if (node == partition.shard.self()) {
      partition.whenSaved(() -> done.accept(partition.isClosed() ? null : heldHere(keys)));
      return;
    }
    partition.call(
        node,
        new Body.ListVersions(keys),
        answer ->
            done.accept(
                answer != null && answer.body() instanceof Body.Versions versions
                    ? Held.of(answer.standing(), versions.entries())
                    : null));
  }

  private Held heldHere(List<byte[]> keys) {
    List<Entry> entries =
        keys.stream()
            .map(key -> partition.shard.store().get(partition.id, key))
            .filter(Objects::nonNull)
            .toList();
    return Held.of(partition.standing(partition.sources().getFirst()), entries);
  }

  private void releaseWhatBothHold(List<Integer> pair, long askedNanos, Held one, Held other) {
    // What a sealed pair lacks has failed, or will be stored under its fence.
    boolean isFinal = one.standing.holdsEveryWrite() && other.standing.holdsEveryWrite();
    for (RecentStores.Write write : recent.list()) {
      boolean isSaved = one.hasReached(write) && other.hasReached(write);
      if (isSaved) {
        pair.forEach(node -> releaseAt(node, write));
      }
      if (isSaved || (isFinal && write.nanos() - askedNanos < 0)) {
        recent.forget(write);
      }
    }
  }

  private void releaseAt(int node, RecentStores.Write write) {
    if (node == partition.shard.self()) {
      partition.reservations.release(write.key(), write.version().writer());
      return;
    }
    Peer peer = partition.peer(node);
    if (peer != null) {
      peer.tell(new Request.Release(write.key(), write.version().writer()));
    }
  }
}
