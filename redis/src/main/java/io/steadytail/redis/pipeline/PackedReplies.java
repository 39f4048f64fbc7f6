package io.steadytail.redis.pipeline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.List;

/**
 * Short replies that were made on the spot, in order. As calls, those to refused input would take
 * several times the memory that the refusal is meant to free.
 *
 * <p>An entry is the index of a line that may recur and a count, a byte each. Or it is {@link
 * #LITERAL}, a 16-bit length and a reply as it goes on the wire.
 */
final class PackedReplies {
  static final int MAX_REPLY_BYTES = 4 << 10;

  private static final int FULL_BYTES = 8 << 10;
  private static final int MAX_LINES = 16;
  private static final int MAX_LINE_BYTES = 256;
  private static final int MAX_COUNT = 255;
  private static final int LITERAL = -1;

  /** Its own objects, and those of each line. */
  private static final int OWN_BYTES = 256;

  private static final int LINE_BYTES = 64;

  private final List<Resp> lines = new ArrayList<>(2);
  private final ByteBuf entries = Unpooled.buffer(16);
  private int lineBytes;
  private int lastEntry = -1;
  private int count;
  private int maxBytes;

  boolean isFull() {
    return entries.writerIndex() >= FULL_BYTES;
  }

  int count() {
    return count;
  }

  int heldBytes() {
    return OWN_BYTES + lineBytes + entries.capacity();
  }

  /** At least the bytes that its replies take on the wire. */
  int maxBytes() {
    return maxBytes;
  }

  void add(Resp reply, boolean resp3) {
    int line = lineOf(reply);
    count++;
    if (line == LITERAL) {
      lastEntry = entries.writerIndex();
      reply.write(entries.writeByte(LITERAL).writeShort(0), resp3);
      int length = entries.writerIndex() - lastEntry - 3;
      entries.setShort(lastEntry + 1, length);
      maxBytes += length;
      return;
    }
    maxBytes += reply.maxBytes();
    if (lastEntry >= entries.readerIndex()
        && entries.getByte(lastEntry) == line
        && entries.getUnsignedByte(lastEntry + 1) < MAX_COUNT) {
      entries.setByte(lastEntry + 1, entries.getUnsignedByte(lastEntry + 1) + 1);
    } else {
      lastEntry = entries.writerIndex();
      entries.writeByte(line).writeByte(1);
    }
  }

  /** Lines are the same in both versions of the protocol. Long ones seldom recur. */
  private int lineOf(Resp reply) {
    if (!(reply instanceof Resp.Status || reply instanceof Resp.Problem)) {
      return LITERAL;
    }
    int line = lines.indexOf(reply);
    if (line >= 0) {
      return line;
    } else if (lines.size() == MAX_LINES || reply.maxBytes() > MAX_LINE_BYTES) {
      return LITERAL;
    }
    lines.add(reply);
    lineBytes += LINE_BYTES + reply.maxBytes();
    return lines.size() - 1;
  }

  /** Moves replies out, oldest first, as far as the buffer has room. */
  void moveTo(ByteBuf out) {
    while (count > 0) {
      int entry = entries.readerIndex();
      int line = entries.getByte(entry);
      int bytes = line == LITERAL ? entries.getShort(entry + 1) : lines.get(line).maxBytes();
      if (bytes > out.writableBytes()) {
        return;
      }
      if (line == LITERAL) {
        out.writeBytes(entries.skipBytes(3), bytes);
      } else {
        lines.get(line).write(out, false);
        int left = entries.getUnsignedByte(entry + 1) - 1;
        entries.setByte(entry + 1, left).skipBytes(left == 0 ? 2 : 0);
      }
      count--;
      maxBytes -= bytes;
    }
  }
}
