package io.steadytail.scheduler;

/**
 * The first seconds in which a disk that serves copies is short of reads. Copying then gets none,
 * and the queue that it has built is served late instead of being refused. That queue drains only
 * on what clients leave, so it outlasts its cause.
 *
 * <p>A shortage that lasts longer is the clients' own, and in that the floors must hold.
 */
final class Respite {
  private static final int MOST_WINDOWS = 50;

  private long windows;

  /** {@code shared} says whether both copies and clients have lately read from the disk. */
  void observe(DeviceModel device, boolean shared) {
    if (device.isSaturated(Direction.READ) && shared) {
      windows++;
    } else if (windows > 0) {
      windows = device.hasLatelyStalled(Direction.READ) ? windows + 1 : 0;
    }
  }

  boolean isOn() {
    return windows > 0 && windows <= MOST_WINDOWS;
  }
}
