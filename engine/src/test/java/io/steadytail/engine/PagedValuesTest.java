package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.engine.index.Root;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PagedValuesTest {
  private static final String KEY = "cell";

  private StoreRig rig = new StoreRig(1).open();
  private String key = KEY;

  /** The pages of each version that was put. */
  private final Map<Version, List<byte[]>> versions = new HashMap<>();

  private Version version = Version.ABSENT;
  private long steps;

  @Test
  void aPowerCutLeavesOneWholeVersionAndNoStrayPage() {
    for (int seed = 0; seed < 25; seed++) {
      rig = new StoreRig(seed).open();
      var random = new SplittableRandom(seed);
      putWhole(seed == 0 ? 3000 : 20);
      rig.sync();
      for (int i = random.nextInt(400); i > 0; i--) {
        int count = Math.max(1, pages().size() + random.nextInt(-3, 4));
        patch(count, random.nextInt(count));
        rig.world.runFor(Duration.ofNanos(random.nextInt(300_000)));
      }

      rig.powerCycle();
      rig.rest(2);

      version = rig.store.get(0, bytes(key)).version();
      assertHoldsTheLastVersion();
      assertThat(entriesOfPages()).isEqualTo(pages().size() + 1);
    }
  }

  /** Each page repeats the key. A batch of 36,000 would need a file that no manifest can name. */
  @ParameterizedTest
  @CsvSource({"25000, ACCEPTED", "36000, BUSY"})
  void noBatchOfEmptyPagesCostsTheStoreItsOtherKeys(int count, Store.Put verdict) {
    putWhole(3);
    byte[] longKey = new byte[Limits.MAX_KEY_BYTES];
    var empty = all(Collections.nCopies(count, new byte[0]));
    var patch = new Patch(Version.ABSENT, 0, count, 100, bytes("head"), empty, Patch.NO_NOTES);
    var trimmed = new Item(longKey, next(), Item.NEVER, patch.encode(), ValueType.PAGED_SET);

    Store.Put put = rig.store.put(0, trimmed, Work.FOREGROUND);
    rig.sync();
    rig.rest(2);
    rig.powerCycle();

    assertHoldsTheLastVersion();
    assertThat(put).isEqualTo(verdict);
  }

  /** They are more than may wait for the disk. */
  @Test
  void emptyPagesAreNotReadFromTheDisk() {
    version = next();
    List<byte[]> trimmed = new ArrayList<>(Collections.nCopies(20_000, new byte[0]));
    trimmed.set(7, newPage(7));
    versions.put(version, trimmed);
    var patch = new Patch(Version.ABSENT, 0, 20_000, 100, bytes("h"), all(trimmed), Patch.NO_NOTES);
    put(new Item(bytes(key), version, Item.NEVER, patch.encode(), ValueType.PAGED_SET));
    rig.sync();
    rig.powerCycle();
    var layout = rig.store.paged().layout(0, bytes(key), View.DURABLE);
    List<Patch> read = new ArrayList<>();

    rig.store
        .paged()
        .read(0, layout, View.DURABLE, layout.allPages(), Work.REPAIR, Long.MAX_VALUE, read::add);
    rig.await(() -> !read.isEmpty());

    assertThat(read).doesNotContainNull();
    assertThat(read.getFirst().pages().values().toArray()).isEqualTo(trimmed.toArray());
  }

  @Test
  void aPatchLogsItsPagesAndNoOthers() {
    putWhole(200);
    rig.sync();
    long before = rig.store.stats().ingestedBytes();

    patch(200, 7);
    rig.sync();

    assertThat(rig.store.stats().ingestedBytes() - before).isLessThan(2L * pages().get(7).length);
    assertHoldsTheLastVersion();
  }

  @Test
  void listingsAndCountsShowOneKeyOfTheLengthThatClientsGet() {
    key = "k".repeat(Limits.MAX_KEY_BYTES);
    putWhole(30);
    rig.sync();
    rig.powerCycle();

    assertThat(rig.store.stats().values()).isEqualTo(1);
    assertThat(rig.store.size(0).values()).isEqualTo(1);
    assertThat(rig.store.size(0).liveBytes()).isGreaterThan(30 * 100);
    assertThat(rig.scanAll(0, 10)).singleElement().returns(30 * 100, Entry::valueBytes);
    assertThat(rig.store.replication().changesAfter(0, 0, 100).entries()).hasSize(1);
    assertHoldsTheLastVersion();
  }

  @Test
  void aReadingIsOfOneVersionThoughPatchesLandMeanwhile() {
    putWhole(300);
    rig.sync();
    rig.powerCycle();
    List<byte[]> expected = pages();
    var layout = rig.store.paged().layout(0, bytes(key), View.DURABLE);
    List<Patch> read = new ArrayList<>();
    rig.store
        .paged()
        .read(0, layout, View.DURABLE, layout.allPages(), Work.REPAIR, Long.MAX_VALUE, read::add);

    patch(300, 299);
    rig.store.hurry();
    rig.await(() -> !read.isEmpty());

    assertThat(read.getFirst().pages().values()).containsExactlyElementsOf(expected);
  }

  @Test
  void aPlainWriteADeleteAndADropEachFreeThePages() {
    List<Runnable> ends =
        List.of(
            () -> put(new Item(bytes(key), next(), Item.NEVER, bytes("plain"))),
            () -> put(Item.tombstone(bytes(key), next())),
            () -> rig.store.replication().drop(0));
    for (Runnable end : ends) {
      for (boolean waits : List.of(true, false)) {
        putWhole(600);
        if (waits) {
          rig.sync();
        }
        end.run();
        rig.rest(2);

        assertThat(entriesOfPages()).isZero();
      }
    }
  }

  @Test
  void pagesThatACrashHasLeftAreFreedAfterTheStart() {
    putWhole(600);
    rig.sync();
    rig.sliceDelayNanos = work -> work == Work.COMPACTION ? Duration.ofHours(1).toNanos() : 0;
    put(Item.tombstone(bytes(key), next()));
    rig.sync();
    assertThat(entriesOfPages()).isPositive();

    rig.sliceDelayNanos = _ -> 0;
    rig.powerCycle();
    rig.rest(2);

    assertThat(entriesOfPages()).isZero();
  }

  @Test
  void anExpiredValueTakesThePatchThatRenewedIt() {
    putWhole(10);
    put(Item.tombstone(bytes(key), version.expired()));
    rig.rest(2);
    rig.powerCycle();
    rig.rest(2);

    patch(10, 3);
    rig.sync();

    assertHoldsTheLastVersion();
  }

  @Test
  void anExpiredValuesPagesGoWithItsTombstone() {
    putWhole(10);
    put(Item.tombstone(bytes(key), version.expired()));
    rig.rest(2);

    rig.store.replication().purgeTombstones(0, Long.MAX_VALUE, 10);
    rig.rest(2);

    assertThat(entriesOfPages()).isZero();
  }

  @Test
  void aPatchOfAnyOtherVersionLacksItsBase() {
    putWhole(10);
    Item missed = patchOf(10, 1);
    Item next = patchOf(10, 2);

    assertThat(rig.store.paged().lacksBaseOf(0, missed)).isFalse();
    assertThat(rig.store.paged().lacksBaseOf(0, next)).isTrue();
    put(Item.tombstone(bytes(key), missed.version().expired()));
    assertThat(rig.store.paged().lacksBaseOf(0, next)).isTrue();
    assertThat(rig.store.paged().lacksBaseOf(0, missed)).as("it is passed over").isFalse();
  }

  @Test
  void aPatchOfAnotherValueWithTheSameVersionLacksItsBase() {
    putWhole(10);
    versions.put(version, pages().reversed());

    assertThat(rig.store.paged().lacksBaseOf(0, patchOf(10, 1))).isTrue();
  }

  @Test
  void aPowerCutDuringACopyLeavesTheOldValueOrTheNewAndNoStrayPage() {
    int swapped = 0;
    for (int seed = 0; seed < 30; seed++) {
      rig = new StoreRig(seed).open();
      var random = new SplittableRandom(seed);
      putWhole(40);
      for (int copies = 1 + random.nextInt(3); copies > 0; copies--) {
        rig.rest(1);
        stageWhole(20 + random.nextInt(300));
      }
      Version last = version;
      rig.world.runFor(Duration.ofNanos(random.nextInt(1_000_000)));

      rig.powerCycle();
      rig.rest(2);

      version = rig.store.get(0, bytes(key)).version();
      swapped += version.equals(last) ? 1 : 0;
      assertHoldsTheLastVersion();
      assertThat(entriesOfPages()).isEqualTo(pages().size() + 1);
      patch(pages().size(), 3);
      rig.sync();
      assertHoldsTheLastVersion();
    }
    assertThat(swapped).isBetween(3, 27);
  }

  @Test
  void aValueThatIsPutBeforeACopysFirstPartIsUntouchedByIt() {
    Staging staging = rig.store.paged().stage(0, bytes(key));
    putWhole(10);

    staging.put(Map.of(3, newPage(99)), version, 20, Work.REPAIR);
    staging.close();
    rig.rest(2);

    assertHoldsTheLastVersion();
    assertThat(entriesOfPages()).isEqualTo(pages().size() + 1);
  }

  @Test
  void aCopyThatIsGivenUpLeavesNoPageAndAWholePutMeanwhileIsUntouched() {
    Staging staging = rig.store.paged().stage(0, bytes(key));
    staging.put(Map.of(2, newPage(2), 70, newPage(70)), next(), 100, Work.REPAIR);
    putWhole(10);
    assertThat(rig.store.paged().stage(0, bytes(key))).isNull();

    staging.close();
    rig.rest(2);

    assertHoldsTheLastVersion();
    assertThat(entriesOfPages()).isEqualTo(11);
  }

  @Test
  void aValueThatHasLostAChangeIsLostAsAWhole() {
    putWhole(10);
    rig.put(0, "other", bytes("kept"));
    rig.sync();
    patch(10, 1);
    rig.sync();
    byte[] lost = pages().get(1);
    patch(10, 2);
    rig.sync();
    rig.kill();

    flipBitIn(lost);
    rig.open();

    assertThat(rig.store.integrity().hasLostKeys()).isTrue();
    assertThat(rig.store.get(0, bytes(key))).isNull();
    assertThat(entriesOfPages()).isZero();
    assertThat(rig.read(0, "other")).isEqualTo(bytes("kept"));
  }

  @Test
  void aDamagedPageCountsAgainstItsKeyUntilAWholeCopyComes() {
    putWhole(100);
    rig.rest(30);
    rig.powerCycle();
    flipBitIn(pages().get(40));

    assertThat(rig.read(0, key)).isNull();
    assertThat(rig.reportedDamage).containsExactly("0/" + key);
    assertThat(rig.store.integrity().damagedValues(0)).isEqualTo(1);
    assertThat(rig.store.integrity().isValueLost(0, bytes(key))).isTrue();
    Version damaged = version;
    assertThat(rig.store.paged().lacksBaseOf(0, patchOf(100, 1))).isTrue();

    version = damaged;
    put(item(Version.ABSENT, pages().size(), all(pages())));
    rig.sync();

    assertThat(rig.store.integrity().damagedValues(0)).isZero();
    assertHoldsTheLastVersion();
  }

  @Test
  void aPatchThatWasOnItsWayDoesNotHideDamage() {
    putWhole(100);
    rig.rest(30);
    rig.powerCycle();
    flipBitIn(pages().get(40));
    rig.disk.failSyncs(1);
    patch(100, 1);

    assertThat(rig.read(0, key)).isNull();
    rig.disk.heal();
    rig.sync();

    assertThat(rig.store.get(0, bytes(key)).version()).isEqualTo(version);
    assertThat(rig.store.integrity().damagedValues(0)).isEqualTo(1);
  }

  private void assertHoldsTheLastVersion() {
    assertThat(Patch.decode(rig.read(0, key)).pages().values()).containsExactlyElementsOf(pages());
  }

  /** A few bytes are less likely to lie across two sectors. */
  private void flipBitIn(byte[] page) {
    rig.flipBitIn("log-", Arrays.copyOf(page, 8));
  }

  private long entriesOfPages() {
    Store.PartitionSize size = rig.store.size(Records.pagesOf(0));
    return size.values() + size.tombstones();
  }

  private List<byte[]> pages() {
    return versions.get(version);
  }

  private Version next() {
    steps += 2;
    return new Version(1, 1, steps);
  }

  private void putWhole(int count) {
    version = next();
    versions.put(version, IntStream.range(0, count).mapToObj(this::newPage).toList());
    put(item(Version.ABSENT, count, all(pages())));
  }

  /** The source shrinks by a few pages during the copy. */
  private void stageWhole(int count) {
    version = next();
    versions.put(version, IntStream.range(0, count).mapToObj(this::newPage).toList());
    Staging staging = rig.store.paged().stage(0, bytes(key));
    SortedMap<Integer, byte[]> all = all(pages());
    all.put(count + 2, newPage(0));
    assertThat(staging.put(all, version, count + 3, Work.REPAIR)).isEqualTo(Store.Put.ACCEPTED);
    rig.sync();
    rig.store.putStaged(item(version, count, new TreeMap<>()), staging, Work.REPAIR);
  }

  private void put(Item item) {
    assertThat(rig.store.put(0, item, Work.FOREGROUND)).isEqualTo(Store.Put.ACCEPTED);
  }

  private void patch(int count, int changed) {
    var group = new Group(0, List.of(patchOf(count, changed)), true, Records.END, bytes("s"));
    assertThat(rig.store.putTogether(group, true)).isEqualTo(Store.Put.ACCEPTED);
  }

  private Item patchOf(int count, int changed) {
    Version base = version;
    List<byte[]> old = pages();
    version = next();
    SortedMap<Integer, byte[]> news = new TreeMap<>(Map.of(changed, newPage(changed)));
    IntStream.range(old.size(), count).forEach(number -> news.put(number, newPage(number)));
    versions.put(
        version,
        IntStream.range(0, count)
            .mapToObj(i -> news.containsKey(i) ? news.get(i) : old.get(i))
            .toList());
    return item(base, count, news);
  }

  private byte[] newPage(int number) {
    return value(steps << 20 | number, 100);
  }

  private static SortedMap<Integer, byte[]> all(List<byte[]> pages) {
    SortedMap<Integer, byte[]> all = new TreeMap<>();
    pages.forEach(page -> all.put(all.size(), page));
    return all;
  }

  private Item item(Version base, int count, SortedMap<Integer, byte[]> pages) {
    List<byte[]> old = versions.getOrDefault(base, List.of());
    long sum = IntStream.range(0, old.size()).mapToLong(i -> Root.termOf(i, old.get(i))).sum();
    var patch = new Patch(base, sum, count, 100 * count, bytes("head"), pages, Patch.NO_NOTES);
    return new Item(bytes(key), version, Item.NEVER, patch.encode(), ValueType.PAGED_SET);
  }
}
