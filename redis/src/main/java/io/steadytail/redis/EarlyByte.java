package io.steadytail.redis;

import io.netty.buffer.ByteBuf;
import io.steadytail.redis.pipeline.Call;

/**
 * The first byte of the next reply, if it has gone ahead. That is the only way to tell a client
 * that has closed from one that has ended its output: the first resets the connection.
 */
final class EarlyByte {
  private byte sent = Call.NO_OPENING;

  boolean isOut() {
    return sent != Call.NO_OPENING;
  }

  void onSent(byte opening) {
    sent = opening;
  }

  /**
   * Drops it from the next replies. False if it promised a success and they begin with an error.
   * Only its text is then left, with no line end, so no client takes it for an answer.
   */
  boolean trim(ByteBuf replies) {
    byte promised = sent;
    sent = Call.NO_OPENING;
    if (promised == Call.NO_OPENING) {
      return true;
    } else if (replies.getByte(replies.readerIndex()) == promised) {
      replies.skipBytes(1);
      return true;
    }
    replies.writerIndex(replies.readerIndex() + replies.bytesBefore((byte) '\r'));
    return false;
  }
}
