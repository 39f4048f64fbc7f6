package io.steadytail.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a dialler says first: the magic byte, a 16-bit length, a 16-bit format version, and then the
 * fields in their order. An unknown cluster is zero, and a text has a 16-bit length.
 *
 * @param node the name of the node that it wants
 * @param staff whether it is a node or an operator, for whom places are kept
 */
record Hello(
    @Nullable UUID cluster,
    int lane,
    String node,
    boolean staff,
    @Nullable Credentials credentials) {
  /** Starts no Redis command, no UTF-8 text and no TLS record. */
  static final byte MAGIC = (byte) 0xF5;

  static final int FORMAT_VERSION = 3;

  private static final int HEADER_BYTES = 3;
  private static final int MAX_BYTES = 4096;

  ByteBuf write(ByteBuf out) {
    int start = out.writerIndex();
    out.writeByte(MAGIC).writeShort(0).writeShort(FORMAT_VERSION);
    Frames.writeCluster(out, cluster);
    out.writeInt(lane);
    writeText(out, node);
    out.writeBoolean(staff);
    writeCredentials(out, credentials == null ? new Credentials("", "") : credentials);
    return out.setShort(start + 1, out.writerIndex() - start - HEADER_BYTES);
  }

  /**
   * Returns null, having consumed nothing, until all of it has arrived.
   *
   * @throws IllegalArgumentException with the reason to give the dialler
   */
  static @Nullable Hello read(ByteBuf in) {
    if (in.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int length = in.getUnsignedShort(in.readerIndex() + 1);
    if (length > MAX_BYTES) {
      throw new IllegalArgumentException("the handshake is too long");
    }
    if (in.readableBytes() < HEADER_BYTES + length) {
      return null;
    }
    try {
      return readFields(in.skipBytes(HEADER_BYTES).readSlice(length));
    } catch (IndexOutOfBoundsException cause) {
      throw new IllegalArgumentException("the handshake is cut short", cause);
    }
  }

  private static Hello readFields(ByteBuf in) {
    int version = in.readUnsignedShort();
    if (version != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "this node speaks format version "
              + FORMAT_VERSION
              + ", not "
              + version
              + ": run the same release on nodes, gateways and Java clients");
    }
    UUID cluster = Frames.readCluster(in);
    int lane = in.readInt();
    String node = readText(in);
    boolean staff = in.readBoolean();
    Credentials credentials = readCredentials(in);
    return new Hello(cluster, lane, node, staff, credentials.user().isEmpty() ? null : credentials);
  }

  static void writeCredentials(ByteBuf out, Credentials credentials) {
    writeText(out, credentials.user());
    writeText(out, credentials.password());
  }

  static Credentials readCredentials(ByteBuf in) {
    return new Credentials(readText(in), readText(in));
  }

  private static void writeText(ByteBuf out, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    out.writeShort(bytes.length).writeBytes(bytes);
  }

  private static String readText(ByteBuf in) {
    return in.readSlice(in.readUnsignedShort()).toString(UTF_8);
  }
}
