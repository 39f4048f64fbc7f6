package io.steadytail.replica.change;

import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.partition.MirrorLink;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One shard's conditional writes: it hands each message to its key's proposer or acceptor. */
public final class Rounds {
  private static final long MOST_WAITING_BYTES = 32 << 20;
  private static final int BYTES_PER_REQUEST = 1024;
  private static final int OPEN_RECORDS_PER_TICK = 64;

  private final ShardContext shard;
  private final Int2ObjectHashMap<Chamber> chambers = new Int2ObjectHashMap<>();
  private final Lanes lanes;
  private final RightOfWay.RoundTime roundTime = new RightOfWay.RoundTime();
  private final Long2ObjectHashMap<Waiting> byTicket = new Long2ObjectHashMap<>();
  private long lastTicket;
  private long waitingBytes;

  /** What one replica keeps in memory for rounds. Most partitions never need one. */
  private final class Chamber {
    final Acceptor acceptor;
    final Map<ByteBuffer, Proposer> proposers = new HashMap<>();
    Map<ByteBuffer, Version> openAtLastLook = Map.of();
    long lookedNanos;

    Chamber(Partition partition) {
      acceptor = new Acceptor(partition, roundTime);
      lookedNanos = partition.shard.now();
    }

    Proposer proposerOf(byte[] key) {
      return proposers.computeIfAbsent(
          ByteBuffer.wrap(key),
          name -> new Proposer(acceptor, lanes, key, () -> proposers.remove(name)));
    }
  }

  public Rounds(ShardContext shard) {
    this.shard = shard;
    lanes = new Lanes(shard.loop());
  }

  /** Takes a coordinator's request. */
  public void change(Link link, Partition partition, Request.Change request) {
    long bytes = BYTES_PER_REQUEST + Commands.bytes(request.commands());
    Reason refusal = refusal(link, partition, request);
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
    chamberOf(partition).proposerOf(request.key()).add(waiting);
  }

  /** Takes a coordinator's word on a request that waits here. */
  public void hear(Link link, Request.Confirm word) {
    Waiting waiting = byTicket.get(word.ticket());
    if (waiting == null || !link.rights().include(Rights.WRITE)) {
      return;
    }
    if (word.question() == Request.Confirm.WITHDRAWN) {
      waiting.withdraw();
    } else {
      waiting.confirm(word.question());
    }
  }

  /** Takes a step of a peer's round. */
  public void serve(Link link, Partition partition, Exchange call, Body.Step step) {
    Consumer<Body.Answer> reply =
        answer ->
            partition.whenSaved(
                () -> link.send(partition.exchange(call.from(), call.call(), answer)));
    if (step instanceof Body.Accept
        && call.standing().watermarks().gate().generation() < partition.gate().generation()) {
      // This replica may since have said that it is quiet (R16).
      reply.accept(new Body.Noted());
    } else {
      chamberOf(partition).acceptor.serve(step, reply);
    }
  }

  /** Finishes whatever round has left a key's record open, for a read that waits. */
  public void close(Partition partition, byte[] key) {
    chamberOf(partition).proposerOf(key).close(true);
  }

  /** With those of any other voter, they include each absent key that a round may create (C11). */
  public Stream<byte[]> unfinishedKeys(Partition partition) {
    return Stream.concat(
        chamberOf(partition).acceptor.unsynced.stream(),
        partition.records.open(Integer.MAX_VALUE).stream().map(Entry::key));
  }

  /** Once in a retry interval, it evicts old promises and closes the records that stay open. */
  public void tick(Partition partition) {
    if (!chambers.containsKey(partition.id) && partition.records.isEmpty()) {
      return;
    }
    Chamber chamber = chamberOf(partition);
    if (shard.now() - chamber.lookedNanos < shard.settings().retryInterval().toNanos()) {
      return;
    }
    chamber.acceptor.promises.evictBefore(chamber.lookedNanos);
    chamber.lookedNanos = shard.now();
    Map<ByteBuffer, Version> open = new HashMap<>();
    for (Entry record : partition.records.open(OPEN_RECORDS_PER_TICK)) {
      ByteBuffer name = ByteBuffer.wrap(record.key());
      open.put(name, record.version());
      if (record.version().equals(chamber.openAtLastLook.get(name))) {
        chamber.proposerOf(record.key()).close(false);
      }
    }
    chamber.openAtLastLook = open;
  }

  private @Nullable Reason refusal(Link link, Partition partition, Request.Change request) {
    if (!link.rights().include(Rights.WRITE)) {
      return Reason.FORBIDDEN;
    }
    if (!partition.votes()) {
      return partition.isVoter() ? Reason.CATCHING_UP : Reason.NOT_VOTER;
    }
    if (!partition.isOpenTo(link)) {
      return MirrorLink.refusalFor(link);
    }
    if (waitingBytes >= MOST_WAITING_BYTES) {
      shard.pacer().reportFull();
      return Reason.BUSY;
    }
    // The record takes room even if the key doesn't. The next replica may have it.
    boolean isNew = partition.records.get(request.key()) == null;
    return switch (shard.store().room(isNew, Commands.onlyDelete(request.commands()))) {
      case ACCEPTED, BUSY -> null;
      case DISK_FULL -> Reason.DISK_FULL;
      case INDEX_FULL -> Reason.INDEX_FULL;
    };
  }

  /** A partition that returns to this node takes a new fence, so its promises may start anew. */
  @SuppressWarnings("ReferenceEquality")
  private Chamber chamberOf(Partition partition) {
    Chamber chamber = chambers.get(partition.id);
    if (chamber == null || chamber.acceptor.partition != partition) {
      chamber = new Chamber(partition);
      chambers.put(partition.id, chamber);
    }
    return chamber;
  }
}
