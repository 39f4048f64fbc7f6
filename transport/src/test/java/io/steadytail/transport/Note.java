package io.steadytail.transport;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Wire;

/** The only message of these tests. With a negative number, a large body may travel in pieces. */
record Note(int number, byte[] body) implements Bulky {
  @Override
  public byte[] value() {
    return number < 0 ? body : null;
  }

  @Override
  public Note withValue(byte[] value) {
    return new Note(number, value);
  }

  @Override
  public boolean needsStream() {
    return number == UNANSWERED;
  }

  static final int UNANSWERED = 1 << 30;
  static final Codec CODEC = new Format(ClusterVersion.FIRST);

  /** Each later version has a layout of its own, so that a mismatch shows. */
  private record Format(int version) implements Codec {
    @Override
    public Codec forLinkVersion(int other) {
      return new Format(other);
    }

    @Override
    public boolean encodes(Message message) {
      return message instanceof Note;
    }

    @Override
    public boolean decodes(int type) {
      return type == 1;
    }

    @Override
    public void encode(Message message, ByteBuf out) {
      Note note = (Note) message;
      Wire.writeValue(out.writeByte(1).writeZero(version - 1).writeInt(note.number), note.body);
    }

    @Override
    public Message decode(int type, ByteBuf in) {
      return new Note(in.skipBytes(version - 1).readInt(), Wire.readValue(in));
    }
  }
}
