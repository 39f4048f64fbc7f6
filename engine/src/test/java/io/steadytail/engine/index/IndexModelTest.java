package io.steadytail.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.format.Caching;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Change.Move;
import io.steadytail.engine.format.Location;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random changes, with keys whose tags collide, against a plain map. */
class IndexModelTest {
  private static final int PARTITIONS = 3;
  private static final List<byte[]> KEYS = keys();

  private record Name(int partition, int key) {}

  private final Map<Name, Indexed> model = new HashMap<>();
  private long usedBytes;
  private final Index index =
      new Index(EngineSettings.tiny(), (sign, _, n) -> usedBytes += (long) sign * n);
  private long sequence;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyWalkAndLookupAgreesWithTheModel(int seed) {
    var random = new SplittableRandom(seed);
    for (int step = 1; step <= 120_000; step++) {
      int key = random.nextInt(1 + random.nextInt(random.nextBoolean() ? 40 : KEYS.size()));
      change(random, new Name(random.nextInt(PARTITIONS), key), step / 20_000 % 2 == 0 ? 10 : 60);
      if (step % 1500 == 0) {
        check(random.nextInt(PARTITIONS), random.nextLong(sequence + 1));
      }
    }
    for (int partition = 0; partition < PARTITIONS; partition++) {
      index.drop(partition);
    }
    while (index.hasDropped()) {
      index.sweepDropped();
    }
    assertThat(index.shareOfBudget()).isZero();
    assertThat(usedBytes).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aWalkThroughMemoryMissesNoEntryThatStays(int seed) {
    var random = new SplittableRandom(seed);
    for (int key = 0; key < KEYS.size(); key++) {
      put(random, new Name(key % PARTITIONS, key));
    }
    long before = sequence;
    var seen = new HashSet<Long>();
    for (long cursor = Index.FIRST_STRETCH; cursor != Index.NO_STRETCH; ) {
      cursor = index.walkStretch(cursor, ref -> seen.add(index.entries.sequence(ref)));
      for (int i = 0; i < 10; i++) {
        int key = random.nextInt(KEYS.size());
        change(random, new Name(key % PARTITIONS, key), 50);
      }
    }
    assertThat(model.values().stream().map(Indexed::sequence).filter(each -> each <= before))
        .hasSizeGreaterThan(100)
        .allMatch(seen::contains);
  }

  private void change(SplittableRandom random, Name name, int removalsInHundred) {
    Indexed old = model.get(name);
    int choice = random.nextInt(100);
    if (random.nextInt(30_000) == 0) {
      index.drop(name.partition);
      model.keySet().removeIf(each -> each.partition == name.partition);
    } else if (random.nextInt(2000) == 0) {
      index.sweepDropped();
    } else if (choice < removalsInHundred) {
      index.remove(name.partition, KEYS.get(name.key), sequence);
      model.remove(name);
    } else if (choice >= 90 && old != null && old.valueBytes() >= 0) {
      long location = Location.of(2, random.nextInt(1 << 20));
      int tag = Entries.tagOf(KeyOrder.hash(old.key()));
      assertThat(index.move(new Move(name.partition, tag, old.sequence(), location))).isTrue();
      model.put(
          name,
          new Indexed(
              old.partition(),
              old.sequence(),
              old.key(),
              old.version(),
              old.expiresAtMillis(),
              old.valueBytes(),
              location));
      index.cached.get(index.find(name.partition, old.key()), true);
    } else {
      put(random, name);
    }
  }

  private void put(SplittableRandom random, Name name) {
    boolean tombstone = random.nextInt(30) == 0;
    var entry =
        new Indexed(
            name.partition,
            ++sequence,
            KEYS.get(name.key),
            new Version(random.nextInt(50) == 0 ? -sequence : sequence, 7, random.nextInt(20) / 18),
            random.nextInt(20) == 0 ? 1 + random.nextLong(2 * sequence) : Item.NEVER,
            tombstone ? -1 : Long.BYTES + random.nextInt(40),
            tombstone ? Location.NONE : Location.of(1, random.nextInt(1 << 20)));
    index.put(entry, KeyOrder.hash(entry.key()), tombstone ? null : valueOf(entry), Caching.WANTED);
    model.put(name, entry);
  }

  private void check(int partition, long point) {
    List<Indexed> all =
        model.values().stream()
            .filter(entry -> entry.partition() == partition)
            .sorted(Comparator.comparingLong(Indexed::sequence))
            .toList();
    for (Indexed entry : all) {
      int ref = index.find(partition, entry.key());
      assertThat(index.entries.location(ref)).isEqualTo(entry.location());
      assertThat(index.entries.version(ref)).isEqualTo(entry.version());
      byte[] cached = index.cached.get(ref, false);
      if (cached != null) {
        assertThat(cached).isEqualTo(valueOf(entry));
      }
    }
    assertThat(index.scan(partition, 0, Integer.MAX_VALUE).entries()).hasSameSizeAs(all);
    expect(all, entry -> entry.sequence() > point, each -> index.walk(partition, point, each));
    expect(
        all,
        entry -> entry.valueBytes() < 0 && entry.sequence() <= point,
        each -> index.walkTombstones(partition, point, each));
    expect(
        all,
        entry -> entry.valueBytes() < 0 && entry.sequence() > point,
        each -> index.walkTombstonesAfter(partition, point, each));
    expect(
        all,
        entry ->
            entry.valueBytes() >= 0
                && entry.expiresAtMillis() != Item.NEVER
                && entry.expiresAtMillis() <= point,
        each -> index.walkExpired(partition, point, each));
  }

  private void expect(List<Indexed> all, Predicate<Indexed> wanted, Consumer<IntPredicate> walk) {
    var walked = new ArrayList<Long>();
    walk.accept(ref -> walked.add(index.entries.sequence(ref)));
    assertThat(walked).isEqualTo(all.stream().filter(wanted).map(Indexed::sequence).toList());
  }

  private static byte[] valueOf(Indexed entry) {
    return ByteBuffer.allocate(entry.valueBytes()).putLong(entry.sequence()).array();
  }

  /** The first ones, which change most often, come in pairs that share a tag. */
  private static List<byte[]> keys() {
    var keys = new ArrayList<byte[]>();
    var byTag = new HashMap<Integer, byte[]>();
    for (int i = 0; keys.size() < 20; i++) {
      byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(i).array();
      byte[] twin = byTag.put(Entries.tagOf(KeyOrder.hash(key)), key);
      if (twin != null) {
        keys.addAll(List.of(key, twin));
      }
    }
    for (int i = 0; i < 5000; i++) {
      keys.add(ByteBuffer.allocate(i % 100 == 0 ? 1024 : 5 + i % 7).putInt(i).array());
    }
    return keys;
  }
}
