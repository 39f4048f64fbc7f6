package io.steadytail.protocol.collection;

import io.steadytail.core.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of one {@link KeysVerb}, by their places. Two places may name the same key. */
public interface Operands {
  int count();

  byte[] name(int place);

  /** Null if the key is absent. */
  @Nullable ValueType type(int place);

  /** Null unless the key holds a string. */
  byte @Nullable [] string(int place);

  /** A copy to read from. It is empty if the key is absent, and null if it holds another type. */
  @Nullable Table table(int place, ValueType type);

  /** Throws an {@link OverLimit} if the command passes one. */
  Result run(int place, Verb verb, List<byte[]> words);

  /** Replaces the key, and its expiry. */
  void put(int place, ValueType type, byte[] value);

  /** With its expiry. */
  void copy(int from, int to);

  void delete(int place);

  Work work();
}
