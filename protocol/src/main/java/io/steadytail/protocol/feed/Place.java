package io.steadytail.protocol.feed;

import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.TreeMap;

/** A point in one shard's log. It is the engine's {@code Position}, as clients know it. */
public record Place(long opening, long sequence) {
  /** Before everything, in every log. */
  public static final Place START = new Place(0, 0);

  /** In a question, wherever the log ends by then. */
  public static final Place END = new Place(0, Long.MAX_VALUE);

  void write(ByteBuf out) {
    out.writeLong(opening).writeLong(sequence);
  }

  static Place read(ByteBuf in) {
    var place = new Place(in.readLong(), in.readLong());
    if (place.sequence < 0) {
      throw new IllegalArgumentException("negative sequence number " + place.sequence);
    }
    return place;
  }

  /** Writes a place for each of a few nodes. */
  public static void writeAll(ByteBuf out, Map<Integer, Place> byNode) {
    out.writeByte(byNode.size());
    byNode.forEach((node, place) -> place.write(out.writeInt(node)));
  }

  public static Map<Integer, Place> readAll(ByteBuf in) {
    Map<Integer, Place> byNode = new TreeMap<>();
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      byNode.put(in.readInt(), read(in));
    }
    return byNode;
  }
}
