package io.steadytail.replica.peer;

/**
 * The three numbers that a purge raises, as points in a replica's history. Each only rises, and
 * what is said of a level is said of each number by itself.
 *
 * @param era a clean one
 */
public record Level(long floor, int era, long settled) {
  public static final Level ZERO = new Level(0, 0, 0);

  public static Level of(Eras eras) {
    return new Level(eras.floor(), Math.max(0, eras.clean()), eras.settled());
  }

  public Level min(Level other) {
    return new Level(
        Math.min(floor, other.floor), Math.min(era, other.era), Math.min(settled, other.settled));
  }

  public Level max(Level other) {
    return new Level(
        Math.max(floor, other.floor), Math.max(era, other.era), Math.max(settled, other.settled));
  }

  public boolean reaches(Level other) {
    return floor >= other.floor && era >= other.era && settled >= other.settled;
  }
}
