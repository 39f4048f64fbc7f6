package io.steadytail.replica.partition;

import java.util.List;

/**
 * What a replica has yet to rule out about other nodes holding its partition (R11). Catch-up waits
 * for it, and the replica's holding settles it. It is not saved, so each start asks anew.
 */
public final class Doubt {
  /** Whether the map names later members, and nothing has shown yet that it is wrong. */
  public boolean ofMembers;

  /** Whether a holder from another history has been heard, and neither has given way yet. */
  public boolean ofHistory;

  /** Those whose answers it waits for. */
  public List<Integer> unheard = List.of();

  private Canvass canvass = Canvass.UNWANTED;
  private Runnable onWanted = () -> {};

  /** Asking every node in the cluster, which only an accepted loss is worth. */
  private enum Canvass {
    UNWANTED,
    WANTED,
    DONE
  }

  public void whenCanvassIsWanted(Runnable task) {
    onWanted = task;
  }

  public void askForCanvass() {
    if (canvass == Canvass.UNWANTED) {
      canvass = Canvass.WANTED;
      onWanted.run();
    }
  }

  /** Whether a canvass has found none, so that an accepted loss may be acted on. */
  public boolean hasNoRivals() {
    return canvass == Canvass.DONE;
  }

  public boolean wantsCanvass() {
    return canvass == Canvass.WANTED;
  }

  public void noteNoRivals() {
    canvass = Canvass.DONE;
  }

  /** A canvass covers one catch-up under one set of members. */
  public void forgetCanvass() {
    canvass = Canvass.UNWANTED;
  }
}
