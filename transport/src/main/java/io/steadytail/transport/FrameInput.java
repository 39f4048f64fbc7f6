package io.steadytail.transport;

import static io.netty.handler.codec.ByteToMessageDecoder.MERGE_CUMULATOR;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/** What a socket has received and not yet parsed. With nothing unread, it holds no buffer. */
final class FrameInput {
  /** Room for a read that runs past the end of a frame. */
  private static final int SLACK_BYTES = 64 << 10;

  private final ByteBufAllocator allocator;
  private ByteBuf bytes = Unpooled.EMPTY_BUFFER;

  FrameInput(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  void add(ByteBuf received) {
    bytes = MERGE_CUMULATOR.cumulate(allocator, bytes, received);
  }

  boolean isEmpty() {
    return !bytes.isReadable();
  }

  int heldBytes() {
    return bytes.capacity();
  }

  boolean hasLength() {
    return bytes.readableBytes() >= Integer.BYTES;
  }

  int nextLength() {
    return bytes.getInt(bytes.readerIndex());
  }

  /** The length of the value that the next frame is a piece of, or zero if none is to be seen. */
  int nextValueBytes() {
    int type = bytes.readerIndex() + Integer.BYTES;
    return bytes.writerIndex() - type >= Frames.PIECE_HEADER_BYTES
            && bytes.getByte(type) == Frames.SIGNAL
            && bytes.getByte(type + 1) == Frames.PIECE
            && nextLength() > Frames.PIECE_HEADER_BYTES
        ? bytes.getInt(type + 2)
        : 0;
  }

  /** Shows the next frame to a reader, if all of it is here. Its length must have been checked. */
  boolean read(Consumer<ByteBuf> reader) {
    ByteBuf in = bytes;
    int end = in.writerIndex();
    int frameEnd = in.readerIndex() + Integer.BYTES + nextLength();
    if (frameEnd > end) {
      return false;
    }
    reader.accept(in.skipBytes(Integer.BYTES).writerIndex(frameEnd));
    in.setIndex(frameEnd, end);
    return true;
  }

  /** Lets go of what was read, and says whether an unfinished frame came after it. */
  boolean keepUnread() {
    ByteBuf in = bytes;
    if (!in.isReadable()) {
      clear();
    } else if (in.readerIndex() > 0) {
      bytes = allocator.directBuffer(in.readableBytes()).writeBytes(in);
      in.release();
      return true;
    } else if (in.readableBytes() >= Frames.LARGE_BYTES) {
      // Left to itself, Netty would take 8 MiB for a frame with the largest value.
      in.capacity(Math.max(in.capacity(), Math.min(nextLength(), Frames.MAX_BYTES) + SLACK_BYTES));
    }
    return false;
  }

  void clear() {
    ByteBuf in = bytes;
    bytes = Unpooled.EMPTY_BUFFER;
    in.release();
  }
}
