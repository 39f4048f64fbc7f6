package io.steadytail.replica.chain;

import io.steadytail.core.ClusterVersion;
import io.steadytail.engine.Store;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.change.Lanes;
import io.steadytail.replica.change.Waiting;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.slot.SlotLog;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One shard's chains: it hands each request and message to its slot's home or second. */
public final class Chains {
  private static final int OVERDUE_PER_RETRY_INTERVAL = 4;

  private final Habits habits = new Habits();
  private final Lanes lanes;

  public Chains(Lanes lanes) {
    this.lanes = lanes;
  }

  /**
   * Whether an unread request can expect a second. If not, its coordinator had better read the key,
   * since that can still end in a refusal, and a confirmed request can't (C12).
   */
  public boolean isClear(Partition partition, Request.Change request) {
    // A transaction is never read first. So it must be let through to find that a second is back,
    // to delete where peers are full, and to be told that this disk is.
    boolean isJoint = Transactions.isOne(request.commands());
    boolean needsNoRoom =
        isJoint
            && (Commands.onlyDelete(request.commands())
                || partition.shard.store().room(false, false) == Store.Put.DISK_FULL);
    boolean hasSecond = false;
    for (int node : partition.sources()) {
      Peer peer = partition.peer(node);
      hasSecond |= peer != null && (needsNoRoom ? peer.isReachable() : peer.isWell());
    }
    boolean hasFailed = homesOf(partition).lacksASecond && !isJoint;
    return hasSecond && !hasFailed && partition.shard.pacer().admitWrite();
  }

  /** A node may learn of the cluster's version only after its peers have acted on it. */
  public static boolean takes(Partition partition, Request.Change request) {
    return partition.shard.peers().clusterVersion() >= ClusterVersion.RELEASE_0_6
        || Transactions.isOne(request.commands())
        || Pending.hasBirth(request)
        || partition.slots.hasBegun(Slots.of(request.key()));
  }

  public void add(Partition partition, Waiting waiting) {
    homesOf(partition).of(Slots.of(waiting.request().key())).add(waiting);
  }

  /** {@code partition} is null if this shard has no such replica. */
  public void serve(Link link, @Nullable Partition partition, PeerMessage.ToChain call) {
    if (partition == null
        || !partition.sources().contains(call.from())
        || partition.shard.peers().isRemoved(call.from())) {
      link.send(new PeerMessage.FromChain(call.call(), new ChainMessage.Abstains()));
      return;
    }
    Consumer<ChainMessage> reply =
        answer ->
            partition.whenSaved(() -> link.send(new PeerMessage.FromChain(call.call(), answer)));
    Homes homes = homesOf(partition);
    int slot = call.message().slot();
    switch (call.message()) {
      case ChainMessage.Offer offer ->
          reply.accept(new Second(homes, slot).judge(call.from(), offer));
      case ChainMessage.Decided decided -> {
        new Second(homes, slot).store(decided, reply);
        homes.onDecidedBy(call.from(), slot);
      }
      case ChainMessage.GiveWay ask -> {
        partition.slots.rightOfWay.grant(ask.keys(), ask.awaited());
        reply.accept(new ChainMessage.Abstains());
      }
      case ChainMessage.AskTurn ask -> {
        homes.of(slot).turns().hear(call.from(), ask);
        reply.accept(new ChainMessage.Abstains());
      }
    }
  }

  /** For a listing of the keys that a flush must delete. */
  public void onFlush(Partition partition) {
    homesOf(partition).flushes.noteOwn(partition.shard.loop().random().nextLong());
  }

  /** For a read that waits for the key's claim (S8). */
  public void close(Partition partition, byte[] key) {
    homesOf(partition).of(Slots.of(key)).close();
  }

  public void tick(Partition partition) {
    Switch.dropVoidRecords(partition);
    long nanos = partition.shard.settings().retryInterval().toNanos() / OVERDUE_PER_RETRY_INTERVAL;
    for (SlotLog log : partition.slots.toClose(nanos)) {
      homesOf(partition).of(log.slot()).close();
    }
  }

  private Homes homesOf(Partition partition) {
    if (partition.slots.listener() instanceof Homes homes) {
      return homes;
    }
    var homes = new Homes(partition, habits, lanes);
    partition.slots.listen(homes);
    return homes;
  }
}
