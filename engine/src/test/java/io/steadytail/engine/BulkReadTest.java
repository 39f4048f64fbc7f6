package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.value;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.log.BulkRead;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BulkReadTest {
  private static final int KEYS = 8000;
  private static final int PARTITIONS = 16;

  private final StoreRig rig = new StoreRig(9);
  private final List<Entry> listed = new ArrayList<>();
  private BulkRead values;

  @BeforeEach
  void fill() {
    rig.settings = EngineSettings.defaults(0, 64 << 20);
    rig.open();
    for (int key = 0; key < KEYS; key++) {
      rig.put(key % PARTITIONS, "key" + key, valueOf(key));
    }
    rig.sync();
    values = rig.store.replication().newBulkRead();
  }

  @AfterEach
  void freeMemory() {
    rig.kill();
  }

  @Test
  void theValuesOfSeveralPartitionsShareTheirReads() {
    list(4, Long.MAX_VALUE);

    assertThat(readAndCheck()).hasSizeGreaterThan(KEYS / 4 - 10);
    assertThat(rig.store.stats().valueDiskReads()).isLessThan(KEYS / 4 / 40);
  }

  @Test
  void aValueIsTheOneThatWasListed() {
    list(4, Long.MAX_VALUE);
    rig.put(1, "key17", value(-1, valueOf(17).length));
    rig.sync();

    assertThat(readAndCheck()).contains(17);
  }

  @Test
  void valuesWhoseSegmentsHaveGoneAreLeftOut() {
    list(PARTITIONS, Long.MAX_VALUE);
    for (int round = 0; round < 4; round++) {
      for (int key = 0; key < KEYS; key++) {
        rig.put(key % PARTITIONS, "key" + key, value(-1, valueOf(key).length));
      }
      rig.sync();
      rig.rest(5);
    }

    assertThat(readAndCheck()).isEmpty();
  }

  @Test
  void pagesEndAtTheSequenceNumberAskedFor() {
    assertThat(list(PARTITIONS, 1000).next().sequence()).isEqualTo(1000);

    assertThat(readAndCheck()).hasSize(1000).allMatch(key -> key < 1000);
  }

  @Test
  void damageCostsOnlyTheValuesThatItHitAndASingleReadReportsIt() {
    String log =
        rig.disk.fileNames().stream()
            .filter(name -> name.startsWith("log-"))
            .min(Comparator.comparingInt(name -> Integer.parseInt(name.substring(4))))
            .orElseThrow();
    rig.disk.flipBit(log, 8L * 20_000);
    list(PARTITIONS, Long.MAX_VALUE);

    Set<Integer> given = readAndCheck();

    assertThat(KEYS - given.size()).isBetween(1, 12);
    for (int key = 0; key < KEYS; key++) {
      if (!given.contains(key)) {
        assertThat(readSingly(key)).isNull();
        assertThat(rig.reportedDamage).contains(key % PARTITIONS + "/key" + key);
      }
    }
  }

  /** Returns the last partition's page. */
  private Replication.Changes list(int partitions, long upTo) {
    Replication.Changes page = null;
    for (int partition = 0; partition < partitions; partition++) {
      page = rig.store.replication().changesToRead(partition, 0, upTo, KEYS, values);
      listed.addAll(page.entries());
    }
    return page;
  }

  /** Returns the keys whose values it got. */
  private Set<Integer> readAndCheck() {
    Map<Integer, byte[]> given = new HashMap<>();
    for (BulkRead.Read read = values.next(); read != null; read = values.next()) {
      boolean[] done = {false};
      read.start(
          Work.REPAIR, (value, number) -> given.put(keyOf(number), value), () -> done[0] = true);
      rig.await(() -> done[0]);
    }
    given.forEach((key, value) -> assertThat(value).isEqualTo(valueOf(key)));
    return given.keySet();
  }

  private int keyOf(int number) {
    return Integer.parseInt(new String(listed.get(number).key(), UTF_8).substring(3));
  }

  private byte[] readSingly(int key) {
    List<byte[]> answers = new ArrayList<>();
    rig.store.readValue(
        key % PARTITIONS, bytes("key" + key), Work.REPAIR, Long.MAX_VALUE, answers::add);
    rig.await(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  private static byte[] valueOf(int key) {
    return value(key, key % 61);
  }
}
