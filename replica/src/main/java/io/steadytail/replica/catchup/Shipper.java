package io.steadytail.replica.catchup;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.log.BulkRead;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The source's end of a {@link Convoy}: it notes the values that it lists, and ships them. */
final class Shipper {
  private static final int MAX_LEGS = 16;

  /** Each takes the loops at both ends about a fifth of a millisecond. */
  private static final int SHIPMENT_BYTES = 128 << 10;

  private static final int MAX_READ_BYTES = 2 * SHIPMENT_BYTES;
  private static final int MAX_READS = 16;
  private static final int RETRIES_AN_UNUSED_LEG_LASTS = 120;

  /**
   * The values that were listed for one leg.
   *
   * @param ticketBase random, so that no ticket of another leg or process names one of these
   */
  record Listed(BulkRead values, long ticketBase) {
    long nextTicket() {
      return ticketBase + values.size();
    }
  }

  private final ShardContext shard;
  private final SequencedMap<Long, Listed> legs = new LinkedHashMap<>();
  private long usedNanos;

  Shipper(ShardContext shard) {
    this.shard = shard;
  }

  /** Null if it can take no more. */
  @Nullable Listed open(long id) {
    usedNanos = shard.now();
    Listed leg =
        legs.computeIfAbsent(
            id,
            _ ->
                new Listed(
                    shard.store().replication().newBulkRead(),
                    shard.loop().random().nextLong(Long.MAX_VALUE / 2)));
    if (legs.size() > MAX_LEGS) {
      legs.pollFirstEntry();
    }
    return leg.values.size() < 4 * Convoy.LEG_ENTRIES ? leg : null;
  }

  /** Reads the leg's next values, at the scheduler's pace. */
  void ship(long id, Work work, Consumer<Body.Shipment> done) {
    usedNanos = shard.now();
    Listed leg = legs.get(id);
    List<BulkRead.Read> reads = new ArrayList<>();
    Cost cost = Cost.CPU_ONLY;
    int values = 0;
    while (leg != null && hasRoom(cost, values)) {
      BulkRead.Read read = leg.values.next();
      if (read == null) {
        legs.remove(id);
        break;
      }
      reads.add(read);
      cost = cost.plus(read.cost());
      values += read.values();
    }
    if (leg == null || reads.isEmpty()) {
      done.accept(new Body.Shipment(new long[0], List.of(), true));
    } else {
      long[] tickets = new long[values];
      shard.debt().noteFetch(work, false);
      shard.pacer().submit(work, cost, () -> read(reads, work, leg.ticketBase, tickets, done));
    }
  }

  /** Gives the memory back if the copying has stopped. */
  void tick() {
    long retryNanos = shard.settings().retryInterval().toNanos();
    if (!legs.isEmpty() && shard.now() - usedNanos > RETRIES_AN_UNUSED_LEG_LASTS * retryNanos) {
      legs.clear();
    }
  }

  private static boolean hasRoom(Cost cost, int values) {
    return cost.networkBytes() < SHIPMENT_BYTES
        && cost.readBytes() < MAX_READ_BYTES
        && cost.diskReads() < MAX_READS
        && values < BulkRead.MAX_VALUES_PER_READ / 2;
  }

  private void read(
      List<BulkRead.Read> reads,
      Work work,
      long ticketBase,
      long[] tickets,
      Consumer<Body.Shipment> done) {
    List<byte[]> values = new ArrayList<>(tickets.length);
    Countdown all =
        new Countdown(
            reads.size(),
            () -> {
              long bytes = values.stream().mapToLong(value -> value.length).sum();
              shard.counters().add(Event.REPAIR_BYTES_SERVED, bytes);
              done.accept(new Body.Shipment(Arrays.copyOf(tickets, values.size()), values, false));
            });
    for (BulkRead.Read read : reads) {
      read.start(
          work,
          (value, number) -> {
            tickets[values.size()] = ticketBase + number;
            values.add(value);
          },
          all::tick);
    }
    all.tick();
  }
}
