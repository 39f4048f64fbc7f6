package io.steadytail.redis;

import io.netty.buffer.ByteBuf;

/**
 * The first byte of the next reply, sent before its command has ended. A client that has closed
 * answers it with a reset, and one that has only ended its output does not.
 */
final class EarlyByte {
  static final byte NONE = 0;

  private byte sent = NONE;

  /** Whether the caller is to send it. A reply has only one. */
  boolean promise(byte first) {
    if (sent != NONE || first == NONE) {
      return false;
    }
    sent = first;
    return true;
  }

  /**
   * Drops the byte from the next replies. False if they begin with an error instead. Only its text
   * is then left, with no line end. Most clients take that for an error, but not PHP's.
   */
  boolean trim(ByteBuf replies) {
    byte promised = sent;
    sent = NONE;
    if (promised == NONE) {
      return true;
    } else if (replies.getByte(replies.readerIndex()) == promised) {
      replies.skipBytes(1);
      return true;
    }
    replies.writerIndex(replies.readerIndex() + replies.bytesBefore((byte) '\r'));
    return false;
  }
}
