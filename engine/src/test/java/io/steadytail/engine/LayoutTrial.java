package io.steadytail.engine;

import io.steadytail.engine.log.BulkRead;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Counts the reads that copying would take, once the log has turned over. */
class LayoutTrial {
  private static final int KEYS = 200_000;

  @Test
  void count() {
    for (int partitions : new int[] {512, 6}) {
      for (boolean uniform : new boolean[] {false, true}) {
        for (int groupBytes : partitions == 6 ? new int[] {0} : new int[] {0, 16 << 20}) {
          System.setProperty("steadytail.groupBytes", "" + groupBytes);
          StoreRig rig = filled(partitions, uniform);
          EngineStats stats = rig.store.stats();
          System.out.printf(
              "TRIAL %d partitions, uniform %b, groups of %d: written %.2f;"
                  + " one at a time %s; a fifth abreast %s; all abreast %s%n",
              partitions,
              uniform,
              groupBytes,
              (double) stats.writtenBytes() / stats.ingestedBytes(),
              reads(rig, 1, 64),
              reads(rig, partitions / 5, 128),
              reads(rig, partitions, 128));
          rig.kill();
        }
      }
    }
  }

  private static StoreRig filled(int partitions, boolean uniform) {
    StoreRig rig = new StoreRig(1);
    rig.settings = EngineSettings.defaults(0, 64 << 20);
    rig.open();
    Random random = new Random(1);
    for (int i = 0; i < 3 * KEYS; i++) {
      int drawn = uniform ? random.nextInt(KEYS) : (int) Math.pow(KEYS, random.nextDouble());
      int key = i < KEYS ? i : (int) (drawn * 7919L % KEYS);
      rig.put(new Random(key * 0x9e3779b97f4a7c15L).nextInt(partitions), "k" + key, new byte[1024]);
      if (i % 50 == 0) {
        rig.sync();
      }
      if (i % 5000 == 0) {
        rig.rest(1);
      }
    }
    return rig;
  }

  private static String reads(StoreRig rig, int abreast, int page) {
    Replication store = rig.store.replication();
    double values = 0;
    double reads = 0;
    double bytes = 0;
    long after = 0;
    for (boolean last = false; !last; ) {
      BulkRead bulk = store.newBulkRead();
      var first = store.changesToRead(0, after, Long.MAX_VALUE, page, bulk);
      for (int partition = 1; partition < abreast; partition++) {
        store.changesToRead(partition, after, first.next().sequence(), KEYS, bulk);
      }
      int alone = bulk.size();
      for (BulkRead.Read read = bulk.next(); read != null; read = bulk.next()) {
        alone -= read.values();
        reads++;
        bytes += read.cost().readBytes() + 512;
      }
      values += bulk.size();
      reads += alone;
      bytes += 1540L * alone;
      after = first.next().sequence();
      last = first.last();
    }
    return "%.3f reads, %.1f KB".formatted(reads / values, bytes / values / 1000);
  }
}
