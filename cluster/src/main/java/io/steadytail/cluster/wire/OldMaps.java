package io.steadytail.cluster.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Wire;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** Reads the maps in control files of versions 1 and 2, which releases up to 0.3.0 wrote. */
final class OldMaps {
  private static final List<Member.Status> STATUSES =
      List.of(Member.Status.ACTIVE, Member.Status.LEAVING, Member.Status.REMOVED);

  private OldMaps() {}

  static MapDelta readDelta(ByteBuf in) {
    UUID clusterId = new UUID(in.readLong(), in.readLong());
    long from = in.readLong();
    long to = in.readLong();
    List<Member> members = Wire.readList(in, OldMaps::readMember);
    SortedMap<Integer, Placement> placements = new TreeMap<>();
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      placements.put(in.readUnsignedShort(), Placement.read(in));
    }
    return new MapDelta(clusterId, from, to, members, placements, MapHeader.EMPTY);
  }

  private static Member readMember(ByteBuf in) {
    return new Member(
        in.readInt(),
        readText(in),
        readText(in),
        readText(in),
        in.readUnsignedShort(),
        in.readUnsignedShort(),
        STATUSES.get(in.readUnsignedByte()));
  }

  private static String readText(ByteBuf in) {
    return new String(Wire.readKey(in), UTF_8);
  }
}
