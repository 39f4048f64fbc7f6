package io.steadytail.redis.script;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.ChangeWire;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter.Job;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.net.Wire;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The frames between a server and its worker. Both are of one build, so they have no version. */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
public final class JobWire {
  private static final int MAX_FRAME_BYTES = 16 << 20;

  private JobWire() {}

  static void writeJob(OutputStream pipe, Job job) throws IOException {
    ByteBuf out = newFrame();
    Wire.writeKey(out, job.key());
    ChangeWire.writeCommands(out, job.commands());
    for (Command command : job.commands()) {
      if (command instanceof Command.IfUnchanged guard) {
        out.writeBoolean(job.unchanged().contains(guard.watch()));
      }
    }
    writeContent(out, job.base());
    writeContents(out.writeLong(job.nowMillis()), job.bases());
    send(pipe, out);
  }

  public static Job readJob(InputStream pipe) throws IOException {
    ByteBuf in = receive(pipe);
    byte[] key = Wire.readKey(in);
    List<Command> commands = ChangeWire.readCommands(in);
    Set<Watch> unchanged = new HashSet<>();
    for (Command command : commands) {
      if (command instanceof Command.IfUnchanged guard && in.readBoolean()) {
        unchanged.add(guard.watch());
      }
    }
    return new Job(key, commands, readContent(in), in.readLong(), unchanged, readContents(in));
  }

  public static void writeOutcome(OutputStream pipe, Job job, Applied applied) throws IOException {
    ByteBuf out = newFrame();
    Wire.writeValue(out, Answers.encode(job.commands(), applied.answers()));
    writeContents(out, applied.changed());
    Wire.writeList(
        out, List.copyOf(applied.missing()), (to, key) -> Wire.writeKey(to, key.array()));
    if (applied.changes()) {
      writeContent(out, applied.result());
    }
    send(pipe, out);
  }

  static Applied readOutcome(InputStream pipe, Job job) throws IOException {
    ByteBuf in = receive(pipe);
    List<Answer> answers = Answers.decode(readBytes(in));
    Map<ByteBuffer, Content> changed = readContents(in);
    Set<ByteBuffer> missing = new LinkedHashSet<>(Wire.readList(in, JobWire::readKey));
    return new Applied(answers, in.isReadable() ? readContent(in) : job.base(), changed, missing);
  }

  private static void writeContents(ByteBuf out, Map<ByteBuffer, Content> contents) {
    out.writeInt(contents.size());
    contents.forEach(
        (key, content) -> {
          Wire.writeKey(out, key.array());
          writeContent(out, content);
        });
  }

  private static Map<ByteBuffer, Content> readContents(ByteBuf in) {
    Map<ByteBuffer, Content> contents = new LinkedHashMap<>();
    for (int left = in.readInt(); left > 0; left--) {
      contents.put(readKey(in), readContent(in));
    }
    return contents;
  }

  private static ByteBuffer readKey(ByteBuf in) {
    return ByteBuffer.wrap(Wire.readKey(in));
  }

  static byte[] readBytes(ByteBuf in) {
    return Objects.requireNonNull(Wire.readValue(in));
  }

  private static void writeContent(ByteBuf out, Content content) {
    Wire.writeValue(out, content.exists() ? Objects.requireNonNull(content.value()) : null);
    if (content.exists()) {
      out.writeLong(content.expiresAtMillis()).writeByte(content.type().number());
    }
  }

  private static Content readContent(ByteBuf in) {
    byte[] value = Wire.readValue(in);
    return value == null
        ? Content.ABSENT
        : new Content(value, value.length, in.readLong(), ValueType.ofNumber(in.readByte()));
  }

  private static ByteBuf newFrame() {
    return Unpooled.buffer(1024).writeInt(0);
  }

  private static void send(OutputStream pipe, ByteBuf frame) throws IOException {
    frame.setInt(0, frame.readableBytes() - Integer.BYTES).readBytes(pipe, frame.readableBytes());
    pipe.flush();
  }

  private static ByteBuf receive(InputStream pipe) throws IOException {
    var in = new DataInputStream(pipe);
    int length = in.readInt();
    if (length < 0 || length > MAX_FRAME_BYTES) {
      throw new IOException("a frame claims " + length + " bytes");
    }
    byte[] frame = new byte[length];
    in.readFully(frame);
    return Unpooled.wrappedBuffer(frame);
  }
}
