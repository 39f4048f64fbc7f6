package io.steadytail.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.log.HighWater;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.UnlimitedPacer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** A store on a simulated disk, with blocking forms of its calls. */
final class StoreRig {
  static final UUID CLUSTER = new UUID(7, 11);

  final SimWorld world;
  final SimDisk disk;
  final TreeSet<String> reportedDamage = new TreeSet<>();
  EngineSettings settings = EngineSettings.tiny();
  Supplier<MemoryBudget> memory = () -> new MemoryBudget(settings, 1);
  final HighWater highWater = new HighWater();
  UUID clusterId = CLUSTER;
  ToLongFunction<Work> sliceDelayNanos = _ -> 0;
  LsmStore store;
  UnlimitedPacer pacer;

  SimLoop loop;
  private IOException refusal;
  private long counter;
  private boolean keepsHighWater;

  StoreRig(long seed) {
    world = new SimWorld(seed);
    disk = new SimDisk(seed);
  }

  /** It then outlives every crash, as if a node had noted it at the very last moment. */
  StoreRig keepingHighWater() {
    keepsHighWater = true;
    return this;
  }

  byte[] cachedValue(int partition, byte[] key) {
    Store.Found found = store.getWithValue(partition, key);
    if (found == null || found.cached() == null) {
      return null;
    }
    byte[] value = new byte[found.cached().remaining()];
    found.cached().get(value);
    return value;
  }

  static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  static String text(byte[] bytes) {
    return new String(bytes, UTF_8);
  }

  static byte[] value(long seed, int length) {
    byte[] value = new byte[length];
    new SplittableRandom(seed).nextBytes(value);
    return value;
  }

  /** Kills the process, if there is one, and starts to open the store in a new one. */
  void beginOpening() {
    kill();
    loop = world.newLoop();
    refusal = null;
    reportedDamage.clear();
    pacer = new UnlimitedPacer(loop, work -> sliceDelayNanos.applyAsLong(work));
    LsmStore.open(
        loop,
        disk.mount(loop),
        pacer,
        settings,
        memory.get(),
        keepsHighWater ? highWater : new HighWater(),
        clusterId,
        new Completion<>() {
          @Override
          public void succeeded(LsmStore opened) {
            store = opened;
            store
                .integrity()
                .onDamage((partition, key) -> reportedDamage.add(partition + "/" + text(key)));
          }

          @Override
          public void failed(IOException cause) {
            refusal = cause;
          }
        });
  }

  StoreRig open() {
    beginOpening();
    await(() -> store != null || refusal != null);
    if (refusal != null) {
      throw new UncheckedIOException(refusal);
    }
    return this;
  }

  void kill() {
    if (loop != null) {
      loop.kill();
    }
    if (store != null) {
      store.close();
      store = null;
    }
    disk.killProcess();
  }

  void powerCycle() {
    kill();
    disk.powerLoss();
    open();
  }

  Item item(String key, byte[] value) {
    return new Item(bytes(key), new Version(++counter, 1, 0), Item.NEVER, value);
  }

  /** Puts a new version, waiting out a busy log. */
  Item put(int partition, String key, byte[] value) {
    Item item = item(key, value);
    Store.Put answer = store.put(partition, item, Work.FOREGROUND);
    if (answer == Store.Put.BUSY) {
      sync();
      answer = store.put(partition, item, Work.FOREGROUND);
    }
    assertThat(answer).isEqualTo(Store.Put.ACCEPTED);
    return item;
  }

  /** Puts items as a copy from a peer does. */
  void putAhead(int partition, List<Item> items) {
    var answers = new ArrayList<Store.Put>();
    Runnable task =
        () -> items.forEach(item -> answers.add(store.put(partition, item, Work.REPAIR)));
    assertThat(store.writeAhead(items, Work.REPAIR, task)).isTrue();
    await(() -> !answers.isEmpty());
    assertThat(answers).containsOnly(Store.Put.ACCEPTED);
  }

  void sync() {
    boolean[] durable = {false};
    store.whenDurable(() -> durable[0] = true);
    await(() -> durable[0]);
  }

  byte[] read(int partition, String key) {
    List<byte[]> answers = new ArrayList<>();
    store.readValue(partition, bytes(key), Work.FOREGROUND, Long.MAX_VALUE, answers::add);
    await(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  List<Entry> scanAll(int partition, int pageSize) {
    var all = new ArrayList<Entry>();
    for (long place = 0; place != KeyOrder.END; ) {
      Store.Page page = store.scan(partition, place, pageSize);
      all.addAll(page.entries());
      place = page.nextPlace();
    }
    return all;
  }

  /** In each file with such a name that holds these bytes. */
  void flipBitIn(String prefix, byte[] needle) {
    int flipped = 0;
    for (var file : disk.snapshot().files().entrySet()) {
      int at = new String(file.getValue(), ISO_8859_1).indexOf(new String(needle, ISO_8859_1));
      if (file.getKey().startsWith(prefix) && at >= 0) {
        disk.flipBit(file.getKey(), 8L * at);
        flipped++;
      }
    }
    assertThat(flipped).isPositive();
  }

  void rest(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  void await(BooleanSupplier condition) {
    if (!world.runUntil(condition, Duration.ofMinutes(2))) {
      throw new AssertionError(
          "stuck: "
              + (store == null ? "opening" : store.stats())
              + disk.fileNames().stream()
                  .map(name -> "\n" + name + " " + disk.size(name))
                  .toList());
    }
  }
}
