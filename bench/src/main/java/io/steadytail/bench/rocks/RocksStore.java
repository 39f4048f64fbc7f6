package io.steadytail.bench.rocks;

import io.steadytail.bench.rocks.Rows.Row;
import io.steadytail.core.Item;
import io.steadytail.core.Loop;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Position;
import io.steadytail.engine.Store;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Holder;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/**
 * A store on RocksDB, made to give RocksDB its best case on reads and writes.
 *
 * <p>So it keeps no index by sequence number or expiry, and scans a partition for those. It also
 * falls short of the contract where a benchmark doesn't look: removals show only once durable,
 * history ends at each opening, and damage stops the process.
 */
final class RocksStore implements Store, AutoCloseable {
  private static final byte[] SEQUENCE_KEY = {};

  private final ReadOptions anywhere = new ReadOptions();
  private final ReadOptions inMemory = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER);
  private final ExecutorService readers = Executors.newFixedThreadPool(8);
  private final Map<ByteBuffer, Version> pending = new HashMap<>();
  private final Map<Integer, byte[]> recoveredStates = new TreeMap<>();
  private final Loop loop;
  private final RocksTables tables;
  private final RocksCommits commits;
  private final long opening;
  private long lastSequence;
  private long durableSequence;

  RocksStore(Loop loop, RocksTables tables) {
    this.loop = loop;
    this.tables = tables;
    opening = loop.random().nextLong();
    try (RocksIterator at = tables.db.newIterator(tables.states)) {
      for (at.seekToFirst(); at.isValid(); at.next()) {
        if (at.key().length == 0) {
          lastSequence = ByteBuffer.wrap(at.value()).getLong();
        } else {
          recoveredStates.put((int) ByteBuffer.wrap(at.key()).getLong(), at.value());
        }
      }
    }
    durableSequence = lastSequence;
    commits =
        new RocksCommits(
            loop, tables.db, batch -> batch.put(tables.states, SEQUENCE_KEY, bytes(lastSequence)));
  }

  @Override
  public @Nullable Entry get(int partition, byte[] key) {
    byte[] encoded = tables.get(tables.entries, anywhere, Rows.key(partition, key));
    return encoded == null ? null : Rows.entry(key, encoded);
  }

  @Override
  public Version newestAccepted(int partition, byte[] key) {
    Version waiting = pending.get(ByteBuffer.wrap(Rows.key(partition, key)));
    if (waiting != null) {
      return waiting;
    }
    Entry entry = get(partition, key);
    return entry == null ? Version.ABSENT : entry.version();
  }

  @Override
  public byte @Nullable [] cachedValue(int partition, byte[] key) {
    // It also fetches the value if that is in memory, and a miss costs no exception.
    var found = new Holder<byte[]>();
    tables.db.keyMayExist(tables.values, inMemory, Rows.key(partition, key), found);
    return found.getValue();
  }

  @Override
  public void readValue(
      int partition, byte[] key, Work work, long deadlineNanos, Consumer<byte @Nullable []> done) {
    Snapshot now = tables.db.getSnapshot();
    readers.execute(
        () -> {
          try (var options = new ReadOptions().setSnapshot(now)) {
            boolean late = loop.nowNanos() > deadlineNanos;
            byte[] value =
                late ? null : tables.get(tables.values, options, Rows.key(partition, key));
            loop.execute(() -> done.accept(value));
          } finally {
            tables.db.releaseSnapshot(now);
          }
        });
  }

  @Override
  public Put put(int partition, Item item, Work work) {
    if (newestAccepted(partition, item.key()).isAtLeast(item.version())) {
      return Put.ACCEPTED;
    }
    if (commits.isBackedUp()) {
      return Put.BUSY;
    }
    byte[] key = Rows.key(partition, item.key());
    long sequence = ++lastSequence;
    pending.put(ByteBuffer.wrap(key), item.version());
    commits.add(
        batch -> {
          batch.put(tables.entries, key, Rows.encode(item, sequence));
          if (item.value() == null) {
            batch.delete(tables.values, key);
          } else {
            batch.put(tables.values, key, item.value());
          }
        });
    commits.whenDurable(
        () -> {
          pending.remove(ByteBuffer.wrap(key), item.version());
          durableSequence = sequence;
        });
    return Put.ACCEPTED;
  }

  @Override
  public Put room(boolean newKey, boolean tombstone) {
    return commits.isBackedUp() ? Put.BUSY : Put.ACCEPTED;
  }

  @Override
  public void whenDurable(Runnable task) {
    commits.whenDurable(task);
  }

  @Override
  public Position head() {
    return new Position(opening, durableSequence);
  }

  @Override
  public boolean hasReached(Position position) {
    return position.equals(Position.START)
        || (position.opening() == opening && position.sequence() <= durableSequence);
  }

  @Override
  public Changes changesAfter(int partition, long sequence, int limit) {
    List<Row> rows =
        tables.rows(partition, 0).stream()
            .filter(row -> row.sequence() > sequence)
            .sorted(Comparator.comparingLong(Row::sequence))
            .toList();
    boolean last = rows.size() <= limit;
    Position next = last ? head() : new Position(opening, rows.get(limit - 1).sequence());
    return new Changes(rows.stream().limit(limit).map(Row::entry).toList(), next, last);
  }

  @Override
  public Page scan(int partition, long fromPlace, int limit) {
    List<Row> rows = tables.rows(partition, fromPlace);
    long next = rows.size() <= limit ? KeyOrder.END : rows.get(limit - 1).place() + 1;
    return new Page(rows.stream().filter(row -> row.place() < next).map(Row::entry).toList(), next);
  }

  @Override
  public List<Entry> expired(int partition, long nowMillis, int limit) {
    return tables.rows(partition, 0).stream()
        .map(Row::entry)
        .filter(entry -> entry.hasExpiry() && entry.expiresAtMillis() <= nowMillis)
        .limit(limit)
        .toList();
  }

  @Override
  public PartitionSize size(int partition) {
    long values = 0;
    long tombstones = 0;
    long bytes = 0;
    long highest = 0;
    for (Row row : tables.rows(partition, 0)) {
      if (row.entry().isTombstone()) {
        tombstones++;
        highest = Math.max(highest, row.entry().version().counter());
      } else {
        values++;
        bytes += row.entry().key().length + row.entry().valueBytes();
      }
    }
    return new PartitionSize(values, tombstones, bytes, highest);
  }

  @Override
  public int purgeTombstones(int partition, long upToSequence, int limit) {
    List<Row> purged =
        tables.rows(partition, 0).stream()
            .filter(row -> row.entry().isTombstone() && row.sequence() <= upToSequence)
            .limit(limit)
            .toList();
    purged.forEach(row -> forget(partition, row.entry().key()));
    return purged.size();
  }

  @Override
  public void forget(int partition, byte[] key) {
    byte[] rowKey = Rows.key(partition, key);
    if (!pending.containsKey(ByteBuffer.wrap(rowKey))) {
      commits.add(batch -> batch.delete(tables.entries, rowKey));
      commits.add(batch -> batch.delete(tables.values, rowKey));
    }
  }

  @Override
  public void drop(int partition) {
    byte[] from = Rows.start(partition, 0);
    byte[] to = Rows.start(partition, KeyOrder.END);
    commits.add(batch -> batch.deleteRange(tables.entries, from, to));
    commits.add(batch -> batch.deleteRange(tables.values, from, to));
  }

  @Override
  public void putState(int partition, byte @Nullable [] state) {
    commits.add(
        state == null
            ? batch -> batch.delete(tables.states, bytes(partition))
            : batch -> batch.put(tables.states, bytes(partition), state));
  }

  @Override
  public Map<Integer, byte[]> recoveredStates() {
    return recoveredStates;
  }

  @Override
  public boolean hasLostKeys() {
    return false;
  }

  @Override
  public void acknowledgeLostKeys() {}

  @Override
  public void onDamage(DamageListener listener) {}

  @Override
  public void close() throws RocksDBException {
    readers.close();
    commits.close();
    tables.close();
  }

  private static byte[] bytes(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }
}
