package io.steadytail.protocol.net;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import java.util.function.Function;

/** Puts a Protobuf message in a frame, after its 32-bit length, so that other bytes may follow. */
public final class Protobuf {
  private Protobuf() {}

  public static ByteBuf write(ByteBuf out, MessageLite message) {
    return out.writeInt(message.getSerializedSize()).writeBytes(message.toByteArray());
  }

  /** Throws {@link IllegalArgumentException} if it is malformed or cut short. */
  public static <T> T read(ByteBuf in, Parser<T> parser) {
    return parse(Wire.readBytes(in, in.readInt(), Integer.MAX_VALUE), parser);
  }

  /** Throws {@link IllegalArgumentException} if it is malformed. */
  public static <T> T parse(byte[] bytes, Parser<T> parser) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException cause) {
      throw new IllegalArgumentException("a malformed message: " + cause.getMessage(), cause);
    }
  }

  /**
   * The constant of the same name in another enum, so that only a schema says what its number is.
   * Throws {@link IllegalArgumentException} for one that only a later release has.
   */
  public static <T> T twin(Enum<?> constant, Function<String, T> valueOf) {
    return valueOf.apply(constant.name());
  }
}
