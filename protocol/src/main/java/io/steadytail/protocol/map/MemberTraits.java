package io.steadytail.protocol.map;

import io.steadytail.protocol.proto.MapProto;

/** What else the map says of a member. It wraps its Protobuf message, as {@link MapHeader} does. */
public record MemberTraits(MapProto.MemberTraits fields) {
  public static final MemberTraits NONE =
      new MemberTraits(MapProto.MemberTraits.getDefaultInstance());
}
