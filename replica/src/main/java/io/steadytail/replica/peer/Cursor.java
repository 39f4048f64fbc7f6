package io.steadytail.replica.peer;

import io.steadytail.engine.Position;

/**
 * Its owner durably holds every key of a peer whose current sequence number is at or before the
 * position, or a newer version of it.
 *
 * @param fenceRank the peer's when it named the position, which dates the cursor
 */
public record Cursor(Position position, long fenceRank) {
  public static final Cursor START = new Cursor(Position.START, 0);
}
