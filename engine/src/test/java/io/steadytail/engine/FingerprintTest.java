package io.steadytail.engine;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.testkit.KnownBug;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An open bug: routine repair takes two copies with one fingerprint for equal. */
class FingerprintTest {
  /** Komihash's first two words of state, under a seed of zero. */
  private static final long FIRST = 0x243F6A8885A308D3L;

  private static final long FIFTH = 0x452821E638D01377L;

  @Test
  void storesThatHoldDifferentCraftedKeysDiffer() throws Exception {
    long one = fingerprintWith(craftedKey(1));
    long other = fingerprintWith(craftedKey(2));

    assertThat(one).isNotZero();
    KnownBug.expectFailure(
        "fingerprints", () -> assertThat(one).as("fingerprints").isNotEqualTo(other));
  }

  /** The first half cancels the hash's state, so the second is multiplied by zero. */
  private static byte[] craftedKey(long ignored) {
    long low = BigInteger.valueOf(FIRST).multiply(BigInteger.valueOf(FIFTH)).longValue();
    long state = low ^ (FIFTH + Math.unsignedMultiplyHigh(FIRST, FIFTH));
    return ByteBuffer.allocate(16).order(LITTLE_ENDIAN).putLong(state).putLong(ignored).array();
  }

  private static long fingerprintWith(byte[] key) {
    StoreRig rig = new StoreRig(1).open();
    rig.putAhead(0, List.of(new Item(key, new Version(1, 1, 0), Item.NEVER, new byte[1])));
    rig.sync();
    return rig.store.replication().fingerprint(0);
  }
}
