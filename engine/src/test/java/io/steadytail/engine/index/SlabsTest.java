package io.steadytail.engine.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlabsTest {
  private static final int SLAB_BYTES = 512 << 10;
  private static final long BYTES = 131L * SLAB_BYTES;

  private final Slabs slabs = new Slabs(SLAB_BYTES, BYTES, true);

  @Test
  void takingHugePagesAheadDisturbsNothing() {
    for (long at = 0; at < BYTES; at += 4096) {
      slabs.take((int) (at / SLAB_BYTES));
      slabs.putLong(at, ~at);
    }
    slabs.release(41);

    assertThat(
            LongStream.iterate(0, at -> at < BYTES, at -> at + 4096)
                .filter(at -> at / SLAB_BYTES != 41 && slabs.getLong(at) != ~at))
        .isEmpty();
  }

  @Test
  void touchingStaysWithinTheSlabs() {
    int[] refs = {-1, Integer.MAX_VALUE, 0};
    slabs.touch(refs, refs.length, 4, 48);
    slabs.take(0);
    slabs.putLong(0, 7);
    slabs.touch(refs, refs.length, 4, 48);

    assertThat(slabs.getLong(0)).isEqualTo(7);
  }

  /** A process may have only 65,530 mappings, unless its host says otherwise. */
  @Test
  void growingTakesNoMoreMappings() throws Exception {
    Path maps = Path.of("/proc/self/maps");
    assumeTrue(Files.exists(maps));
    var large = new Slabs(SLAB_BYTES, 256 << 20, true);
    for (int slab = 0; slab < 512; slab++) {
      large.take(slab);
      large.putLong((long) slab * SLAB_BYTES, slab);
      Thread.sleep(1); // Huge pages are taken only if their thread keeps ahead.
    }
    long first = MemorySegment.ofBuffer(large.view(0, 1)).address();

    assertThat(
            Files.readAllLines(maps).stream()
                .map(line -> Long.parseUnsignedLong(line.substring(0, line.indexOf('-')), 16))
                .filter(start -> start > first && start < first + (256 << 20)))
        .as("at most the two ends of a page that is being taken")
        .hasSizeLessThanOrEqualTo(2);
  }
}
