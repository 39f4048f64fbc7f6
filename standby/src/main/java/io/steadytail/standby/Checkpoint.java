package io.steadytail.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.client.feed.FeedCursor;
import io.steadytail.protocol.net.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How far a standby has got. It is the value of a key there, so it is as safe as the data, and the
 * gate keeps a replaced mirror from writing it. Any checkpoint stays true as the mirror moves on.
 *
 * @param generation of the standby's gate. Once the cluster is made a standby anew, nothing here
 *     counts, since applications may have written to it
 * @param losses the standby's, as a {@link Survey} gives them. After another, nothing here counts
 * @param asOfMillis it has every write that the source acknowledged before then, or a newer one.
 *     Zero until it has been complete
 * @param drained the generation of a closed gate at the source, if it has every write from before
 * @param unswept the source's partitions that may have lost keys which the standby still has
 */
public record Checkpoint(
    long generation,
    long losses,
    long asOfMillis,
    long drained,
    List<Integer> unswept,
    @Nullable FeedCursor cursor) {
  static final Checkpoint NONE = new Checkpoint(0, 0, 0, 0, List.of(), null);

  private static final int FORMAT = 1;

  public static byte[] keyIn(UUID standby) {
    return ("steadytail:mirror:" + standby).getBytes(UTF_8);
  }

  /** Tells the keys that are mirrored from the two clusters' own checkpoints and reopenings. */
  public static Predicate<byte[]> isData(UUID one, UUID other) {
    byte[][] own = {keyIn(one), keyIn(other), Reopenings.keyOf(one), Reopenings.keyOf(other)};
    return key -> Arrays.stream(own).noneMatch(each -> Arrays.equals(key, each));
  }

  /** Itself, unless the cluster that holds it has since become a standby anew, or lost writes. */
  Checkpoint ifTrueOf(Survey standby) {
    return generation == standby.gate().lastStandby() && losses == standby.losses() ? this : NONE;
  }

  Checkpoint ifFrom(UUID source) {
    return cursor != null && cursor.cluster().equals(source) ? this : NONE;
  }

  public boolean isComplete() {
    return asOfMillis != 0;
  }

  /** Without the partitions where the standby may lack deletes from before the cursor. */
  @Nullable FeedCursor sweptCursor() {
    return cursor == null ? null : cursor.only(partition -> !unswept.contains(partition));
  }

  byte[] toBytes() {
    ByteBuf out = Unpooled.buffer().writeByte(FORMAT);
    out.writeLong(generation).writeLong(losses).writeLong(asOfMillis).writeLong(drained);
    Wire.writeList(out, unswept, ByteBuf::writeShort);
    return ByteBufUtil.getBytes(out.writeBytes(requireNonNull(cursor).toBytes()));
  }

  /** An application may have overwritten the key. To know nothing only costs a copy. */
  static Checkpoint of(byte @Nullable [] bytes) {
    if (bytes == null || bytes.length == 0 || bytes[0] != FORMAT) {
      return NONE;
    }
    ByteBuf in = Unpooled.wrappedBuffer(bytes).skipBytes(1);
    try {
      return new Checkpoint(
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readLong(),
          Wire.readList(in, ByteBuf::readUnsignedShort),
          FeedCursor.fromBytes(ByteBufUtil.getBytes(in)));
    } catch (IllegalArgumentException | IndexOutOfBoundsException ignored) {
      return NONE;
    }
  }
}
