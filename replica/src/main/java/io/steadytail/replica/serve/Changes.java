package io.steadytail.replica.serve;

import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.chain.Chains;
import io.steadytail.replica.change.Lanes;
import io.steadytail.replica.change.Waiting;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.rounds.Rounds;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Admits one shard's changes, and hands each to its slot's chain, or to a round before the upgrade.
 */
public final class Changes {
  private static final long MOST_WAITING_BYTES = 32 << 20;
  private static final int BYTES_PER_REQUEST = 1024;

  public final Chains chains;
  public final Rounds rounds;

  private final ShardContext shard;
  private final Long2ObjectHashMap<Waiting> byTicket = new Long2ObjectHashMap<>();
  private long lastTicket;
  private long waitingBytes;

  public Changes(ShardContext shard) {
    this.shard = shard;
    var lanes = new Lanes(shard.loop());
    chains = new Chains(lanes);
    rounds = new Rounds(shard, lanes);
  }

  /** Takes a coordinator's request. */
  void change(Link link, Partition partition, Request.Change request) {
    long bytes = BYTES_PER_REQUEST + Commands.bytes(request.commands());
    boolean inChain = Chains.takes(partition, request);
    Reason refusal = refusal(link, partition, request, inChain);
    if (refusal == null
        && Commands.haveScript(request.commands())
        && shard.settings().interpreter().isBroken()) {
      refusal = Reason.ABSTAINS; // Another replica can propose it.
    }
    if (refusal != null) {
      link.send(new Reply.Declined(request.id(), refusal));
      return;
    }
    // From a random start, so that a confirmation for an earlier process matches no request.
    lastTicket = lastTicket == 0 ? shard.loop().random().nextLong() : lastTicket + 1;
    long ticket = lastTicket;
    Runnable forget =
        () -> {
          waitingBytes -= bytes;
          byTicket.remove(ticket);
        };
    var waiting = new Waiting(shard.loop(), link, request, ticket, forget);
    waitingBytes += bytes;
    byTicket.put(ticket, waiting);
    if (inChain) {
      chains.add(partition, waiting);
    } else {
      rounds.add(partition, waiting);
    }
  }

  /** Takes a coordinator's word on a request that waits here. */
  void hear(Link link, Request.Confirm word) {
    Waiting waiting = byTicket.get(word.ticket());
    if (waiting == null || !link.rights().include(rightsFor(waiting.request()))) {
      return;
    }
    if (word.question() == Request.Confirm.WITHDRAWN) {
      waiting.withdraw();
    } else {
      waiting.confirm(word.question());
    }
  }

  /** Finishes whatever keeps a key from being shown as expired, for a read that waits. */
  void close(Partition partition, byte[] key) {
    if (partition.slots.isClaimed(key)) {
      chains.close(partition, key);
    } else {
      rounds.close(partition, key);
    }
  }

  public void tick(Partition partition) {
    chains.tick(partition);
    rounds.tick(partition);
  }

  private static Rights rightsFor(Request.Change request) {
    return Transactions.onlyReads(request.commands()) ? Rights.READ : Rights.WRITE;
  }

  private @Nullable Reason refusal(
      Link link, Partition partition, Request.Change request, boolean inChain) {
    if (!link.rights().include(rightsFor(request))
        || !Transactions.areSound(request.key(), request.commands())) {
      return Reason.FORBIDDEN;
    }
    if (!partition.votes()) {
      return partition.isVoter() ? Reason.CATCHING_UP : Reason.NOT_VOTER;
    }
    if (!partition.isOpenTo(link)) {
      return Reason.READ_ONLY;
    }
    if (waitingBytes >= MOST_WAITING_BYTES) {
      shard.pacer().reportFull();
      return Reason.BUSY;
    }
    if (inChain && !partition.admitsWrites()) {
      return Reason.CATCHING_UP; // It is about to stop, so the next replica becomes the home.
    }
    if (inChain) {
      // Its home asks for room once it knows the result.
      return request.isUnread() && !chains.isClear(partition, request) ? Reason.ABSTAINS : null;
    }
    // The record takes room even if the key doesn't. The next replica may have it.
    boolean isNew = partition.records.get(request.key()) == null;
    return switch (shard.store().room(isNew, Commands.onlyDelete(request.commands()))) {
      case ACCEPTED, BUSY -> null;
      case DISK_FULL -> Reason.DISK_FULL;
      case INDEX_FULL -> Reason.INDEX_FULL;
    };
  }
}
