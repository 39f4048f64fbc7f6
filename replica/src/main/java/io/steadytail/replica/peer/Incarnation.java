package io.steadytail.replica.peer;

import io.steadytail.protocol.map.DiskNumber;

/**
 * One process's bid to be the only one that counts under its node's id. The highest bid wins.
 *
 * @param disk the {@link DiskNumber} that the process runs on. No count makes up for a lower one
 * @param number rises with each start on that disk
 * @param life tells the process from every other
 */
public record Incarnation(long disk, long number, long life, FenceCount fences) {
  /** A bid from before disks had numbers. */
  public Incarnation(long number, long life, FenceCount fences) {
    this(DiskNumber.FIRST, number, life, fences);
  }

  /** The higher bid, with the higher count. */
  Incarnation merged(Incarnation other) {
    return (other.outranks(this) ? other : this).withFences(fences.merged(other.fences));
  }

  Incarnation withFences(FenceCount count) {
    return new Incarnation(disk, number, life, count);
  }

  public Incarnation afterFence() {
    return withFences(fences.oneMoreBy(life));
  }

  /** As if that process had outbid this one, and fenced. */
  Incarnation succeededBy(long other) {
    return new Incarnation(disk, other == life ? number : number + 1, other, fences).afterFence();
  }

  public boolean outranks(Incarnation other) {
    if (disk != other.disk) {
      return disk > other.disk;
    }
    return number != other.number ? number > other.number : life > other.life;
  }
}
