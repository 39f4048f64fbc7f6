package io.steadytail.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.format.Caching;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Change.Move;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.format.Manifest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexTest {
  private final Index index = new Index(EngineSettings.tiny(), (_, _, _) -> {});
  private final SplittableRandom random = new SplittableRandom(1);
  private long sequence;

  @Test
  void everyFieldKeepsItsExtremes() {
    long farthest = Location.of(Integer.MAX_VALUE, Manifest.MAX_SEGMENT_BYTES);
    for (long counter : new long[] {0, 32_768, (1L << 48) - 1, 1L << 48, Long.MAX_VALUE, -1}) {
      for (int valueBytes : new int[] {-1, 0, 65_534, 65_535, Limits.MAX_VALUE_BYTES}) {
        for (int step : new int[] {0, 1, 2, -1}) {
          var version = new Version(counter, -1, step);
          var entry =
              new Indexed(
                  0,
                  ++sequence,
                  key(1, 5),
                  version,
                  (step & 1) * Long.MAX_VALUE,
                  valueBytes,
                  farthest);
          put(entry);
          int ref = index.find(0, entry.key());
          assertThat(index.entries.indexed(0, ref)).usingRecursiveComparison().isEqualTo(entry);
          if (index.move(new Move(0, index.entries.tag(ref), sequence, Location.of(1, 2)))) {
            assertThat(index.entries.location(ref)).isEqualTo(Location.of(1, 2));
            assertThat(index.entries.version(ref)).isEqualTo(version);
          }
        }
      }
    }
  }

  @Test
  void sweepingKeepsTheOrderOfEntriesOfAnySize() {
    long[] sequences = new long[3000];
    var bySequence = new TreeMap<Long, Integer>();
    for (int i = 1; i <= 60_000; i++) {
      int number = random.nextInt(1 + random.nextInt(sequences.length));
      put(entry(key(number, number % 40 == 0 ? 1024 : 4 + number % 30)));
      bySequence.remove(sequences[number]);
      sequences[number] = sequence;
      bySequence.put(sequence, number);
      if (i % 200 == 0) {
        long after = random.nextLong(sequence);
        var walked = new ArrayList<Integer>();
        index.walk(
            0,
            after,
            ref -> {
              assertThat(index.find(0, index.entries.key(ref))).isEqualTo(ref);
              return walked.add(ByteBuffer.wrap(index.entries.key(ref)).getInt());
            });
        assertThat(walked).isEqualTo(new ArrayList<>(bySequence.tailMap(after, false).values()));
      }
    }
  }

  @Test
  void overwritesDoNotGrowItPastSixtySevenBytesAKey() {
    int keys = 100_000;
    for (int i = 0; i < 6 * keys; i++) {
      put(entry(key(i < keys ? i : random.nextInt(keys), 16)));
    }
    assertThat(index.heldBytes()).isLessThan(67L * keys);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 20_000, 200_000, Integer.MAX_VALUE})
  void aWrongCountAtLoadingCostsNoMemoryAfterwards(int expected) {
    index.beginLoading(expected);
    for (int i = 0; i < 20_000; i++) {
      put(entry(key(i, 16)));
    }
    index.endLoading();

    assertThat(index.keysPerPartition()).isEqualTo(20_000);
    assertThat(index.shareOfBudget() * EngineSettings.tiny().indexBytes()).isLessThan(67 * 20_000);
    for (int i = 0; i < 20_000; i++) {
      assertThat(index.find(0, key(i, 16))).isNotEqualTo(Index.NONE);
    }
  }

  private Indexed entry(byte[] key) {
    return new Indexed(
        0, ++sequence, key, new Version((1L << 48) - 1, 1, 0), Item.NEVER, 1, Location.of(1, 0));
  }

  private void put(Indexed entry) {
    index.put(entry, KeyOrder.hash(entry.key()), null, Caching.NONE);
  }

  private static byte[] key(int number, int length) {
    return ByteBuffer.allocate(length).putInt(number).array();
  }
}
