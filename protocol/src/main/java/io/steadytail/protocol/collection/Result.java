package io.steadytail.protocol.collection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a command on a collection replies, in the shapes that the Redis protocol tells apart. */
public sealed interface Result {
  Result OK = Word.OK;
  Result NIL = Word.NIL;
  Result NO_LIST = Word.NO_LIST;
  Result EMPTY = new Many(Shape.LIST, List.of());

  /** A reply that holds nothing. */
  enum Word implements Result {
    OK,
    NIL,
    /** The nil that stands for a list. */
    NO_LIST
  }

  /** What several results are together. */
  enum Shape {
    LIST,
    SET,
    /** Names and values in turn. */
    MAP,
    /** The same as a list of pairs, in which a name may recur. */
    PAIRS
  }

  /** An integer. */
  record Int(long value) implements Result {}

  /** A sorted set's score. */
  record Score(double value) implements Result {}

  /** A longitude or a latitude. */
  record Degrees(double value) implements Result {}

  /** A name or a value. */
  record Bytes(byte[] value) implements Result {}

  /** An error in Redis's words, whose first is its kind. The command has changed nothing. */
  record Problem(String message) implements Result {}

  /** Several results. */
  record Many(Shape shape, List<Result> items) implements Result {}

  static Result of(long number) {
    return new Int(number);
  }

  static Result of(boolean yes) {
    return new Int(yes ? 1 : 0);
  }

  static Result of(byte @Nullable [] bytes) {
    return bytes == null ? NIL : new Bytes(bytes);
  }

  static Result of(String ascii) {
    return new Bytes(ascii.getBytes(ISO_8859_1));
  }

  static Result list(Result... items) {
    return new Many(Shape.LIST, List.of(items));
  }
}
