package io.steadytail.bench.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.bench.rocks.Rows.Row;
import io.steadytail.engine.KeyOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/** One shard's database: a column family each for states, versions and values. */
final class RocksTables implements AutoCloseable {
  final RocksDB db;
  final ColumnFamilyHandle states;
  final ColumnFamilyHandle entries;
  final ColumnFamilyHandle values;

  RocksTables(Path folder, RocksTuning tuning) throws RocksDBException {
    var handles = new ArrayList<ColumnFamilyHandle>();
    var families =
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY),
            new ColumnFamilyDescriptor("entries".getBytes(UTF_8), tuning.entries()),
            new ColumnFamilyDescriptor("values".getBytes(UTF_8), tuning.values()));
    db = RocksDB.open(tuning.database(), folder.toString(), families, handles);
    states = handles.get(0);
    entries = handles.get(1);
    values = handles.get(2);
  }

  /** Null if it is absent, or if the options forbid the disk read that it needs. */
  byte @Nullable [] get(ColumnFamilyHandle family, ReadOptions options, byte[] key) {
    try {
      return db.get(family, options, key);
    } catch (RocksDBException cause) {
      if (cause.getStatus().getCode() == Status.Code.Incomplete) {
        return null;
      }
      throw new IllegalStateException(cause);
    }
  }

  /** A partition's rows from a place onward. */
  List<Row> rows(int partition, long fromPlace) {
    var rows = new ArrayList<Row>();
    try (var end = new Slice(Rows.start(partition, KeyOrder.END));
        var options = new ReadOptions().setIterateUpperBound(end);
        RocksIterator at = db.newIterator(entries, options)) {
      for (at.seek(Rows.start(partition, fromPlace)); at.isValid(); at.next()) {
        rows.add(Rows.row(at.key(), at.value()));
      }
    }
    return rows;
  }

  void holdCompaction(boolean held) throws RocksDBException {
    var options = MutableColumnFamilyOptions.builder().setDisableAutoCompactions(held).build();
    db.setOptions(entries, options);
    db.setOptions(values, options);
  }

  @Override
  public void close() throws RocksDBException {
    try (var options = new FlushOptions()) {
      db.flush(options, List.of(states, entries, values));
    }
    db.closeE();
  }
}
