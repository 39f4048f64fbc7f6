package io.steadytail.protocol.map;

import io.steadytail.protocol.proto.MapProto;
import java.util.Arrays;

/** What else the map says of a member. It wraps its Protobuf message, as {@link MapHeader} does. */
public record MemberTraits(MapProto.MemberTraits fields) {
  public static final MemberTraits NONE =
      new MemberTraits(MapProto.MemberTraits.getDefaultInstance());

  /** Protobuf's own differs between processes, which would keep a simulation from replaying. */
  @Override
  public int hashCode() {
    return Arrays.hashCode(fields.toByteArray());
  }
}
