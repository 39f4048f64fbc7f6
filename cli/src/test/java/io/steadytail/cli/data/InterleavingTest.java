package io.steadytail.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cli.data.BackupFile.Entry;
import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InterleavingTest {
  @Test
  void groupsTakeTurnsWithinABoundAndNoEntryIsLeftOut() {
    byte[] value = new byte[Interleaving.MOST_BYTES / 16];
    List<Integer> passed = new ArrayList<>();
    var mixed = new Interleaving(key -> key[0] / 4 % 3, entry -> passed.add((int) entry.key()[0]));

    for (int i = 0; i < 100; i++) {
      mixed.add(new Entry(new byte[] {(byte) i}, value, Item.NEVER, ValueType.STRING));
      assertThat(i - passed.size()).isLessThan(16);
    }
    mixed.flush();

    assertThat(passed)
        .startsWith(0, 4, 8, 1, 5, 9)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 100).boxed().toList());
  }
}
