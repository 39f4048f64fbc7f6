package io.steadytail.redis.script;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.protocol.change.Command.Script;
import io.steadytail.protocol.net.Wire;
import java.util.List;

/**
 * One call of a Lua script.
 *
 * @param keys the length of {@code KEYS}. If its request names only one key, that is repeated
 * @param resp3 whether its caller speaks that
 * @param seed of its random choices
 */
public record Invocation(
    byte[] source, int keys, List<byte[]> arguments, Mode mode, boolean resp3, long seed) {
  /** What it may do. */
  public enum Mode {
    WRITE,
    READ,
    /** It is compiled, and not run. */
    CHECK
  }

  public static Invocation of(Script script) {
    ByteBuf in = Unpooled.wrappedBuffer(script.call());
    return new Invocation(
        JobWire.readBytes(in),
        in.readInt(),
        Wire.readList(in, JobWire::readBytes),
        Mode.values()[in.readByte()],
        in.readBoolean(),
        in.readLong());
  }

  /** Its bytes travel between nodes, so a new layout needs a new cluster version. */
  public Script toCommand() {
    ByteBuf out = Unpooled.buffer(source.length + 128);
    Wire.writeValue(out, source);
    Wire.writeList(out.writeInt(keys), arguments, Wire::writeValue);
    out.writeByte(mode.ordinal()).writeBoolean(resp3).writeLong(seed);
    return new Script(ByteBufUtil.getBytes(out), Script.SHORT_REPLY_BYTES, false, 0);
  }
}
