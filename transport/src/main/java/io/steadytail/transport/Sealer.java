package io.steadytail.transport;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates one loop's datagrams with the JDK's AES-GCM. The header stays legible
 * and is authenticated, and its sequence number is the nonce.
 */
final class Sealer {
  static final int TAG_BYTES = 16;
  static final int SECRET_BYTES = 32;

  /** A key seals 2^22 datagrams, which is half of what QUIC allows this cipher. */
  static final int KEY_LIFE_BITS = 22;

  private final ByteBuffer nonce = ByteBuffer.allocate(12);
  private final Cipher cipher;
  private final Mac hmac;

  /** The keys of one direction of one flow. They all derive from the session's secret. */
  static final class Keys {
    private final SecretKey secret;
    private final int lane;
    private final boolean toNode;
    private @Nullable SecretKey key;
    private long generation;

    Keys(byte[] secret, int lane, boolean toNode) {
      this.secret = new SecretKeySpec(secret, "HmacSHA256");
      this.lane = lane;
      this.toNode = toNode;
    }
  }

  Sealer() {
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
      hmac = Mac.getInstance("HmacSHA256");
    } catch (GeneralSecurityException cause) {
      throw new IllegalStateException("this JDK lacks AES-GCM or HMAC", cause);
    }
  }

  /** Writes the sealed datagram, and returns its length. A sequence number must never repeat. */
  int seal(Keys keys, long sequence, byte[] plain, int length, byte[] sealed) {
    return run(Cipher.ENCRYPT_MODE, keys, sequence, plain, length, sealed);
  }

  /** The reverse. Returns -1 if the datagram is not genuine. */
  int open(Keys keys, long sequence, byte[] sealed, int length, byte[] plain) {
    return length < Flow.HEADER_BYTES + TAG_BYTES
        ? -1
        : run(Cipher.DECRYPT_MODE, keys, sequence, sealed, length, plain);
  }

  private int run(int mode, Keys keys, long sequence, byte[] in, int length, byte[] out) {
    int header = Flow.HEADER_BYTES;
    try {
      nonce.putLong(Integer.BYTES, sequence);
      cipher.init(mode, key(keys, sequence), new GCMParameterSpec(8 * TAG_BYTES, nonce.array()));
      cipher.updateAAD(in, 0, header);
      System.arraycopy(in, 0, out, 0, header);
      return header + cipher.doFinal(in, header, length - header, out, header);
    } catch (AEADBadTagException ignored) {
      return -1;
    } catch (GeneralSecurityException cause) {
      throw new IllegalStateException("the cipher failed", cause);
    }
  }

  private SecretKey key(Keys keys, long sequence) throws GeneralSecurityException {
    long generation = sequence >>> KEY_LIFE_BITS;
    if (keys.key == null || keys.generation != generation) {
      ByteBuffer use = ByteBuffer.allocate(13).putInt(keys.lane).putLong(generation);
      use.put((byte) (keys.toNode ? 1 : 0));
      // HKDF-Expand's first block (RFC 5869). Java 21 has no class for it.
      hmac.init(keys.secret);
      hmac.update(use.array());
      keys.key = new SecretKeySpec(hmac.doFinal(new byte[] {1}), 0, 16, "AES");
      keys.generation = generation;
    }
    return keys.key;
  }
}
