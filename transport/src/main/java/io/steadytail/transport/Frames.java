package io.steadytail.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The framing that follows a {@link Hello}: a 32-bit length, then a type byte and its fields. Type
 * 0 is the transport's own, and its second byte says which signal it is.
 */
final class Frames {
  static final int MAX_BYTES = (8 << 20) + (256 << 10);
  static final int LARGE_BYTES = 512 << 10;
  static final int SIGNAL = 0;

  /** A {@link Welcome}. */
  static final int WELCOME = 1;

  /** The last frame of a refused connection. It has the reason. */
  static final int REFUSED = 2;

  /** The sender has learned its cluster's id since the handshake. */
  static final int CLUSTER = 3;

  static final int PING = 4;
  static final int PONG = 5;

  /** The 32-bit length of a large value, then its next bytes. */
  static final int PIECE = 6;

  static final int PIECE_HEADER_BYTES = 2 + Integer.BYTES;

  /** The next batch of requests is about so many microseconds behind this one, in 16 bits. */
  static final int NEXT_BATCH = 7;

  /** The dialler's password no longer gives it its rights. */
  static final int SIGN_IN_AGAIN = 8;

  /** The answer, with a name and a password, each after its 16-bit length. */
  static final int SIGN_IN = 9;

  private static final UUID NO_CLUSTER = new UUID(0, 0);

  private Frames() {}

  static void writeSignal(ByteBuf out, int signal) {
    out.writeInt(2).writeByte(SIGNAL).writeByte(signal);
  }

  static void writeSignal(ByteBuf out, int signal, @Nullable UUID cluster) {
    writeCluster(out.writeInt(18).writeByte(SIGNAL).writeByte(signal), cluster);
  }

  static void writeSignIn(ByteBuf out, Credentials credentials) {
    int start = out.writerIndex();
    Hello.writeCredentials(out.writeInt(0).writeByte(SIGNAL).writeByte(SIGN_IN), credentials);
    out.setInt(start, out.writerIndex() - start - Integer.BYTES);
  }

  static void writePiece(ByteBuf out, byte[] value, int from, int length) {
    out.writeInt(PIECE_HEADER_BYTES + length).writeByte(SIGNAL).writeByte(PIECE);
    out.writeInt(value.length).writeBytes(value, from, length);
  }

  static void writeNextBatch(ByteBuf out, long nanos) {
    out.writeInt(4).writeByte(SIGNAL).writeByte(NEXT_BATCH).writeShort((int) (nanos / 1000));
  }

  static long readNextBatchNanos(ByteBuf in) {
    return 1000L * in.readUnsignedShort();
  }

  static ByteBuf writeRefusal(ByteBuf out, String reason) {
    byte[] text = reason.getBytes(UTF_8);
    return out.writeInt(2 + text.length).writeByte(SIGNAL).writeByte(REFUSED).writeBytes(text);
  }

  /** The text ends up in logs, so it is cut short and loses its control characters. */
  static String readRefusal(ByteBuf in) {
    return in.readString(Math.min(in.readableBytes(), 300), UTF_8).replaceAll("\\p{Cntrl}", " ");
  }

  private static void writeCluster(ByteBuf out, @Nullable UUID cluster) {
    UUID id = cluster == null ? NO_CLUSTER : cluster;
    out.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
  }

  static @Nullable UUID readCluster(ByteBuf in) {
    UUID id = new UUID(in.readLong(), in.readLong());
    return id.equals(NO_CLUSTER) ? null : id;
  }
}
