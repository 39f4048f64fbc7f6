package io.steadytail.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Loop;
import io.steadytail.core.Version;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.log.HighWater;
import io.steadytail.engine.log.Segment;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.UnlimitedPacer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * A real store, opened on a folder with any number of made-up segments. Their values are zeros, and
 * can be read, cleaned and scrubbed like any others. Time is simulated.
 */
final class SyntheticStore implements Loop {

  private static final int PARTITIONS = 8;
  private static final int FIRST_OFFSET = Label.SECTORS * Sectors.PAYLOAD;

  /** Lets cleaning move some 30 MB a second. */
  private static final long SLICE_GAP_NANOS = 1_000_000;

  final SimWorld world = new SimWorld(1);
  final SparseDisk disk = new SparseDisk(world, this);
  final List<String> segmentNames = new ArrayList<>();
  LsmStore store;

  /** Runs each task of the store's loop. */
  Consumer<Runnable> meter = Runnable::run;

  private final Loop loop = world.newLoop();
  private final SplittableRandom random = new SplittableRandom(1);
  private final EngineSettings settings;
  private final byte[] value;
  private final int valuesPerSegment;
  private int keys;
  private long counter = 1;

  /**
   * @param leastLive each segment's live share is drawn between this and 0.9
   */
  SyntheticStore(EngineSettings settings, int segments, int valueBytes, double leastLive) {
    this.settings = settings;
    value = new byte[valueBytes];
    valuesPerSegment = (sectors() * Sectors.PAYLOAD - FIRST_OFFSET) / storedBytes();
    var parts =
        new Parts(
            this,
            disk,
            new UnlimitedPacer(this),
            settings,
            new MemoryBudget(settings, 1),
            StoreRig.CLUSTER,
            (_, _) -> {},
            _ -> {});
    var written = new CompletableFuture<Boolean>();
    Runnable fill =
        () -> {
          for (int i = 0; i < segments; i++) {
            addSegment(parts, random.nextDouble(leastLive, 0.9));
          }
          parts.runs.flush(() -> written.complete(true));
        };
    new Recovery(parts, new HighWater(), fill, written::completeExceptionally).start();
    await(written);
    parts.device.shutDown();
    open();
  }

  void open() {
    var opened = new CompletableFuture<LsmStore>();
    LsmStore.open(
        this,
        disk,
        new UnlimitedPacer(this, work -> work == Work.COMPACTION ? SLICE_GAP_NANOS : 0),
        settings,
        StoreRig.CLUSTER,
        new Completion<>() {
          @Override
          public void succeeded(LsmStore result) {
            opened.complete(result);
          }

          @Override
          public void failed(IOException cause) {
            throw new UncheckedIOException(cause);
          }
        });
    store = await(opened);
  }

  /** Overwrites keys at random, at a steady rate. Once a second it is asked for its figures. */
  void overwrite(int perSecond, int seconds) {
    for (int i = 0; i < perSecond * seconds; i++) {
      int key = random.nextInt(keys);
      var item = new Item(key(key), new Version(++counter, 1, 0), Item.NEVER, value);
      execute(() -> store.put(key % PARTITIONS, item, Work.FOREGROUND));
      if (i % perSecond == 0) {
        execute(store::stats);
      }
      world.runFor(Duration.ofSeconds(1).dividedBy(perSecond));
    }
  }

  /** Reads about so many keys, evenly spread. */
  void checkValues(int count) {
    for (int key = 0; key < keys; key += Math.ceilDiv(keys, count)) {
      var read = new CompletableFuture<byte[]>();
      store.readValue(key % PARTITIONS, key(key), Work.FOREGROUND, Long.MAX_VALUE, read::complete);
      assertThat(await(read)).isEqualTo(value);
    }
    assertThat(store.stats().damagedValues()).isZero();
  }

  @Override
  public long nowNanos() {
    return loop.nowNanos();
  }

  @Override
  public long wallMillis() {
    return loop.wallMillis();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> meter.accept(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, () -> meter.accept(task));
  }

  private void addSegment(Parts parts, double live) {
    int number = parts.catalog.takeNumber();
    var segment = new Segment(new SegmentInfo(number, number, number, sectors(), false, 0), null);
    Label label = parts.catalog.label().forFile(number);
    parts.segments.add(segment);
    segmentNames.add(segment.fileName());
    disk.add(segment.fileName(), segment.sizeBytes(), sector -> sector(label, sector));
    for (int i = 0; i < valuesPerSegment; i++) {
      if (random.nextDouble() < live) {
        parts.memtable.apply(
            new Indexed(
                keys % PARTITIONS,
                sequence(number, i),
                key(keys),
                new Version(1, 1, 0),
                Item.NEVER,
                value.length,
                Location.of(number, FIRST_OFFSET + i * storedBytes())));
        keys++;
      }
    }
  }

  private byte[] sector(Label label, int sector) {
    var bytes = ByteBuffer.allocate(Sectors.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    int start = sector * Sectors.PAYLOAD - FIRST_OFFSET;
    if (start < 0) {
      label.encode(bytes);
    } else {
      for (int i = Math.ceilDiv(start, storedBytes());
          i * storedBytes() < start + Sectors.PAYLOAD;
          i++) {
        bytes.putInt(i * storedBytes() - start, (int) sequence(label.fileId(), i));
      }
    }
    bytes.putLong(Sectors.PAYLOAD, (start < 0 ? Label.STAMP : label.fileId()) + sector);
    var crc = new CRC32C();
    crc.update(bytes.array(), 0, Sectors.BYTES - Integer.BYTES);
    return bytes.putInt(Sectors.BYTES - Integer.BYTES, (int) crc.getValue()).array();
  }

  private long sequence(int segment, int place) {
    return (long) segment * valuesPerSegment + place;
  }

  /** Rounded up, so that no mark spans two sectors. */
  private int storedBytes() {
    return (Math.ceilDiv(value.length, Location.MARK_BYTES) + 1) * Location.MARK_BYTES;
  }

  private int sectors() {
    return settings.maxSegmentBytes() / Sectors.BYTES;
  }

  private static byte[] key(int number) {
    return ByteBuffer.allocate(16).putInt(number).array();
  }

  private <T> T await(CompletableFuture<T> future) {
    assertThat(world.runUntil(future::isDone, Duration.ofMinutes(10))).isTrue();
    return future.join();
  }
}
