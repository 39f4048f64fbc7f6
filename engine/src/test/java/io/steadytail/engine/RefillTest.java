package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.text;
import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefillTest {
  private static final int KEYS = 900;
  private static final int VALUE_BYTES = 200;

  private final StoreRig rig = new StoreRig(1);
  private boolean refilled;

  @Test
  void theValuesThatAreReadHereComeBackAndNoOthers() {
    restartWithCache(1 << 20);
    refill();

    assertThat(cachedKeys()).hasSize(KEYS / 3).allMatch(key -> key % 3 == 0);
    assertThat(cachedKeys()).allSatisfy(key -> assertCached(key, key));
  }

  @Test
  void aSmallCacheGetsTheNewestAndKeepsWhatClientsHaveRead() {
    restartWithCache(32 << 10);
    rig.read(0, "1");
    refill();

    assertThat(cachedKeys()).hasSizeGreaterThan(60).contains(1, KEYS - 3);
    assertThat(cachedKeys()).allMatch(key -> key == 1 || key > KEYS / 2);
  }

  @Test
  void aValueThatIsOverwrittenMeanwhileIsNotBroughtBack() {
    restartWithCache(1 << 20);
    rig.disk.latency(2_000_000, 5_000_000);
    rig.store.refillCache((_, _) -> true, () -> refilled = true);
    for (int key = KEYS - 1; key >= 0; key--) {
      rig.put(0, "" + key, value(-key - 1, VALUE_BYTES));
    }
    rig.sync();
    rig.await(() -> refilled);

    IntStream.range(0, KEYS).forEach(key -> assertCached(key, -key - 1));
  }

  @Test
  void anOrderlyStopKeepsWhatWasCached() {
    restartWithCache(1 << 20);
    List<Integer> read = IntStream.range(0, KEYS).filter(key -> key % 7 == 1).boxed().toList();
    read.forEach(key -> rig.read(0, "" + key));
    save();
    rig.kill();
    rig.open();
    refill();
    rig.rest(1);

    assertThat(cachedKeys()).isEqualTo(read).allSatisfy(key -> assertCached(key, key));
    assertThat(rig.disk.snapshot().files()).doesNotContainKey("cache");
  }

  @Test
  void anOldSavedCacheBringsNoOldValueBackAndTheLogMakesUpForIt() {
    restartWithCache(1 << 20);
    IntStream.range(0, KEYS).forEach(key -> rig.read(0, "" + key));
    save();
    IntStream.range(0, KEYS / 2).forEach(key -> rig.put(0, "" + key, value(-1, VALUE_BYTES)));
    rig.sync();
    rig.kill();
    rig.open();
    refill();

    assertThat(cachedKeys())
        .contains(0, KEYS - 1)
        .doesNotContain(1)
        .allSatisfy(key -> assertCached(key, key < KEYS / 2 ? -1 : key));
  }

  @Test
  void aDamagedSavedCacheIsPassedOver() {
    restartWithCache(1 << 20);
    IntStream.range(0, KEYS).forEach(key -> rig.read(0, "" + key));
    save();
    rig.kill();
    rig.disk.flipBit("cache", 800);
    rig.open();
    refill();

    assertThat(cachedKeys()).hasSize(KEYS / 3).allSatisfy(key -> assertCached(key, key));
  }

  private void save() {
    boolean[] saved = {false};
    rig.store.saveCache(() -> saved[0] = true);
    rig.await(() -> saved[0]);
  }

  private void restartWithCache(long bytes) {
    rig.settings = rig.settings.withMemory(bytes, rig.settings.indexBytes());
    rig.open();
    IntStream.range(0, KEYS).forEach(key -> rig.put(0, "" + key, value(key, VALUE_BYTES)));
    rig.sync();
    rig.kill();
    rig.open();
    assertThat(cachedKeys()).isEmpty();
  }

  private void refill() {
    rig.store.refillCache((_, key) -> Integer.parseInt(text(key)) % 3 == 0, () -> refilled = true);
    rig.await(() -> refilled);
  }

  private void assertCached(int key, long seed) {
    assertThat(rig.cachedValue(0, bytes("" + key))).isEqualTo(value(seed, VALUE_BYTES));
  }

  private List<Integer> cachedKeys() {
    return IntStream.range(0, KEYS)
        .filter(key -> rig.cachedValue(0, bytes("" + key)) != null)
        .boxed()
        .toList();
  }
}
