package io.steadytail.engine.io;

import java.io.IOException;
import java.util.regex.Pattern;

/** What has kept the store from making files, since it last made one of a segment's size. */
public final class Denials {
  private static final int LASTING_TICKS = 4;

  /** Java gives {@code ENOSPC} and {@code EDQUOT} only as text. */
  private static final Pattern NO_ROOM = Pattern.compile("(?i)no space left|quota exceeded");

  private boolean noRoom;
  private boolean lastLackedRoom;
  private boolean failedInTick;
  private int failedTicks;

  void onError(IOException cause) {
    lastLackedRoom = NO_ROOM.matcher(cause.toString()).find();
    noRoom |= lastLackedRoom;
  }

  public void onFileFailed() {
    failedInTick |= !lastLackedRoom;
  }

  public void clear() {
    noRoom = false;
    failedInTick = false;
    failedTicks = 0;
  }

  public void tick() {
    failedTicks += failedInTick && !areLasting() ? 1 : 0;
    failedInTick = false;
  }

  /** The free bytes may not show it: inodes or a quota can be used up. */
  public boolean areForLackOfRoom() {
    return noRoom;
  }

  /** Whether new files keep failing for any other reason. A store can live without room. */
  public boolean areLasting() {
    return failedTicks == LASTING_TICKS;
  }
}
