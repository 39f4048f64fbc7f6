package io.steadytail.engine.index;

import com.dynatrace.hash4j.hashing.Hashing;
import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.MemoryBudget;
import io.steadytail.engine.Records;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Location;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads and writes index entries in place. A ref is good only until the index next changes.
 *
 * <p>An entry is 32 bytes and the key, 8 more with an expiry, and 20 more if it is <i>wide</i>: its
 * counter, step or value's length is unusually large, or it is no string. Those choices, the key's
 * length, the low bit of the step and the kind of its partition are its <i>shape</i>, which its
 * page knows.
 */
public final class Entries {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** The sequence number (48 bits), the partition (14) and two flags. */
  private static final int HEAD = 0;

  private static final int WRITER = 8;

  /** Unless it is wide, the counter (48 bits) and the value's length plus one (16). */
  private static final int NARROW = 16;

  private static final int SEGMENT = 24;

  /**
   * The value's offset in its segment, or the complement of its ref in the cache, which then keeps
   * the offset. That saves four bytes for every key.
   */
  private static final int PLACE = 28;

  private static final int KEY = 32;

  // From the start of the wide fields, which come last.
  private static final int WIDE_COUNTER = 0;
  private static final int WIDE_STEP = 8;
  private static final int WIDE_VALUE_BYTES = 16;
  private static final int WIDE_BYTES = 20;

  private static final int LOW_BITS = Character.SIZE;
  private static final int DAMAGED = 1;
  private static final int MISSED = 2;
  private static final int FLAG_BITS = 2;

  // A shape is the key's length and these.
  private static final int EXPIRES = 1;
  private static final int ODD_STEP = 2;
  private static final int WIDE = 4;
  private static final int KIND_SHIFT = 3;
  private static final int KIND = 3 << KIND_SHIFT;
  private static final int SHAPE_BITS = 5;

  final ValueCache cache;
  final Shelves shelves;

  private final Pages pages;
  private final Slabs slabs;
  private final byte[] keyScratch = new byte[Root.MAX_KEY_BYTES];
  private final Lengths lengths;

  /** Knows the length of a value that is kept in pages. */
  interface Lengths {
    int of(int partition, byte[] key);
  }

  Entries(Pages pages, EngineSettings settings, MemoryBudget budget, Lengths lengths) {
    this.lengths = lengths;
    this.pages = pages;
    slabs = pages.slabs;
    shelves = new Shelves(pages, Entries::sizeOf);
    cache =
        new ValueCache(
            settings,
            budget,
            new ValueCache.Owners() {
              @Override
              public void moved(int owner, int cacheRef) {
                setInt(owner, PLACE, ~cacheRef);
              }

              @Override
              public void evicted(int owner, int offset) {
                setInt(owner, PLACE, offset);
              }
            });
  }

  /** The top 31 bits of a key's hash. */
  public static int tagOf(long hash) {
    return (int) (hash >>> 33);
  }

  static int shapeOf(Indexed entry) {
    Version version = entry.version();
    boolean wide =
        version.counter() >>> (Long.SIZE - LOW_BITS) != 0
            || version.step() >>> 1 != 0
            || entry.type() != ValueType.STRING
            || entry.valueBytes() >= Character.MAX_VALUE;
    return entry.key().length << SHAPE_BITS
        | (entry.partition() / Records.FIRST) << KIND_SHIFT
        | (wide ? WIDE : 0)
        | ((version.step() & 1) != 0 ? ODD_STEP : 0)
        | (entry.expiresAtMillis() != Item.NEVER ? EXPIRES : 0);
  }

  boolean isSmallerThan(int ref, Indexed entry) {
    return sizeOf(shelves.shapeOf(ref)) < sizeOf(shapeOf(entry));
  }

  /** Makes room for an entry's key, for {@link #write} to fill in the rest. */
  int add(int shape, byte[] key) {
    int ref = shelves.add(shape);
    slabs.put(Pages.address(ref) + KEY, key);
    return ref;
  }

  /** Replaces all but the key. The shape must be the same, and the value is then not cached. */
  void write(int ref, Indexed entry, boolean missed) {
    long at = Pages.address(ref);
    int shape = shelves.shapeOf(ref);
    Version version = entry.version();
    slabs.putLong(
        at + HEAD,
        entry.sequence() << LOW_BITS
            | (long) Records.owner(entry.partition()) << FLAG_BITS
            | (missed ? MISSED : 0));
    slabs.putLong(at + WRITER, version.writer());
    slabs.putLong(at + NARROW, version.counter() << LOW_BITS | (char) (entry.valueBytes() + 1));
    slabs.putInt(at + SEGMENT, Location.segment(entry.location()));
    slabs.putInt(at + PLACE, Location.offset(entry.location()));
    if ((shape & EXPIRES) != 0) {
      slabs.putLong(at + afterKey(shape), entry.expiresAtMillis());
    }
    if ((shape & WIDE) != 0) {
      slabs.putLong(at + wide(shape) + WIDE_COUNTER, version.counter());
      slabs.putLong(at + wide(shape) + WIDE_STEP, version.step());
      slabs.putInt(at + wide(shape) + WIDE_VALUE_BYTES, entry.type().pack(entry.valueBytes()));
    }
  }

  /** Copies an entry over another of its shape, and tells the cache. */
  void move(int from, int to) {
    slabs.copy(Pages.address(from), Pages.address(to), sizeOf(shelves.shapeOf(from)));
    if (cacheRef(to) != ValueCache.NONE) {
      cache.setOwner(cacheRef(to), to, cache.offset(cacheRef(to)));
    }
  }

  public long sequence(int ref) {
    return longAt(ref, HEAD) >>> LOW_BITS;
  }

  public int partition(int ref) {
    int owner = (char) longAt(ref, HEAD) >>> FLAG_BITS;
    return owner + ((shelves.shapeOf(ref) & KIND) >>> KIND_SHIFT) * Records.FIRST;
  }

  public int segment(int ref) {
    return intAt(ref, SEGMENT);
  }

  public long location(int ref) {
    return Location.of(segment(ref), offset(ref));
  }

  /** The value's length, or {@link Entry#TOMBSTONE}. */
  public int valueBytes(int ref) {
    int shape = shelves.shapeOf(ref);
    return (shape & WIDE) == 0
        ? (char) longAt(ref, NARROW) - 1
        : ValueType.lengthOf(intAt(ref, wide(shape) + WIDE_VALUE_BYTES));
  }

  public ValueType type(int ref) {
    int shape = shelves.shapeOf(ref);
    return (shape & WIDE) == 0
        ? ValueType.STRING
        : ValueType.of(intAt(ref, wide(shape) + WIDE_VALUE_BYTES));
  }

  public Version version(int ref) {
    return new Version(counter(ref), longAt(ref, WRITER), step(ref));
  }

  long versionHash(int ref) {
    return Hashing.komihash5_0()
        .hashLongLongLongToLong(counter(ref), longAt(ref, WRITER), step(ref));
  }

  public byte[] key(int ref) {
    byte[] key = new byte[keyBytes(ref)];
    slabs.get(Pages.address(ref) + KEY, key, 0, key.length);
    return key;
  }

  public int tag(int ref) {
    int length = keyBytes(ref);
    slabs.get(Pages.address(ref) + KEY, keyScratch, 0, length);
    return tagOf(KeyOrder.hash(keyScratch, length));
  }

  public Entry entry(int ref, byte[] key) {
    ValueType type = type(ref);
    int bytes = type.isPaged() ? lengths.of(partition(ref), key) : valueBytes(ref);
    return new Entry(key, version(ref), expiresAtMillis(ref), bytes, type);
  }

  /** For a value in pages, this has the length of its head alone. */
  public Entry storedEntry(int ref, byte[] key) {
    return new Entry(key, version(ref), expiresAtMillis(ref), valueBytes(ref), type(ref));
  }

  public Indexed indexed(int partition, int ref) {
    return new Indexed(
        partition,
        sequence(ref),
        key(ref),
        version(ref),
        expiresAtMillis(ref),
        valueBytes(ref),
        type(ref),
        location(ref));
  }

  public boolean isDamaged(int ref) {
    return (longAt(ref, HEAD) & DAMAGED) != 0;
  }

  void markDamaged(int ref) {
    slabs.putLong(Pages.address(ref) + HEAD, longAt(ref, HEAD) | DAMAGED);
  }

  /** Whether a read has missed the cache, since the key last earned its place there. */
  boolean wasMissed(int ref) {
    return (longAt(ref, HEAD) & MISSED) != 0;
  }

  void setMissed(int ref, boolean missed) {
    slabs.putLong(Pages.address(ref) + HEAD, (longAt(ref, HEAD) & ~MISSED) | (missed ? MISSED : 0));
  }

  boolean isTombstone(int ref) {
    return valueBytes(ref) == Entry.TOMBSTONE;
  }

  /** When it expires, with "never" as the latest of times. */
  long dueMillis(int ref) {
    long expiry = expiresAtMillis(ref);
    return expiry == Item.NEVER || isTombstone(ref) ? Long.MAX_VALUE : expiry;
  }

  int keyBytes(int ref) {
    return shelves.shapeOf(ref) >>> SHAPE_BITS;
  }

  int offset(int ref) {
    int place = intAt(ref, PLACE);
    return place >= 0 ? place : cache.offset(~place);
  }

  void setLocation(int ref, long location) {
    setInt(ref, SEGMENT, Location.segment(location));
    if (cacheRef(ref) == ValueCache.NONE) {
      setInt(ref, PLACE, Location.offset(location));
    } else {
      cache.setOwner(cacheRef(ref), ref, Location.offset(location));
    }
  }

  int cacheRef(int ref) {
    return Math.max(~intAt(ref, PLACE), ValueCache.NONE);
  }

  /** Ties an entry whose value is not cached to a value in the cache. */
  void setCacheRef(int ref, int cacheRef) {
    if (cacheRef != ValueCache.NONE) {
      cache.setOwner(cacheRef, ref, intAt(ref, PLACE));
      setInt(ref, PLACE, ~cacheRef);
    }
  }

  /** Loads some entries, as far as a short key goes. */
  void touch(int[] refs, int count) {
    shelves.touch(refs, count);
    pages.touch(refs, count, KEY + 15);
  }

  /** Loads the starts of some entries' cached values. It overwrites the refs. */
  public void touchValues(int[] refs, int count) {
    for (int i = 0; i < count; i++) {
      refs[i] = cacheRef(refs[i]);
    }
    cache.touch(refs, count);
  }

  boolean hasKey(int ref, byte[] key) {
    if (keyBytes(ref) != key.length) {
      return false;
    }
    long at = Pages.address(ref) + KEY;
    int i = 0;
    for (; i + Long.BYTES <= key.length; i += Long.BYTES) {
      if (slabs.getLong(at + i) != (long) LONGS.get(key, i)) {
        return false;
      }
    }
    for (; i < key.length; i++) {
      if (slabs.getByte(at + i) != key[i]) {
        return false;
      }
    }
    return true;
  }

  private long counter(int ref) {
    int shape = shelves.shapeOf(ref);
    return (shape & WIDE) == 0
        ? longAt(ref, NARROW) >>> LOW_BITS
        : longAt(ref, wide(shape) + WIDE_COUNTER);
  }

  private long step(int ref) {
    int shape = shelves.shapeOf(ref);
    return (shape & WIDE) == 0
        ? (shape & ODD_STEP) / ODD_STEP
        : longAt(ref, wide(shape) + WIDE_STEP);
  }

  private long expiresAtMillis(int ref) {
    int shape = shelves.shapeOf(ref);
    return (shape & EXPIRES) == 0 ? Item.NEVER : longAt(ref, afterKey(shape));
  }

  private long longAt(int ref, int field) {
    return slabs.getLong(Pages.address(ref) + field);
  }

  private int intAt(int ref, int field) {
    return slabs.getInt(Pages.address(ref) + field);
  }

  private void setInt(int ref, int field, int value) {
    slabs.putInt(Pages.address(ref) + field, value);
  }

  private static int afterKey(int shape) {
    return KEY + (shape >>> SHAPE_BITS);
  }

  private static int wide(int shape) {
    return afterKey(shape) + ((shape & EXPIRES) == 0 ? 0 : Long.BYTES);
  }

  private static int sizeOf(int shape) {
    return (wide(shape) + ((shape & WIDE) == 0 ? 0 : WIDE_BYTES) + 3) & ~3;
  }
}
