package io.steadytail.transport;

import static io.steadytail.protocol.net.Protobuf.twin;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Protobuf;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.proto.HandshakeProto;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an acceptable {@link Hello}: a signal that holds a message of {@code
 * handshake.proto}.
 *
 * @param versions those that both ends have
 */
record Welcome(VersionRange versions, @Nullable UUID cluster, Rights granted) {
  void write(ByteBuf out) {
    var fields =
        HandshakeProto.Welcome.newBuilder()
            .setVersions(Hello.fieldsOf(versions))
            .setRights(twin(granted, HandshakeProto.Welcome.Rights::valueOf));
    if (cluster != null) {
      fields.setCluster(Hello.fieldsOf(cluster));
    }
    int start = out.writerIndex();
    out.writeInt(0).writeByte(Frames.SIGNAL).writeByte(Frames.WELCOME);
    Protobuf.write(out, fields.build()).setInt(start, out.writerIndex() - start - Integer.BYTES);
  }

  static Welcome read(ByteBuf in) {
    HandshakeProto.Welcome fields = Protobuf.read(in, HandshakeProto.Welcome.parser());
    return new Welcome(
        Hello.rangeOf(fields.getVersions()),
        fields.hasCluster() ? Hello.uuidOf(fields.getCluster()) : null,
        twin(fields.getRights(), Rights::valueOf));
  }
}
