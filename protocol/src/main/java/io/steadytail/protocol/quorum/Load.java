package io.steadytail.protocol.quorum;

/**
 * How a shard is doing, in its own words. A client that sends it a few requests a second could not
 * work that out. It steers requests, and decides no answer.
 *
 * @param loopMicros how late its loop runs
 * @param diskMicros what a value that is not cached would wait for the disk
 * @param warmth the share of its usual reads that it wants, out of {@link #WARM}
 * @param shortOfDisk whether its disk stalls again and again, on reads or syncs
 * @param keepsUp whether the request surely found no queue in its sockets
 * @param places how many steps each client may have in progress, beyond as many as this shard has
 *     just finished for it
 */
public record Load(
    int loopMicros,
    int diskMicros,
    int warmth,
    boolean dropsHedges,
    boolean shortOfDisk,
    boolean keepsUp,
    int places) {
  public static final int WARM = 255;

  /** For a shard that has not said, as one of release 0.5.0 never does. */
  public static final int USUAL_PLACES = 64;

  /** For one that has not been heard lately. */
  public static final Load NONE = new Load(0, 0, WARM, false, false, true, USUAL_PLACES);
}
