package io.steadytail.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.core.ValueType;
import io.steadytail.faults.history.Op;
import io.steadytail.faults.history.Recorder;
import io.steadytail.protocol.map.Slots;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Records scans and backups as reads that last from the listing's start to its end. */
record Listings(Recorder recorder, Workload workload, Calls calls, Ledgers ledgers) {
  private static final int BACKUP_HEADER_BYTES = 32;
  private static final int END = -1;
  private static final int DELETION = -2;
  private static final int RELISTING = -3;
  private static final int CHECKPOINT = -4;

  /**
   * A key that exists throughout is listed once. So one that is left out counts as read absent, and
   * one that is listed twice as garbled. Returns whether the scan was completed.
   */
  boolean scan(SteadytailClient client, BooleanSupplier goOn) {
    List<String> keys = workload.lastingKeys();
    long start = recorder.now();
    Map<String, Integer> listed = new HashMap<>();
    for (long cursor = 0; goOn.getAsBoolean(); LockSupport.parkNanos(20_000_000)) {
      try {
        var page = client.scan(cursor, 500);
        page.keys().forEach(key -> listed.merge(new String(key, UTF_8), 1, Integer::sum));
        cursor = page.nextCursor();
      } catch (RefusedException _) {
        continue; // A cursor stays valid.
      }
      if (cursor == 0) {
        listed.keySet().stream()
            .filter(key -> key.indexOf(JavaRoute.SPOILT) == 0)
            .forEach(key -> read(key, Op.GARBLED, start, "scan"));
        for (String key : keys) {
          if (listed.getOrDefault(key, 0) != 1) {
            read(key, listed.containsKey(key) ? Op.GARBLED : Op.ABSENT, start, "scan");
          }
        }
        return true;
      }
    }
    return false;
  }

  /** Each key in a backup has a value that it held at some time during the run. */
  void backup(Path file, long start, String prefix) throws IOException {
    Map<String, Long> saved = new HashMap<>();
    Map<String, byte[]> called = new HashMap<>();
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      int partitions = readHeader(in);
      for (int kind = in.readShort(); kind != END; kind = in.readShort()) {
        if (kind == CHECKPOINT) {
          in.skipNBytes((long) in.readInt() + Integer.BYTES);
        } else if (kind == RELISTING) {
          int partition = in.readShort();
          Predicate<String> isIn =
              key -> Slots.of(key.getBytes(UTF_8)) * partitions / Slots.COUNT == partition;
          saved.keySet().removeIf(isIn);
          called.keySet().removeIf(isIn);
        } else if (kind == DELETION) {
          String key = new String(in.readNBytes(in.readShort()), UTF_8);
          saved.remove(key);
          called.remove(key);
        } else {
          int valueBytes = ValueType.lengthOf(in.readInt());
          in.skipNBytes(Long.BYTES); // The expiry.
          String key = new String(in.readNBytes(kind), UTF_8);
          byte[] value = in.readNBytes(valueBytes);
          if (calls.owns(key)) {
            called.put(key, value);
          } else if (!ledgers.owns(key) && key.startsWith(prefix)) {
            saved.put(key, Values.numberOf(key, value));
          }
        }
        in.skipNBytes(Integer.BYTES); // The check.
      }
    }
    Set<String> keys = new HashSet<>(calls.allKeys());
    keys.addAll(called.keySet());
    keys.forEach(key -> calls.recordSaved(key, called.get(key), start, "backup"));
    workload.allKeys().forEach(key -> saved.putIfAbsent(key, Op.ABSENT));
    saved.forEach((key, value) -> read(key, value, start, "backup"));
  }

  /** Returns the count of partitions, which formats before the third don't have. */
  private static int readHeader(DataInputStream in) throws IOException {
    int format = ByteBuffer.wrap(in.readNBytes(BACKUP_HEADER_BYTES)).getInt(Long.BYTES);
    return format < 3 ? 0 : ByteBuffer.wrap(in.readNBytes(24)).getInt(16);
  }

  private void read(String key, long value, long start, String via) {
    recorder.add(new Op(Op.Kind.GET, key, value, Op.Outcome.OK, start, recorder.now(), 0, via));
  }
}
