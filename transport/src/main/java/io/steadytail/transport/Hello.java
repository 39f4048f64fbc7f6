package io.steadytail.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.Release;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Protobuf;
import io.steadytail.protocol.proto.HandshakeProto;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a dialler says first: the magic byte, a 16-bit length, a 16-bit format, and a message of
 * {@code handshake.proto}. That can grow, so the format stays as it is.
 *
 * @param node the name of the node that it wants
 * @param staff whether it is a node or an operator, for whom places are kept
 */
record Hello(
    VersionRange versions,
    @Nullable UUID cluster,
    int lane,
    String node,
    boolean staff,
    @Nullable Credentials credentials) {
  /** Starts no Redis command, no UTF-8 text and no TLS record. */
  static final byte MAGIC = (byte) 0xF5;

  /** Releases up to 0.3.0 had formats 1 to 3, and refuse any other by name. */
  private static final int FORMAT = 4;

  private static final int HEADER_BYTES = 3;
  private static final int MAX_BYTES = 4096;

  ByteBuf write(ByteBuf out) {
    var fields =
        HandshakeProto.Hello.newBuilder()
            .setVersions(fieldsOf(versions))
            .setLane(lane)
            .setNode(node)
            .setStaff(staff);
    if (cluster != null) {
      fields.setCluster(fieldsOf(cluster));
    }
    if (credentials != null) {
      fields.setUser(credentials.user()).setPassword(credentials.password());
    }
    int start = out.writerIndex();
    Protobuf.write(out.writeByte(MAGIC).writeShort(0).writeShort(FORMAT), fields.build());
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
    int format = in.readUnsignedShort();
    if (format < FORMAT) {
      throw new IllegalArgumentException(
          "this node runs release "
              + Release.VERSION
              + ", which can't work with 0.3.0 or earlier: upgrade this program");
    } else if (format > FORMAT) {
      throw new IllegalArgumentException("the handshake has the unknown format " + format);
    }
    HandshakeProto.Hello fields = Protobuf.read(in, HandshakeProto.Hello.parser());
    return new Hello(
        rangeOf(fields.getVersions()),
        fields.hasCluster() ? uuidOf(fields.getCluster()) : null,
        fields.getLane(),
        fields.getNode(),
        fields.getStaff(),
        fields.getUser().isEmpty()
            ? null
            : new Credentials(fields.getUser(), fields.getPassword()));
  }

  /** What to tell the dialler if it shares no version with a node that has these. */
  String mismatchWith(VersionRange own) {
    return "this node runs release %s, which has cluster %s, and this program has %s: %s"
        .formatted(
            Release.VERSION,
            own.describe(),
            versions.describe(),
            versions.newest() < own.oldest()
                ? "upgrade this program"
                : "upgrade the cluster first, one release at a time");
  }

  static HandshakeProto.VersionRange fieldsOf(VersionRange range) {
    return HandshakeProto.VersionRange.newBuilder()
        .setOldest(range.oldest())
        .setNewest(range.newest())
        .build();
  }

  static HandshakeProto.Uuid fieldsOf(UUID id) {
    return HandshakeProto.Uuid.newBuilder()
        .setHigh(id.getMostSignificantBits())
        .setLow(id.getLeastSignificantBits())
        .build();
  }

  static VersionRange rangeOf(HandshakeProto.VersionRange fields) {
    return new VersionRange(fields.getOldest(), fields.getNewest());
  }

  static UUID uuidOf(HandshakeProto.Uuid fields) {
    return new UUID(fields.getHigh(), fields.getLow());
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
