package io.steadytail.replica.slot;

/** Bounds the heap that one shard's chains take, however many slots are busy. */
public final class SlotMemory {
  private static final long MOST_CLAIMED_BYTES = 32 << 20;

  /** They fill the gaps of a peer that has missed a few messages. A longer gap takes a pull. */
  final Ring entries = new Ring(4 << 20);

  /** At 25,000 changes a second they last about 3 s, longer than a request is repeated for. */
  final Ring receipts = new Ring(8 << 20);

  final Sightings sightings = new Sightings();

  private long claimedBytes;
  private long claimedIndexBytes;

  /** A new entry is refused without room. One that may be decided already is never refused. */
  boolean hasRoomToClaim(int bytes) {
    return claimedBytes + bytes <= MOST_CLAIMED_BYTES;
  }

  /** What the claimed entries would add to the index, if all their keys were new. */
  public long claimedIndexBytes() {
    return claimedIndexBytes;
  }

  /** The change is 1 as a claim begins, and -1 as it ends. */
  void count(int change, Claim claim) {
    claimedBytes += (long) change * claim.bytes;
    claimedIndexBytes += (long) change * claim.indexBytes;
  }
}
