package io.steadytail.protocol.collection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The bytes of a {@link Result}. Receipts store them, so the tags and the enums' order are fixed.
 */
public final class ResultWire {
  private static final int WORD = 0;
  private static final int INT = 1;
  private static final int SCORE = 2;
  private static final int DEGREES = 3;
  private static final int BYTES = 4;
  private static final int PROBLEM = 5;
  private static final int MANY = 6;

  /** Most writes reply with a small count, which is added to this. */
  private static final int SMALL_INT = 128;

  private static final Result.Word[] WORDS = Result.Word.values();
  private static final Result.Shape[] SHAPES = Result.Shape.values();

  private ResultWire() {}

  public static byte[] encode(Result result) {
    byte[] bytes = new byte[bytesOf(result)];
    write(ByteBuffer.wrap(bytes), result);
    return bytes;
  }

  public static Result decode(byte[] bytes) {
    return read(ByteBuffer.wrap(bytes));
  }

  public static boolean isProblem(byte[] bytes) {
    return bytes[0] == PROBLEM;
  }

  static int bytesOf(Result result) {
    return 1
        + switch (result) {
          case Result.Word unused -> 1;
          case Result.Int(long value) -> isSmall(value) ? 0 : Long.BYTES;
          case Result.Score unused -> Double.BYTES;
          case Result.Degrees unused -> Double.BYTES;
          case Result.Bytes(byte[] value) -> Integer.BYTES + value.length;
          case Result.Problem(String message) -> Integer.BYTES + message.length();
          case Result.Many many ->
              1 + Integer.BYTES + many.items().stream().mapToInt(ResultWire::bytesOf).sum();
        };
  }

  private static boolean isSmall(long value) {
    return value >= 0 && value < SMALL_INT;
  }

  private static void write(ByteBuffer out, Result result) {
    switch (result) {
      case Result.Word word -> out.put((byte) WORD).put((byte) word.ordinal());
      case Result.Int(long value) when isSmall(value) -> out.put((byte) (SMALL_INT + value));
      case Result.Int(long value) -> out.put((byte) INT).putLong(value);
      case Result.Score(double value) -> out.put((byte) SCORE).putDouble(value);
      case Result.Degrees(double value) -> out.put((byte) DEGREES).putDouble(value);
      case Result.Bytes(byte[] value) -> out.put((byte) BYTES).putInt(value.length).put(value);
      case Result.Problem(String message) ->
          out.put((byte) PROBLEM).putInt(message.length()).put(message.getBytes(ISO_8859_1));
      case Result.Many(Result.Shape shape, List<Result> items) -> {
        out.put((byte) MANY).put((byte) shape.ordinal()).putInt(items.size());
        items.forEach(item -> write(out, item));
      }
    }
  }

  private static Result read(ByteBuffer in) {
    int tag = in.get() & 0xFF;
    if (tag >= SMALL_INT) {
      return new Result.Int(tag - SMALL_INT);
    }
    return switch (tag) {
      case WORD -> WORDS[in.get()];
      case INT -> new Result.Int(in.getLong());
      case SCORE -> new Result.Score(in.getDouble());
      case DEGREES -> new Result.Degrees(in.getDouble());
      case BYTES -> new Result.Bytes(readBytes(in));
      case PROBLEM -> new Result.Problem(new String(readBytes(in), ISO_8859_1));
      case MANY -> {
        Result.Shape shape = SHAPES[in.get()];
        List<Result> items = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
          items.add(read(in));
        }
        yield new Result.Many(shape, items);
      }
      default -> throw new IllegalArgumentException("unknown result " + tag);
    };
  }

  private static byte[] readBytes(ByteBuffer in) {
    byte[] bytes = new byte[Objects.checkIndex(in.getInt(), in.remaining() + 1)];
    in.get(bytes);
    return bytes;
  }
}
