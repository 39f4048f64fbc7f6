package io.steadytail.sim.model.chain;

/**
 * @param value zero for a tombstone
 * @param mortal whether it may expire, which it then does at any moment
 * @param sum of its members' versions, if it is the head of a collection, or else zero
 */
record Item(Version version, long value, boolean mortal, long sum) {
  static final Item ABSENT = new Item(Version.ABSENT, 0, false, 0);

  boolean exceeds(Item other) {
    return version.exceeds(other.version);
  }

  Item expired() {
    var next = new Version(version.counter(), version.writer(), version.step() | 1);
    return new Item(next, 0, false, 0);
  }
}
