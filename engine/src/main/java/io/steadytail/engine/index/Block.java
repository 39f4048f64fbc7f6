package io.steadytail.engine.index;

import java.util.Arrays;

/**
 * The entries that a few tags stand for, in sequence order. One instance is filled again and again.
 *
 * <p>Each step is a loop of its own, so that its cache misses are in flight together.
 */
final class Block {
  static final int TAGS = 32;

  private final Pages pages;
  private final Slabs slabs;
  private final Entries entries;
  private int[] tags = new int[TAGS];
  private int[] refs = new int[TAGS];
  private long[] sequences = new long[TAGS];
  private int size;

  Block(Pages pages, Entries entries) {
    this.pages = pages;
    slabs = pages.slabs;
    this.entries = entries;
  }

  int size() {
    return size;
  }

  int tag(int i) {
    return tags[i];
  }

  int ref(int i) {
    return refs[i];
  }

  long sequence(int i) {
    return sequences[i];
  }

  /**
   * Takes the entries that have one of the tags, and a sequence number in a range, ends included.
   */
  void fill(TagTable table, int firstTagRef, int tagCount, long lowest, long highest) {
    for (int i = 0; i < tagCount; i++) {
      refs[i] = table.homeRef(slabs.getInt(Pages.address(firstTagRef + i)));
    }
    pages.touch(refs, tagCount, TagTable.SEARCH_BYTES);
    int found = 0;
    for (int i = 0; i < tagCount; i++) {
      int tag = slabs.getInt(Pages.address(firstTagRef + i));
      for (int ref = table.first(tag); ref != Pages.NONE; ref = table.next()) {
        makeRoom(found);
        tags[found] = tag;
        refs[found++] = ref;
      }
    }
    entries.touch(refs, found);
    for (int i = 0; i < found; i++) {
      sequences[i] = entries.sequence(refs[i]);
    }
    size = 0;
    for (int i = 0; i < found; i++) {
      if (sequences[i] >= lowest && sequences[i] <= highest) {
        keep(tags[i], refs[i], sequences[i]);
      }
    }
  }

  /** They come nearly in order, and twice if a tag does. */
  private void keep(int tag, int ref, long sequence) {
    int at = size;
    while (at > 0 && sequences[at - 1] > sequence) {
      at--;
    }
    if (at > 0 && sequences[at - 1] == sequence) {
      return;
    }
    for (int i = size++; i > at; i--) {
      tags[i] = tags[i - 1];
      refs[i] = refs[i - 1];
      sequences[i] = sequences[i - 1];
    }
    tags[at] = tag;
    refs[at] = ref;
    sequences[at] = sequence;
  }

  private void makeRoom(int used) {
    if (used == refs.length) {
      tags = Arrays.copyOf(tags, 2 * used);
      refs = Arrays.copyOf(refs, 2 * used);
      sequences = Arrays.copyOf(sequences, 2 * used);
    }
  }
}
