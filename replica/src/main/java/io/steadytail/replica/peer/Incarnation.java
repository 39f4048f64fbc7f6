package io.steadytail.replica.peer;

/**
 * One process's bid to be the only one that counts under its node's id. The highest bid wins.
 *
 * @param life tells the process from every other
 */
public record Incarnation(long number, long life) {
  public boolean outranks(Incarnation other) {
    return number != other.number ? number > other.number : life > other.life;
  }
}
