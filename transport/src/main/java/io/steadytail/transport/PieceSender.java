package io.steadytail.transport;

import io.netty.buffer.ByteBuf;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Message;
import java.util.ArrayDeque;
import java.util.Objects;

/**
 * One connection's large messages, which leave a piece at a time with small ones in between.
 *
 * <p>As one frame, the largest value would hold each end's loop for milliseconds while it is
 * copied, and the link for longer.
 */
final class PieceSender {
  static final int PIECE_BYTES = 128 << 10;

  /** Lets the receiver keep up, so that small messages don't queue behind pieces in the kernel. */
  static final long GAP_NANOS = 150_000;

  private final ArrayDeque<Bulky> waiting = new ArrayDeque<>();
  private long heldBytes;
  private int sentBytes;

  static boolean isLarge(Message message) {
    return message instanceof Bulky bulky
        && bulky.value() != null
        && bulky.value().length >= Bulky.LARGE_BYTES;
  }

  long heldBytes() {
    return heldBytes;
  }

  void add(Bulky message) {
    waiting.add(message);
    heldBytes += Objects.requireNonNull(message.value()).length;
  }

  /** The last piece is followed at once by its message, with an empty value. */
  void writeNext(Codecs codecs, ByteBuf out) {
    byte[] value = Objects.requireNonNull(waiting.getFirst().value());
    int length = Math.min(PIECE_BYTES, value.length - sentBytes);
    Frames.writePiece(out, value, sentBytes, length);
    sentBytes += length;
    if (sentBytes == value.length) {
      codecs.writeFrame(waiting.removeFirst().withValue(new byte[0]), out);
      heldBytes -= value.length;
      sentBytes = 0;
    }
  }

  void clear() {
    waiting.clear();
    heldBytes = 0;
  }
}
