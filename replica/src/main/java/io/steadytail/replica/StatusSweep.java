package io.steadytail.replica;

import io.steadytail.core.Loop;
import io.steadytail.engine.Store;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.feed.Holds;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.WatchedClock;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Adds up how a shard's replicas are doing.
 *
 * <p>That is asked every second, and a thousand replicas take some milliseconds. On a node's Redis
 * port every pipeline would wait for them, so it can be done a few at a time.
 */
final class StatusSweep {
  static final int AT_ONCE = 32;

  private static final long GAP_NANOS = 500_000;

  /** A loop that is far behind must not seem silent for it. */
  private static final long LONGEST_NANOS = 100_000_000;

  final List<Replica> replicas;
  final List<ShardStatus.Behind> behind = new ArrayList<>();
  final Map<Integer, Integer> heldUpBy = new TreeMap<>();
  final Contact contact = Contact.full();
  final Map<String, Long> feedLagMillis = new TreeMap<>();
  final Set<WriteGate> gates = new LinkedHashSet<>();
  long membersDigest;
  int whole;
  int sealed;
  int alone;
  long values;
  long tombstones;
  long liveBytes;

  private final Holds holds;
  private int visited;

  StatusSweep(List<Replica> replicas, Holds holds) {
    this.holds = holds;
    this.replicas = List.copyOf(replicas);
  }

  StatusSweep finish() {
    visit(replicas.size());
    return this;
  }

  /** {@code done} may run within this call. */
  void finishGently(Loop loop, Runnable done) {
    step(loop, loop.nowNanos(), done);
  }

  private void step(Loop loop, long startNanos, Runnable done) {
    visit(loop.nowNanos() - startNanos < LONGEST_NANOS ? AT_ONCE : replicas.size());
    if (visited == replicas.size()) {
      done.run();
    } else {
      loop.schedule(GAP_NANOS, () -> step(loop, startNanos, done));
    }
  }

  private void visit(int most) {
    for (int end = Math.min(replicas.size(), visited + most); visited < end; visited++) {
      Replica replica = replicas.get(visited);
      if (!replica.partition.isClosed()) {
        add(replica);
      }
    }
  }

  private void add(Replica replica) {
    Partition partition = replica.partition;
    if (!replica.catchUp.isDone() || !partition.isVoter()) {
      behind.add(replica.catchUp.describe());
      if (replica.catchUp.heldUpBy() != Member.NONE) {
        heldUpBy.put(partition.id, replica.catchUp.heldUpBy());
      }
    } else {
      whole++;
      membersDigest += ShardStatus.digestOf(partition.id, partition.state.placement());
      sealed += partition.holdsEveryWrite() && !partition.isSaving() ? 1 : 0;
      alone += replica.seal.hasPartner() ? 0 : 1;
    }
    if (partition.isWhole() && partition.isVoter()) {
      noteContact(partition);
      holds.addLags(partition, feedLagMillis);
      gates.add(partition.gate());
    }
    Store.PartitionSize size = partition.shard.store().size(partition.id);
    values += size.values();
    tombstones += size.tombstones();
    liveBytes += size.liveBytes();
  }

  private void noteContact(Partition partition) {
    long sealAfterNanos = partition.shard.settings().sealAfter().toNanos();
    long now = partition.shard.now();
    WatchedClock ownClock = partition.shard.peers().ownClock();
    for (int node : partition.sources()) {
      Peer peer = partition.peer(node);
      if (peer != null && peer.silentNanos() >= sealAfterNanos) {
        contact.unreached().add(node);
      }
      if (peer != null && peer.clock().disagreesWith(ownClock, now)) {
        contact.otherTime().add(node);
      }
      if (peer != null && node == partition.state.fence().out()) {
        contact.leaveOut(node, Set.of(partition.id));
      }
    }
  }
}
