package io.steadytail.engine.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What the index knows of a value's pages as a whole. It lies among them as an entry without a
 * value, in place of whose version it has these numbers, so it never needs the disk.
 *
 * @param versionHash of the version that the pages make up
 * @param bank zero or {@link #SECOND_BANK}, which is added to the numbers in the pages' keys
 * @param sum over the pages' numbers and bytes. It shows a lost or an old page, and is the same in
 *     every store that has this value
 */
public record Root(long versionHash, int bank, int pageCount, int length, long sum) {
  /** What stands for a root where a page has its number. */
  public static final int NUMBER = -1;

  /** The same for the entry that bounds the pages of the other bank. */
  public static final int IDLE = -2;

  public static final int SECOND_BANK = 1 << 30;

  /** A page's key is its value's key and its number. */
  public static final int MAX_KEY_BYTES = Limits.MAX_KEY_BYTES + Integer.BYTES;

  public static Root decode(Version fields) {
    int pages = (int) (fields.counter() >>> Integer.SIZE);
    return new Root(
        fields.writer(),
        pages & SECOND_BANK,
        pages & ~SECOND_BANK,
        (int) fields.counter(),
        fields.step());
  }

  public Item toItem(byte[] key) {
    return Item.tombstone(keyOf(key, NUMBER), encode());
  }

  /** Says that a bank may hold so many pages, which are no part of the value. */
  public static Item idle(byte[] key, int bank, int pageCount) {
    return Item.tombstone(keyOf(key, IDLE), new Root(0, bank, pageCount, 0, 0).encode());
  }

  /**
   * Its counter is the version's step, by which a peer can ask for the newer pages alone. Its
   * writer is its {@link #termOf share of the sum}.
   */
  public static Item page(byte[] key, int bank, int number, Version version, byte[] page) {
    return new Item(
        keyOf(key, bank | number),
        new Version(version.step(), termOf(number, page), 0),
        Item.NEVER,
        page);
  }

  private Version encode() {
    return new Version((long) (bank | pageCount) << Integer.SIZE | length, versionHash, sum);
  }

  public int otherBank() {
    return bank ^ SECOND_BANK;
  }

  public byte[] keyOfPage(byte[] key, int number) {
    return keyOf(key, bank | number);
  }

  /** The number of the page with such a key, or -1 if that is none of this value's. */
  public int pageOf(byte[] pageKey) {
    int number = numberOf(pageKey) ^ bank;
    return number >= 0 && number < pageCount ? number : -1;
  }

  /** Whether the pages make up this version, or the one whose expiry it is. */
  public boolean isOf(Version version) {
    return versionHash == hashOf(version);
  }

  public static long hashOf(Version version) {
    return Hashing.komihash5_0()
        .hashLongLongLongToLong(version.counter(), version.writer(), version.expired().step());
  }

  /** A page's share of the sum. */
  public static long termOf(int number, byte[] page) {
    Hasher64 hasher = Hashing.komihash5_0();
    return hasher.hashLongLongToLong(number, hasher.hashBytesToLong(page));
  }

  public static byte[] keyOf(byte[] key, int number) {
    return ByteBuffer.allocate(key.length + Integer.BYTES).put(key).putInt(number).array();
  }

  public static byte[] ownerOf(byte[] pageKey) {
    return Arrays.copyOf(pageKey, pageKey.length - Integer.BYTES);
  }

  public static int numberOf(byte[] pageKey) {
    return ByteBuffer.wrap(pageKey).getInt(pageKey.length - Integer.BYTES);
  }
}
