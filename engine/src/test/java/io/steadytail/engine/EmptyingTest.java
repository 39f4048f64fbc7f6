package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.Store.Put;
import io.steadytail.engine.format.MalformedException;
import io.steadytail.engine.format.Manifest;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.io.Sectors;
import io.steadytail.testkit.KnownBug;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program takes a disk's last byte, and nine keys in ten are then deleted. */
class EmptyingTest {
  private static final int PARTITIONS = 16;
  private static final int LARGE_BYTES = 4 << 20;

  private final List<Integer> lengths = new ArrayList<>();
  private StoreRig rig;
  private Random random;
  private String names = "rider:%032d";

  @AfterEach
  void freeMemory() {
    rig.kill();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void ordinaryValues(int seed) {
    store(seed, 20_000, _ -> 1000);
    fillDisk(false);
    deleteMost();
    awaitRoomForValues();
  }

  @Test
  void valuesSmallerThanTheirKeys() {
    store(1, 60_000, _ -> 16);
    fillDisk(true);
    deleteMost();
  }

  @Test
  void aValueThatFitsNoBlankFile() {
    store(1, 20_000, key -> key % 5000 == 0 ? LARGE_BYTES : 1000);
    rig.rest(240);
    fillDisk(false);
    deleteMost();
    awaitRoomForValues();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void mixedSizes(int seed) {
    int usual = 4 << seed;
    store(seed, 12_000, _ -> random.nextInt(random.nextInt(2000) == 0 ? LARGE_BYTES : usual));
    fillDisk(seed % 2 == 0);
    deleteMost();
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "1000, false", "16, true", "16, false"})
  void deletesOfAbsentKeysLeaveRoomForOthers(int valueBytes, boolean asCopies) {
    store(1, 20_000, _ -> valueBytes);
    fillDisk(true);
    int taken = 0;
    for (int key = 0; key < 60_000; key++) {
      if (asCopies || rig.store.room(true, true) == Put.ACCEPTED) {
        Put answer = rig.store.put(0, rig.item(name(-1 - key).repeat(4), null), Work.FOREGROUND);
        assertThat(asCopies || answer == Put.ACCEPTED).as("what was admitted is taken").isTrue();
        taken += answer == Put.ACCEPTED ? 1 : 0;
      }
      if (key % 50 == 0) {
        rig.sync();
        rig.world.runFor(Duration.ofMillis(20));
      }
    }

    assertThat(taken).isGreaterThan(200);
    deleteMost();
  }

  /** Release 0.2.0 kept three blank files, however many keys it held. */
  @ParameterizedTest
  @CsvSource({"1, 1000", "9, 500", "3, 200"})
  void aDiskThatWasFullBeforeItHadAReserve(int seed, int valueBytes) throws Exception {
    store(seed, 40_000, _ -> valueBytes);
    fillDiskWithoutReserve();
    deleteMost();
    purge();
    awaitRoomForValues();
  }

  /** As another shard does when it makes its own reserve. */
  @ParameterizedTest
  @ValueSource(ints = {16, 1000})
  void aDiskThatFillsJustAsTheStoreOpens(int valueBytes) {
    store(1, 20_000, _ -> valueBytes);
    rig.kill();
    rig.open();
    fillDisk(true);
    deleteMost();
  }

  /** Opening must then write an image, for which only the reserve has room. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aDamagedRunOnAFullDiskStillOpensWithAllThatIsIntact(int seed) {
    store(seed, 20_000, _ -> 100);
    fillDisk(true);
    rig.put(0, name(0), null);
    rig.sync();
    rig.kill();
    String run =
        rig.disk.fileNames().stream()
            .filter(name -> name.startsWith("run-"))
            .max(Comparator.comparingLong(rig.disk::size))
            .orElseThrow();
    rig.disk.flipBit(run, 8 * 4200);
    rig.disk.failWrites(0.02);
    for (int cuts = 1; cuts < seed * seed; cuts++) {
      rig.beginOpening();
      rig.world.runFor(Duration.ofMillis(random.nextInt(150)));
      rig.kill();
      rig.disk.powerLoss();
    }
    rig.open();

    assertThat(rig.store.integrity().hasLostKeys()).isTrue();
    assertThat(rig.store.stats().values()).as("all but one block").isGreaterThan(15_000);
    assertThat(rig.store.stats().tombstones()).as("from the end of the log").isOne();
    rig.await(() -> rig.store.room(false, true) == Put.ACCEPTED);
    rig.put(1, name(1), null);
    rig.sync();
  }

  /** Each delete then takes more room than it frees, and there is none for an image. */
  @Test
  void tinyValuesOnADiskThatWasFullBeforeItHadAReserve() throws Exception {
    store(6, 40_000, _ -> 16);
    fillDiskWithoutReserve();
    KnownBug.expectFailure("trouble=DISK_FULL", this::deleteMost);

    rig.disk.capacity(rig.disk.usedBytes() + 40_000 * 100);
    deleteMost();
  }

  /** An open bug: the reserve is blank files, which such a disk has no room to overwrite. */
  @Test
  void aFullDiskThatCopiesOnWrite() throws Exception {
    store(1, 2000, _ -> 1000);
    rig.disk.copyOnWrite();
    fillDisk(true);
    KnownBug.expectFailure(
        "diskFull=true, trouble=DISK_FAILING",
        () -> {
          rig.await(() -> rig.store.room(false, true) == Put.ACCEPTED);
          rig.put(1, name(1), null);
          rig.sync();
        });

    rig.disk.capacity(2 * rig.disk.usedBytes());
    rig.await(() -> !rig.store.trouble().stopsLog());
    deleteMost();
  }

  /** The image then holds the blank files, and counts only once the removals are in the log. */
  @Test
  void aPurgeThatBeginsAsAnImageEnds() {
    names = "%0200d";
    store(1, 40_000, _ -> 16);
    fillDisk(false);
    deleteMost();
    BooleanSupplier imageIsEnding = () -> unlistedRuns() >= 12;
    for (int key = 1; !imageIsEnding.getAsBoolean(); key++) {
      assertThat(key).as("an image is written").isLessThan(200_000);
      if (key % 10 != 0 && rig.store.room(false, true) == Put.ACCEPTED) {
        rig.put(key % PARTITIONS, name(key % 40_000), null);
      }
      if (key % 100 == 0) {
        rig.world.runUntil(imageIsEnding, Duration.ofMillis(50));
      }
    }
    purge();
    awaitRoomForValues();
  }

  private long unlistedRuns() {
    return rig.disk.fileNames().stream().filter(name -> name.startsWith("run-")).count()
        - rig.store.stats().runs();
  }

  @Test
  void cleaningOfTinyValuesComesToRest() {
    names = "%d";
    store(1, 150_000, _ -> 1);
    fillDisk(true);
    rig.rest(60);
    long moved = rig.store.stats().movedBytes();
    rig.rest(30);

    assertThat(moved).isPositive();
    assertThat(rig.store.stats().movedBytes()).as("moved at rest").isEqualTo(moved);
  }

  private void store(int seed, int keys, IntUnaryOperator length) {
    random = new Random(seed);
    rig = new StoreRig(seed);
    rig.settings = EngineSettings.defaults(1 << 20, 64 << 20);
    rig.open();
    for (int key = 0; key < keys; key++) {
      lengths.add(length.applyAsInt(key));
      rig.put(key % PARTITIONS, name(key), value(key, lengths.get(key)));
      if (key % 100 == 99) {
        rig.sync();
        rig.world.runFor(Duration.ofMillis(50));
      }
    }
    rig.rest(5);
  }

  /** The store first gives back its surplus files, and those are taken too. */
  private void fillDisk(boolean takesWhatIsFreed) {
    for (int round = 0; round < 4; round++) {
      rig.disk.capacity(takesWhatIsFreed ? 0 : rig.disk.usedBytes());
      rig.rest(2);
    }
  }

  private void fillDiskWithoutReserve() throws MalformedException {
    rig.kill();
    blankFiles().stream().skip(3).forEach(rig.disk::remove);
    rig.disk.capacity(rig.disk.usedBytes());
    rig.open();
  }

  private void deleteMost() {
    var doomed = new ArrayList<Integer>();
    for (int key = 0; key < lengths.size(); key++) {
      if (key % 10 != 0) {
        doomed.add(key);
      }
    }
    Collections.shuffle(doomed, random);
    for (int key : doomed) {
      rig.await(() -> rig.store.room(false, true) == Put.ACCEPTED);
      assertThat(rig.store.put(key % PARTITIONS, rig.item(name(key), null), Work.FOREGROUND))
          .isEqualTo(Put.ACCEPTED);
      if (random.nextInt(20) == 0) {
        rig.store.replication().putState(key % PARTITIONS, value(key, 300));
        rig.sync();
        rig.world.runFor(Duration.ofMillis(5));
        assertThat(rig.store.trouble().stopsLog()).as("the log is stuck").isFalse();
      }
      if (random.nextInt(8000) == 0) {
        rig.sync();
        rig.powerCycle();
      }
    }
    rig.sync();
    rig.powerCycle();
    assertThat(rig.store.integrity().hasLostKeys()).isFalse();
    for (int key = 0; key < lengths.size(); key++) {
      assertThat(rig.read(key % PARTITIONS, name(key)))
          .isEqualTo(key % 10 == 0 ? value(key, lengths.get(key)) : null);
    }
  }

  private void purge() {
    Replication replication = rig.store.replication();
    for (int partition = 0; partition < PARTITIONS; partition++) {
      do {
        rig.await(() -> replication.roomToPurge(256) > 0);
      } while (replication.purgeTombstones(partition, Long.MAX_VALUE, replication.roomToPurge(256))
          > 0);
    }
    rig.sync();
    assertThat(rig.store.stats().tombstones()).isZero();
  }

  private List<String> blankFiles() throws MalformedException {
    byte[] framed = rig.disk.snapshot().files().get("manifest-a");
    var payload = ByteBuffer.allocate(framed.length).order(ByteOrder.LITTLE_ENDIAN);
    for (int at = 0; at < framed.length; at += Sectors.BYTES) {
      payload.put(framed, at, Sectors.PAYLOAD);
    }
    var blanks = new ArrayList<>(rig.disk.fileNames());
    blanks.removeIf(name -> !name.startsWith("log-"));
    for (SegmentInfo segment : Manifest.decode(payload.flip()).segments()) {
      blanks.remove(SegmentInfo.name(segment.fileId()));
    }
    return blanks;
  }

  private void awaitRoomForValues() {
    rig.await(() -> rig.store.room(true, false) == Put.ACCEPTED);
  }

  private String name(int key) {
    return names.formatted(key);
  }
}
