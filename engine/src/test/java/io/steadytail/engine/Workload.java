package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.text;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Random calls to a store, each checked against a {@link Model}. The seed also picks their mix. */
final class Workload {
  /** What it does besides plain calls. */
  enum Kind {
    PLAIN,
    WRITES_AHEAD,
    /** Half of its partitions are hidden, and its steps may need all 64 bits. */
    RECORDS
  }

  final StoreRig rig;
  final Model model = new Model();
  final SplittableRandom random;
  final Map<Version, Item> everWritten = new HashMap<>();
  boolean valuesMayBeDamaged;

  /** Versions rise with each call, so until one is stored again they give the order of changes. */
  boolean inSequenceOrder = true;

  private final int keys;
  private final int maxValueBytes;
  private final int burst;
  private final boolean writesAhead;
  private final boolean longSteps;
  private final List<Integer> partitions;
  private long counter;

  /** The store that the waiting calls of writeAhead went to, since a crash ends them. */
  private LsmStore aheadIn;

  private int waitingAhead;

  Workload(long seed, Kind kind) {
    writesAhead = kind == Kind.WRITES_AHEAD;
    longSteps = kind == Kind.RECORDS;
    partitions = longSteps ? List.of(0, 1, Records.of(0), Records.of(1)) : List.of(0, 1, 2, 3);
    inSequenceOrder = !writesAhead;
    rig = new StoreRig(seed).keepingHighWater().open();
    random = new SplittableRandom(seed);
    keys = 4 << random.nextInt(8);
    maxValueBytes = 16 << random.nextInt(8);
    burst = 1 << random.nextInt(6);
    long maxDelayNanos = seed % 2 == 0 ? 1 : 100_000L << (seed % 9);
    rig.sliceDelayNanos = _ -> rig.world.random().nextLong(maxDelayNanos);
  }

  void run(int calls) {
    for (int i = 0; i < calls; i++) {
      int partition = partitions.get(random.nextInt(partitions.size()));
      int number = random.nextInt(1 + random.nextInt(keys));
      String key = "k" + number + (number % 50 == 7 ? "x".repeat(1000) : "");
      int dice = random.nextInt(1000);
      if (writesAhead && dice < 150) {
        putAhead(partition, key);
      } else if (dice < 700) {
        put(partition, newItem(key), anyWork());
      } else if (dice < 920) {
        read(partition, key);
      } else if (dice < 960) {
        putState(partition);
      } else if (dice < 985) {
        purge(partition);
      } else if (dice < 998) {
        forget(partition, key);
      } else {
        rig.store.replication().drop(partition);
        model.changed(
            rig.store,
            contents -> {
              contents.partition(partition).clear();
              contents.partition(Records.of(partition)).clear();
            });
      }
      if (random.nextInt(burst) == 0) {
        long micros = random.nextInt(random.nextInt(200) == 0 ? 3_000_000 : 1500);
        rig.world.runFor(Duration.ofNanos(1000 * micros));
      }
    }
  }

  Map<String, Entry> entries() {
    var entries = new TreeMap<String, Entry>();
    for (int partition : partitions) {
      for (Entry entry : rig.scanAll(partition, 1 + random.nextInt(40))) {
        assertThat(entries.put(partition + "/" + text(entry.key()), entry)).isNull();
      }
    }
    return entries;
  }

  /** Every way of looking at a store with nothing pending must show the model. */
  void checkEverything() {
    rig.await(() -> aheadIn != rig.store || waitingAhead == 0);
    rig.sync();
    assertThat(model.accepted.matches(entries(), model.accepted.states())).isTrue();
    EngineStats stats = rig.store.stats();
    assertThat(stats.values() + stats.tombstones())
        .as("counts leave records out")
        .isEqualTo(
            partitions.stream()
                .filter(partition -> !Records.isRecords(partition))
                .mapToLong(partition -> model.accepted.partition(partition).size())
                .sum());
    for (int partition : partitions) {
      List<Item> items = List.copyOf(model.accepted.partition(partition).values());
      for (Item item : items) {
        checkValue(item, rig.read(partition, text(item.key())));
      }
      long tombstones = items.stream().filter(item -> item.value() == null).count();
      assertThat(rig.store.size(partition).tombstones()).isEqualTo(tombstones);
      assertThat(rig.store.size(partition).values()).isEqualTo(items.size() - tombstones);
      assertThat(versions(rig.store.expired(partition, 500, Integer.MAX_VALUE)))
          .isEqualTo(
              items.stream()
                  .filter(item -> item.expiresAtMillis() > 0 && item.expiresAtMillis() <= 500)
                  .map(Item::version)
                  .sorted()
                  .toList());
      assertThat(versions(changes(partition)))
          .isEqualTo(items.stream().map(Item::version).sorted().toList());
    }
  }

  private List<Entry> changes(int partition) {
    var all = new ArrayList<Entry>();
    var page = new Replication.Changes(List.of(), Position.START, false);
    while (!page.last()) {
      page =
          rig.store
              .replication()
              .changesAfter(partition, page.next().sequence(), 1 + random.nextInt(30));
      all.addAll(page.entries());
    }
    assertThat(page.next()).isEqualTo(rig.store.replication().head());
    return all;
  }

  private List<Version> versions(List<Entry> entries) {
    var versions = entries.stream().map(Entry::version);
    return (inSequenceOrder ? versions : versions.sorted()).toList();
  }

  /** Some values are abandoned, and others overtaken before their turn. */
  private void putAhead(int partition, String key) {
    var items = new ArrayList<Item>();
    for (int i = random.nextInt(6); i >= 0; i--) {
      items.add(newItem(i == 0 ? key : "k" + random.nextInt(keys)));
    }
    Work work = anyWork();
    waitingAhead = aheadIn == rig.store ? waitingAhead + 1 : 1;
    aheadIn = rig.store;
    Runnable task =
        () -> {
          waitingAhead--;
          items.stream()
              .filter(_ -> random.nextInt(8) > 0)
              .forEach(item -> put(partition, item, work));
        };
    if (!rig.store.writeAhead(items, work, task)) {
      waitingAhead--;
    }
  }

  private Work anyWork() {
    return random.nextInt(4) == 0 ? Work.REPAIR : Work.FOREGROUND;
  }

  private Item newItem(String key) {
    int length = random.nextInt(random.nextInt(300) == 0 ? 40_000 : maxValueBytes);
    byte[] value = random.nextInt(5) == 0 ? null : StoreRig.value(counter, length);
    long expiry = value != null && random.nextInt(4) == 0 ? 1 + random.nextInt(1000) : Item.NEVER;
    long writer = random.nextLong();
    long step = longSteps ? random.nextLong() >> random.nextInt(64) : random.nextInt(8) / 7;
    var version = new Version(++counter, writer, step);
    return new Item(bytes(key), version, expiry, value);
  }

  private void put(int partition, Item item, Work work) {
    String key = text(item.key());
    Item held = model.accepted.items().get(partition + "/" + key);
    boolean overtaken = held != null && held.version().isAtLeast(item.version());
    if (rig.store.put(partition, item, work) == Store.Put.ACCEPTED && !overtaken) {
      everWritten.put(item.version(), item);
      model.changed(rig.store, contents -> contents.items().put(partition + "/" + key, item));
    }
    Item newest = model.accepted.items().get(partition + "/" + key);
    assertThat(rig.store.newestAccepted(partition, item.key()))
        .isEqualTo(newest == null ? Version.ABSENT : newest.version());
  }

  private void read(int partition, String key) {
    Entry entry = rig.store.get(partition, bytes(key));
    Item durable = model.durable.items().get(partition + "/" + key);
    if (entry != null) {
      assertThat(durable != null && Model.describes(entry, durable)).as("R2").isTrue();
      rig.store.readValue(
          partition, bytes(key), Work.FOREGROUND, Long.MAX_VALUE, got -> checkValue(durable, got));
    } else if (durable != null) {
      assertThat(model.accepted.items().get(partition + "/" + key)).isNotSameAs(durable);
    }
  }

  private void checkValue(Item item, byte[] got) {
    assertThat(Arrays.equals(got, item.value()) || (got == null && valuesMayBeDamaged))
        .as("the value of %s", item.version())
        .isTrue();
  }

  private void putState(int partition) {
    byte[] state = random.nextInt(6) == 0 ? null : StoreRig.value(++counter, 200);
    rig.store.replication().putState(partition, state);
    model.changed(rig.store, contents -> contents.states().compute(partition, (_, _) -> state));
  }

  private void purge(int partition) {
    List<Entry> oldest = changes(partition).stream().filter(Entry::isTombstone).limit(5).toList();
    assertThat(
            rig.store
                .replication()
                .purgeTombstones(partition, rig.store.replication().head().sequence(), 5))
        .isEqualTo(oldest.size());
    oldest.forEach(entry -> removed(partition, entry));
  }

  private void forget(int partition, String key) {
    Entry entry = rig.store.get(partition, bytes(key));
    rig.store.integrity().forget(partition, bytes(key));
    if (entry != null) {
      removed(partition, entry);
    }
  }

  private void removed(int partition, Entry entry) {
    assertThat(rig.store.get(partition, entry.key())).isNull();
    model.changed(
        rig.store,
        contents ->
            contents
                .items()
                .computeIfPresent(
                    partition + "/" + text(entry.key()),
                    (_, item) -> item.version().equals(entry.version()) ? null : item));
  }
}
