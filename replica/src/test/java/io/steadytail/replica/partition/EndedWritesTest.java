package io.steadytail.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EndedWritesTest {
  private static final byte[] KEY = {1};

  private final EndedWrites ended = new EndedWrites();

  @Test
  void aWriteIsKnownByItsKeyAndItsWriterTogether() {
    ended.add(KEY, -1);

    assertThat(ended.contains(KEY, -1)).isTrue();
    assertThat(ended.contains(KEY, Long.MAX_VALUE)).isFalse();
    assertThat(ended.contains(new byte[] {2}, -1)).isFalse();
  }

  @Test
  void theLatestWritesAreKeptAndOldOnesForgotten() {
    long added = 2L * EndedWrites.FEWEST_KEPT + 1;

    LongStream.range(0, added).forEach(writer -> ended.add(KEY, writer));

    assertThat(LongStream.range(added - EndedWrites.FEWEST_KEPT, added))
        .allMatch(writer -> ended.contains(KEY, writer));
    assertThat(ended.contains(KEY, 0)).isFalse();
  }
}
