package io.steadytail.redis.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.protocol.pubsub.Topic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reply, which can be written in either version of the protocol. */
public sealed interface Resp {
  Resp OK = new Status("OK");
  Resp NIL = new Nil('$');
  Resp NO_LIST = new Nil('*');
  Resp EMPTY = new Array(List.of());

  /** Room for a type, a number and two line ends. */
  int FRAMING_BYTES = 25;

  void write(ByteBuf out, boolean resp3);

  /** At least the bytes that {@link #write} takes. */
  int maxBytes();

  static Resp of(long number) {
    return new Int(number);
  }

  static Resp of(String text) {
    return new Bulk(text.getBytes(UTF_8));
  }

  static Resp of(byte @Nullable [] bytes) {
    return bytes == null ? NIL : new Bulk(bytes);
  }

  static Resp array(Resp... items) {
    return new Array(List.of(items));
  }

  static Resp map(Resp... namesAndValues) {
    return new Pairs(List.of(namesAndValues));
  }

  /** For a long reply that is sent often, and is the same in both versions. */
  static Resp encoded(Resp reply) {
    return new Encoded(bytesOf(reply, false));
  }

  static byte[] bytesOf(Resp reply, boolean resp3) {
    ByteBuf out = Unpooled.wrappedBuffer(new byte[reply.maxBytes()]).clear();
    reply.write(out, resp3);
    return ByteBufUtil.getBytes(out);
  }

  /** Line ends become spaces, so that text quoted from a request can't forge a second reply. */
  static Resp error(String message) {
    return new Problem(message.replace('\r', ' ').replace('\n', ' '));
  }

  /** A simple string. */
  record Status(String text) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      writeLine(out, '+', text);
    }

    @Override
    public int maxBytes() {
      return FRAMING_BYTES + text.length();
    }
  }

  /** An error, whose first word is its kind. */
  record Problem(String message) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      writeLine(out, '-', message);
    }

    @Override
    public int maxBytes() {
      return FRAMING_BYTES + message.length();
    }
  }

  /** An integer. */
  record Int(long value) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      writeNumber(out, ':', value);
    }

    @Override
    public int maxBytes() {
      return FRAMING_BYTES;
    }
  }

  /** No value. RESP2 has one for strings and one for lists. */
  record Nil(char oldType) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      writeLine(out, resp3 ? '_' : oldType, resp3 ? "" : "-1");
    }

    @Override
    public int maxBytes() {
      return FRAMING_BYTES;
    }
  }

  /** A binary string. */
  record Bulk(byte[] bytes) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      writePart(out, 0, bytes.length);
    }

    public void writePart(ByteBuf out, int from, int to) {
      if (from == 0) {
        writeNumber(out, '$', bytes.length);
      }
      out.writeBytes(bytes, from, to - from);
      if (to == bytes.length) {
        endLine(out);
      }
    }

    @Override
    public int maxBytes() {
      return FRAMING_BYTES + bytes.length;
    }
  }

  /** Text that a terminal should show as it is. */
  record Verbatim(byte[] text) implements Resp {
    public Verbatim(String text) {
      this(text.getBytes(UTF_8));
    }

    @Override
    public void write(ByteBuf out, boolean resp3) {
      String format = resp3 ? "txt:" : "";
      writeNumber(out, resp3 ? '=' : '$', format.length() + text.length);
      out.writeCharSequence(format, ISO_8859_1);
      endLine(out.writeBytes(text));
    }

    @Override
    public int maxBytes() {
      return FRAMING_BYTES + text.length;
    }
  }

  /** A reply as it goes on the wire. */
  record Encoded(byte[] bytes) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      out.writeBytes(bytes);
    }

    @Override
    public int maxBytes() {
      return bytes.length;
    }
  }

  /** A list. */
  record Array(List<Resp> items) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      writeNumber(out, '*', items.size());
      writeAll(out, items, resp3);
    }

    @Override
    public int maxBytes() {
      return maxBytesOf(items);
    }
  }

  /** What no command asked for, which RESP2 sends as a list. So many more items are to follow. */
  record Push(List<Resp> items, int more) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      writeNumber(out, resp3 ? '>' : '*', items.size() + more);
      writeAll(out, items, resp3);
    }

    @Override
    public int maxBytes() {
      return maxBytesOf(items);
    }
  }

  /**
   * The place of a reply until its command's messages have been published.
   *
   * @param messages a script's are unpacked anew by each iterator, since a small one's objects take
   *     many times its {@link Message#bytes}
   * @param reply null if it is to be the message's count
   */
  record Unsent(Iterable<Message> messages, @Nullable Resp reply) implements Resp {
    /**
     * @param isPatient whether it must wait for room, since its sender would not hear of a refusal
     */
    public record Message(Topic channel, byte[] payload, boolean isPatient) {
      public Message(Topic channel, byte[] payload) {
        this(channel, payload, false);
      }

      public int bytes() {
        return FRAMING_BYTES + channel.name().length + payload.length;
      }
    }

    @Override
    public void write(ByteBuf out, boolean resp3) {
      throw new IllegalStateException("a reply is due before its messages were published");
    }

    @Override
    public int maxBytes() {
      int bytes = reply == null ? 0 : reply.maxBytes();
      for (Message message : messages) {
        bytes += message.bytes();
      }
      return bytes;
    }
  }

  /** Replies that follow each other. */
  record Several(List<Resp> items) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      writeAll(out, items, resp3);
    }

    @Override
    public int maxBytes() {
      return maxBytesOf(items);
    }
  }

  /** A number with a fraction, which RESP2 sends as a string. */
  record Decimal(String digits) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      if (resp3) {
        writeLine(out, ',', digits);
      } else {
        new Bulk(digits.getBytes(ISO_8859_1)).write(out, false);
      }
    }

    @Override
    public int maxBytes() {
      return FRAMING_BYTES + digits.length();
    }
  }

  /** A set, which RESP2 sends as a list. */
  record Members(List<Resp> items) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      writeNumber(out, resp3 ? '~' : '*', items.size());
      writeAll(out, items, resp3);
    }

    @Override
    public int maxBytes() {
      return maxBytesOf(items);
    }
  }

  /** A list of lists of two, which RESP2 flattens. */
  record Couples(List<Resp> items) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      writeNumber(out, '*', items.size() / (resp3 ? 2 : 1));
      for (int i = 0; i < items.size(); i++) {
        if (resp3 && i % 2 == 0) {
          writeNumber(out, '*', 2);
        }
        items.get(i).write(out, resp3);
      }
    }

    @Override
    public int maxBytes() {
      return maxBytesOf(items) + 2 * items.size();
    }
  }

  /** A map, which RESP2 flattens into a list. */
  record Pairs(List<Resp> namesAndValues) implements Resp {
    @Override
    public void write(ByteBuf out, boolean resp3) {
      writeNumber(out, resp3 ? '%' : '*', namesAndValues.size() / (resp3 ? 2 : 1));
      writeAll(out, namesAndValues, resp3);
    }

    @Override
    public int maxBytes() {
      return maxBytesOf(namesAndValues);
    }
  }

  private static void writeAll(ByteBuf out, List<Resp> items, boolean resp3) {
    for (Resp item : items) {
      item.write(out, resp3);
    }
  }

  private static int maxBytesOf(List<Resp> items) {
    int bytes = FRAMING_BYTES;
    for (Resp item : items) {
      bytes += item.maxBytes();
    }
    return bytes;
  }

  private static void writeNumber(ByteBuf out, char type, long number) {
    if (number < 0 || number > Integer.MAX_VALUE) {
      writeLine(out, type, Long.toString(number));
      return;
    }
    out.writeByte(type);
    writeDigits(out, (int) number);
    endLine(out);
  }

  private static void writeDigits(ByteBuf out, int number) {
    if (number >= 10) {
      writeDigits(out, number / 10);
    }
    out.writeByte('0' + number % 10);
  }

  private static void writeLine(ByteBuf out, char type, String text) {
    out.writeByte(type).writeCharSequence(text, ISO_8859_1);
    endLine(out);
  }

  private static void endLine(ByteBuf out) {
    out.writeShort('\r' << 8 | '\n');
  }
}
