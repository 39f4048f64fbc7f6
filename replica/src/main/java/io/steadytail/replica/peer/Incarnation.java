package io.steadytail.replica.peer;

/**
 * One process's bid to be the only one that counts under its node's id. The highest bid wins.
 *
 * @param life tells the process from every other
 * @param fences rises with each one that the node's processes take, on whichever disk
 */
public record Incarnation(long number, long life, long fences) {
  public Incarnation(long number, long life) {
    this(number, life, 0);
  }

  /** The higher bid, with the higher count. */
  Incarnation merged(Incarnation other) {
    Incarnation winner = other.outranks(this) ? other : this;
    return new Incarnation(winner.number, winner.life, Math.max(fences, other.fences));
  }

  public Incarnation afterFence() {
    return new Incarnation(number, life, fences + 1);
  }

  public boolean outranks(Incarnation other) {
    return number != other.number ? number > other.number : life > other.life;
  }
}
