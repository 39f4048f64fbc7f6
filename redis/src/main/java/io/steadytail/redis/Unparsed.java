package io.steadytail.redis;

import io.netty.buffer.ByteBuf;
import io.steadytail.redis.resp.Request;
import io.steadytail.redis.resp.RequestParser;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The buffers that a client has sent, and that its parser has yet to finish. */
final class Unparsed {
  private static final int SHORT_BYTES = 1 << 10;

  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>(2);
  private long heldBytes;

  void add(ByteBuf bytes) {
    // Commands that come one to a packet would each keep a whole buffer.
    ByteBuf last = buffers.peekLast();
    if (last != null && last.writableBytes() >= bytes.readableBytes()) {
      last.writeBytes(bytes);
      bytes.release();
    } else {
      buffers.add(bytes);
      heldBytes += bytes.capacity();
    }
  }

  boolean isEmpty() {
    return buffers.isEmpty();
  }

  /** Whether it is more than a few commands. */
  boolean isLong() {
    int bytes = 0;
    for (ByteBuf each : buffers) {
      bytes += each.readableBytes();
      if (bytes > SHORT_BYTES) {
        return true;
      }
    }
    return false;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Parses on in the first buffer. Null if that ended before a request did. */
  @Nullable Request feed(RequestParser parser) {
    ByteBuf bytes = buffers.element();
    Request request = parser.next(bytes);
    if (!bytes.isReadable()) {
      heldBytes -= bytes.capacity();
      buffers.remove().release();
    }
    return request;
  }

  void clear() {
    buffers.forEach(ByteBuf::release);
    buffers.clear();
    heldBytes = 0;
  }
}
