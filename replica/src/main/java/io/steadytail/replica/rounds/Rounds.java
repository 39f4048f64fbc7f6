package io.steadytail.replica.rounds;

import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.net.Link;
import io.steadytail.replica.change.Lanes;
import io.steadytail.replica.change.Waiting;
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

/** One shard's rounds: it hands each message to its key's proposer or acceptor. */
public final class Rounds {
  private static final int OPEN_RECORDS_PER_TICK = 64;

  private final ShardContext shard;
  private final Int2ObjectHashMap<Chamber> chambers = new Int2ObjectHashMap<>();
  private final Lanes lanes;
  private final RightOfWay.RoundTime roundTime = new RightOfWay.RoundTime();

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

  public Rounds(ShardContext shard, Lanes lanes) {
    this.shard = shard;
    this.lanes = lanes;
  }

  public void add(Partition partition, Waiting waiting) {
    chamberOf(partition).proposerOf(waiting.request().key()).add(waiting);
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
