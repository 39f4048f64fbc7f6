package io.steadytail.replica.peer;

/**
 * One process's bid to be the only one that counts under its node's id. The highest bid wins.
 *
 * @param life tells the process from every other
 */
public record Incarnation(long number, long life, FenceCount fences) {
  public Incarnation(long number, long life) {
    this(number, life, FenceCount.NONE);
  }

  /** The higher bid, with the higher count. */
  Incarnation merged(Incarnation other) {
    Incarnation winner = other.outranks(this) ? other : this;
    return new Incarnation(winner.number, winner.life, fences.merged(other.fences));
  }

  public Incarnation afterFence() {
    return new Incarnation(number, life, fences.oneMoreBy(life));
  }

  /** As if that process had outbid this one, and fenced. */
  Incarnation succeededBy(long other) {
    return new Incarnation(other == life ? number : number + 1, other, fences).afterFence();
  }

  public boolean outranks(Incarnation other) {
    return number != other.number ? number > other.number : life > other.life;
  }
}
