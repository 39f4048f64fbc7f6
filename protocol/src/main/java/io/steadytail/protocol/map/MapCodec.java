package io.steadytail.protocol.map;

import static io.steadytail.protocol.net.Protobuf.twin;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Protobuf;
import io.steadytail.protocol.proto.MapProto;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** The bytes of {@link Follow} and {@link MapDelta}: a type, and a message of {@code map.proto}. */
public final class MapCodec implements Codec {
  private static final int FOLLOW = 64;
  private static final int DELTA = 65;

  @Override
  public boolean encodes(Message message) {
    return message instanceof Follow || message instanceof MapDelta;
  }

  @Override
  public boolean decodes(int type) {
    return type == FOLLOW || type == DELTA;
  }

  @Override
  public void encode(Message message, ByteBuf out) {
    if (message instanceof Follow(long version, long digest)) {
      Protobuf.write(
          out.writeByte(FOLLOW),
          MapProto.Follow.newBuilder().setVersion(version).setDigest(digest).build());
    } else {
      writeDelta(out.writeByte(DELTA), (MapDelta) message);
    }
  }

  @Override
  public Message decode(int type, ByteBuf in) {
    if (type == DELTA) {
      return readDelta(in);
    }
    MapProto.Follow follow = Protobuf.read(in, MapProto.Follow.parser());
    return new Follow(follow.getVersion(), follow.getDigest());
  }

  public static void writeDelta(ByteBuf out, MapDelta delta) {
    ByteBuf placements = Unpooled.buffer();
    delta.placements().forEach((partition, each) -> each.write(placements.writeShort(partition)));
    Protobuf.write(
        out,
        MapProto.MapDelta.newBuilder()
            .setClusterIdHigh(delta.clusterId().getMostSignificantBits())
            .setClusterIdLow(delta.clusterId().getLeastSignificantBits())
            .setFrom(delta.from())
            .setTo(delta.to())
            .addAllMembers(delta.members().stream().map(MapCodec::write).toList())
            .setPlacements(ByteString.copyFrom(placements.nioBuffer()))
            .setHeader(delta.header().fields())
            .build());
  }

  public static MapDelta readDelta(ByteBuf in) {
    MapProto.MapDelta delta = Protobuf.read(in, MapProto.MapDelta.parser());
    SortedMap<Integer, Placement> placements = new TreeMap<>();
    ByteBuf listed = Unpooled.wrappedBuffer(delta.getPlacements().toByteArray());
    while (listed.isReadable()) {
      placements.put(listed.readUnsignedShort(), Placement.read(listed));
    }
    if (delta.getFrom() == MapDelta.NOTHING
        && (Integer.bitCount(placements.size()) != 1
            || placements.lastKey() != placements.size() - 1)) {
      throw new IllegalArgumentException("a whole map lacks partitions");
    }
    return new MapDelta(
        new UUID(delta.getClusterIdHigh(), delta.getClusterIdLow()),
        delta.getFrom(),
        delta.getTo(),
        delta.getMembersList().stream().map(MapCodec::read).toList(),
        placements,
        new MapHeader(delta.getHeader()));
  }

  private static MapProto.Member write(Member member) {
    return MapProto.Member.newBuilder()
        .setId(member.id())
        .setName(member.name())
        .setZone(member.zone())
        .setHost(member.host())
        .setPort(member.port())
        .setShards(member.shards())
        .setStatus(twin(member.status(), MapProto.Member.Status::valueOf))
        .setTraits(member.traits().fields())
        .build();
  }

  private static Member read(MapProto.Member member) {
    return new Member(
        member.getId(),
        member.getName(),
        member.getZone(),
        member.getHost(),
        member.getPort(),
        member.getShards(),
        twin(member.getStatus(), Member.Status::valueOf),
        new MemberTraits(member.getTraits()));
  }
}
