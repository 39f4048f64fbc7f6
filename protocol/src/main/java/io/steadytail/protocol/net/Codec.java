package io.steadytail.protocol.net;

import io.netty.buffer.ByteBuf;

/**
 * The bytes of one family of messages. The first byte is the type: 1 to 31 for clients and
 * replicas, 32 to 63 between replicas, 64 to 79 for following the map, and 80 up for control.
 */
public interface Codec {
  /**
   * The codec for links of a version. One whose layouts differ between versions returns another
   * instance, so that no message pays for the choice.
   */
  default Codec forLinkVersion(int version) {
    return this;
  }

  boolean encodes(Message message);

  boolean decodes(int type);

  /** Writes the type and the fields. The transport adds the frame. */
  void encode(Message message, ByteBuf out);

  /**
   * Reads the fields that follow the type, from a buffer that ends where the frame does.
   *
   * @throws IllegalArgumentException or {@link IndexOutOfBoundsException} if they are malformed
   */
  Message decode(int type, ByteBuf in);
}
