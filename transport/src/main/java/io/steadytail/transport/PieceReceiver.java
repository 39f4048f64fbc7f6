package io.steadytail.transport;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.Limits;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Message;
import org.jspecify.annotations.Nullable;

/** Puts together what a {@link PieceSender} sent. Nonsense throws IllegalArgumentException. */
final class PieceReceiver {
  private byte @Nullable [] value;
  private int filledBytes;

  int heldBytes() {
    return value == null ? 0 : value.length;
  }

  /** Whether a piece of a value of this length would be the first, and so needs {@link #begin}. */
  boolean isNew(int valueBytes) {
    return value == null && valueBytes > 0 && valueBytes <= Limits.MAX_VALUE_BYTES;
  }

  void begin(int valueBytes) {
    value = new byte[valueBytes];
  }

  /** Returns the length of the piece. */
  int take(ByteBuf fields) {
    int total = fields.readInt();
    int length = fields.readableBytes();
    if (value == null || total != value.length || length == 0 || length > total - filledBytes) {
      throw new IllegalArgumentException("a piece doesn't fit its value");
    }
    fields.readBytes(value, filledBytes, length);
    filledBytes += length;
    return length;
  }

  /** Gives a message its value, if it is the one that follows the last piece. */
  Message complete(Message message) {
    byte[] whole = value;
    if (whole == null || filledBytes < whole.length) {
      return message;
    }
    if (!(message instanceof Bulky bulky)) {
      throw new IllegalArgumentException("a value came for a message that has none");
    }
    clear();
    return bulky.withValue(whole);
  }

  void clear() {
    value = null;
    filledBytes = 0;
  }
}
