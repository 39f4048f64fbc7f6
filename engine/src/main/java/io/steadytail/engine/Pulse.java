package io.steadytail.engine;

/**
 * How long one opening of a store has lasted. Unlike a {@link Position}, it moves while nothing is
 * written, so it shows the age of an idle disk.
 *
 * @param opening as in a position
 */
public record Pulse(long opening, int count) {
  public static final Pulse NONE = new Pulse(0, 0);
}
