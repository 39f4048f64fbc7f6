package io.steadytail.client.feed;

import io.netty.buffer.ByteBuf;
import io.steadytail.protocol.feed.FeedMessage.Reached;
import io.steadytail.protocol.feed.Place;
import java.util.Map;

/**
 * How far a consumer has got in one partition.
 *
 * <p>Invariant: for every entry of a member's log up to its place, the consumer has been given that
 * version or a newer one. So any place may be dropped, at the cost of repeats.
 *
 * @param era the replicas' when the consumer last had everything, or began to list. It can have
 *     missed a delete only once a purge overtakes this
 * @param asOfMillis the replicas' time at that moment
 * @param loss the name or mark of the last accepted loss that it has been told of
 * @param listing whether a listing of all keys has begun, and not ended
 * @param places by node
 */
record Progress(int era, long asOfMillis, long loss, boolean listing, Map<Integer, Place> places) {
  static final Progress NONE = new Progress(Reached.NOTHING, 0, 0, true, Map.of());

  boolean hasBegun() {
    return era != Reached.NOTHING;
  }

  Progress at(Map<Integer, Place> moved) {
    return new Progress(era, asOfMillis, loss, listing, moved);
  }

  void write(ByteBuf out) {
    out.writeInt(era).writeLong(asOfMillis).writeLong(loss).writeBoolean(listing);
    Place.writeAll(out, places);
  }

  static Progress read(ByteBuf in) {
    return new Progress(
        in.readInt(), in.readLong(), in.readLong(), in.readBoolean(), Place.readAll(in));
  }
}
