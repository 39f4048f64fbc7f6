package io.steadytail.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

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
}
