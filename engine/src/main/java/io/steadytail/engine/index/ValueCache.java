package io.steadytail.engine.index;

import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.MemoryBudget;
import java.nio.ByteBuffer;

/**
 * The hottest values. Once it is full, a newcomer goes on probation in a small ring, and reaches
 * the main one only if it is read there, or was missed before (as in S3-FIFO). So writes that
 * nobody reads, and keys read once, don't push out the popular ones.
 *
 * <p>There is no table: an index entry points straight at its own value, which can therefore never
 * be mistaken for another version's.
 */
final class ValueCache {
  static final int NONE = -1;

  /** A new value's claim to a place in the main ring. */
  enum Claim {
    /** Its reads go to another replica, so it has only the room that nothing else wants. */
    GUEST,
    /** It may take a guest's place. */
    NEWCOMER,
    PROVEN
  }

  /** The index entries that point into the cache. */
  interface Owners {
    void moved(int owner, int newRef);

    /** Hands back the offset that the entry left here. */
    void evicted(int owner, int offset);
  }

  private final ValueRing main;
  private final ValueRing probation;
  private final MemoryBudget budget;
  private final int slabBytes;

  /** The main ring's size while all of a node's caches are equal. */
  private final long equalSlabs;

  ValueCache(EngineSettings settings, MemoryBudget budget, Owners owners) {
    this.budget = budget;
    slabBytes = settings.slabBytes();
    long slabs = settings.cacheBytes() / slabBytes;
    long onProbation = slabs < 2 ? 0 : Math.max(1, slabs / 16);
    equalSlabs = slabs - onProbation;
    main = new ValueRing(settings, equalSlabs, equalSlabs * budget.stores(), owners, null);
    probation = new ValueRing(settings, onProbation, onProbation, owners, main);
  }

  /** Moves towards a multiple of its first size. One call evicts the values of a slab at most. */
  void resizeTowards(double factor) {
    long wanted = Math.min(Math.max(1, (long) (factor * equalSlabs)), main.mostSlabs);
    long lacking = wanted - main.allowedSlabs();
    if (lacking > 0) {
      main.allowMore((int) (budget.takeCache(lacking * slabBytes) / slabBytes));
    } else if (lacking < 0) {
      budget.giveCache((long) main.allowFewer((int) -lacking) * slabBytes);
    }
  }

  long heldBytes() {
    return main.heldBytes() + probation.heldBytes();
  }

  byte[] get(int ref, boolean countsAsHit) {
    return ringOf(ref).get(ref, countsAsHit);
  }

  /** Loads the starts of some values. It passes over {@link #NONE}, and overwrites the refs. */
  void touch(int[] refs, int count) {
    int inMain = 0;
    for (int i = 0; i < count; i++) {
      int ref = refs[i];
      refs[i] = refs[inMain];
      refs[inMain] = ref;
      inMain += (ref & ValueRing.ON_PROBATION) == 0 ? 1 : 0;
    }
    main.touch(refs, inMain);
    int onProbation = 0;
    for (int i = inMain; i < count; i++) {
      int ref = refs[i];
      refs[onProbation] = ref & ~ValueRing.ON_PROBATION;
      onProbation += ref == NONE ? 0 : 1;
    }
    probation.touch(refs, onProbation);
  }

  void copy(int ref, byte[] into, int start) {
    ringOf(ref).copy(ref, into, start);
  }

  ByteBuffer lend(int ref) {
    return ringOf(ref).lend(ref);
  }

  /** Overwrites a value where it lies, keeping its hits, if the new one is about as long. */
  boolean overwrite(int ref, byte[] value) {
    return ringOf(ref).overwrite(ref, value);
  }

  /** Names the entry that points to a value, and keeps the value's offset in the log for it. */
  void setOwner(int ref, int owner, int offset) {
    ringOf(ref).setOwner(ref, owner, offset);
  }

  int offset(int ref) {
    return ringOf(ref).ownersOffset(ref);
  }

  /** Returns {@link #NONE} for a value that is too large to keep. Set its owner at once. */
  int add(byte[] value, Claim claim) {
    boolean guest = claim == Claim.GUEST;
    return (claim == Claim.PROVEN || main.hasRoom(guest) ? main : probation).add(value, guest);
  }

  /** Whether one more value would push out nothing, not even a guest. */
  boolean hasEmptyRoom() {
    return main.isRoomy(true);
  }

  boolean hasRoomForNewcomer() {
    return main.hasRoom(false);
  }

  boolean isProven(int ref) {
    return ringOf(ref) == main && !main.isGuest(ref);
  }

  void free(int ref) {
    ringOf(ref).free(ref);
  }

  /** Gives back up to some number of empty slabs from each ring. */
  void trim(int maxSlabs) {
    main.trim(maxSlabs);
    probation.trim(maxSlabs);
  }

  private ValueRing ringOf(int ref) {
    return (ref & ValueRing.ON_PROBATION) == 0 ? main : probation;
  }
}
