package io.steadytail.engine;

/**
 * A point in one store's history.
 *
 * @param opening random, and new at each opening, so that a rolled-back store can't reach it again
 * @param sequence rises with each stored item; moving an item on disk doesn't change it
 */
public record Position(long opening, long sequence) {
  /** Before everything, in every history. */
  public static final Position START = new Position(0, 0);

  /** In no history, since the ids of openings are odd. */
  public static final Position NOWHERE = new Position(0, 1);
}
