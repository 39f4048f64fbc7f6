package io.steadytail.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class TagTableTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Pages pages = new Pages(Pages.BYTES, false, _ -> {});
  private final TagTable table = new TagTable(pages, 0);
  private final List<Long> held = new ArrayList<>();
  private int refs;

  @Test
  void itGrowsAndShrinksWithEvenTags() {
    growAndShrink(30_000, () -> random.nextInt(Integer.MAX_VALUE));
  }

  @Test
  void chosenCollisionsCostOnlyTime() {
    int[] tags = {0, 1, 1 << 30, Integer.MAX_VALUE - 1, Integer.MAX_VALUE};
    growAndShrink(
        4000, () -> random.nextInt(3) == 0 ? random.nextInt(1 << 30) : tags[random.nextInt(5)]);
  }

  private void growAndShrink(int size, IntSupplier tags) {
    for (int step = 0; held.size() < size; step++) {
      change(step, random.nextInt(5) > 0, tags);
    }
    assertThat(pages.usedBytes()).isLessThan(size * 20L);
    for (int step = 0; !held.isEmpty(); step++) {
      change(step, random.nextInt(5) == 0, tags);
    }
    table.free();
    assertThat(pages.usedBytes()).isZero();
  }

  private void change(int step, boolean add, IntSupplier tags) {
    if (add || held.isEmpty()) {
      int tag = tags.getAsInt();
      table.insert(tag, refs);
      held.add(SlotArray.slot(tag, refs++));
    } else {
      long gone = held.set(random.nextInt(held.size()), held.getLast());
      held.removeLast();
      assertThat(table.replace(SlotArray.tag(gone), SlotArray.ref(gone), refs++)).isTrue();
      table.removeAtCursor();
    }
    if (step % 211 == 0) {
      assertThat(scan().equals(new TreeSet<>(held))).isTrue();
    }
  }

  private Set<Long> scan() {
    var found = new TreeSet<Long>();
    for (int tag = table.nextTag(0); tag != Pages.NONE; ) {
      for (int ref = table.first(tag); ref != Pages.NONE; ref = table.next()) {
        assertThat(found.add(SlotArray.slot(tag, ref))).isTrue();
      }
      tag = tag == Integer.MAX_VALUE ? Pages.NONE : table.nextTag(tag + 1);
    }
    return found;
  }
}
