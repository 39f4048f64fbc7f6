package io.steadytail.protocol.collection;

import java.util.function.IntPredicate;

/**
 * All of a collection's rows at one moment, by their places from zero. Later edits don't show.
 *
 * <p>A row is a name and a payload: a hash's value, a sorted set's score, or nothing in a set. A
 * sorted set's rows are in order of score and then name. The others' are in order of insertion.
 */
interface Rows {
  int count();

  byte[] name(int place);

  byte[] payload(int place);

  double score(int place);

  int compareName(int place, byte[] name);

  /** A hash's or a set's rank is its place. */
  default Page.Row row(int place, boolean isSorted) {
    return isSorted
        ? new Page.Row(name(place), score(place), Page.EMPTY)
        : new Page.Row(name(place), place, payload(place));
  }

  /** The place of the row with this name, or -1. */
  int find(byte[] name);

  /**
   * The first number below the count that passes a test which all later ones pass, or the count.
   */
  default int first(IntPredicate test) {
    return first(count(), test);
  }

  static int first(int count, IntPredicate test) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
