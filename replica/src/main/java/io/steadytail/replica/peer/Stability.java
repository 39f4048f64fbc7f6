package io.steadytail.replica.peer;

/**
 * How far the members' items have spread, as one replica knows it under its present fence (R7).
 *
 * @param pulled it holds all that any member held on reaching this level, or something newer. If it
 *     is not whole, that goes only for tombstones and records
 * @param stable every member has pulled this level, and at most one of them was not whole
 * @param completeUpTo purges above this counter may have gone on while it lacked values
 */
public record Stability(Level pulled, Level stable, long completeUpTo) {
  public static final long COMPLETE = Long.MAX_VALUE;
}
