package io.steadytail.engine;

import io.steadytail.engine.index.Entries;

/** Keys that are about to be looked up. One instance is filled again and again. */
public final class Lookups {
  /** About as many loads as a core keeps in flight. */
  public static final int MAX = 32;

  /** What will be done with a key's entry. */
  public enum Use {
    VERSION,
    VALUE,
    REPLACE
  }

  private final int[] partitions = new int[MAX];
  private final int[] tags = new int[MAX];
  private final boolean[] withValues = new boolean[MAX];
  private int size;
  private boolean replacesAny;

  public void add(int partition, byte[] key, Use use) {
    add(partition, Entries.tagOf(KeyOrder.hash(key)), use);
  }

  /** For a key that is known by its tag. */
  public void add(int partition, int tag, Use use) {
    partitions[size] = partition;
    tags[size] = tag;
    withValues[size++] = use != Use.VERSION;
    replacesAny |= use == Use.REPLACE;
  }

  public void clear() {
    size = 0;
    replacesAny = false;
  }

  public int size() {
    return size;
  }

  public int partition(int i) {
    return partitions[i];
  }

  public int tag(int i) {
    return tags[i];
  }

  public boolean needsValue(int i) {
    return withValues[i];
  }

  public boolean replacesAny() {
    return replacesAny;
  }
}
