package io.steadytail.protocol.collection;

import io.steadytail.core.ValueType;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The form in which a collection is kept, under the edits of a {@link Table}. It never changes.
 *
 * <p>Only {@link #inOrder} and {@link #packed} need every row. So a form that spreads its rows over
 * pages by their names can run a command that names its members on those members' pages alone.
 */
interface StoredRows {
  /** The latest state of one name. */
  interface Edit {
    /** The {@link #arrival} of a stored row that was never removed, and so keeps its place. */
    int STAYS = -1;

    byte[] name();

    /** Null if the name is removed. It may not have been stored. */
    byte @Nullable [] payload();

    /** It rises in the order in which names were added. */
    int arrival();
  }

  /** Edits, with the count and the length that they lead to. An array needs them by name. */
  record Edits(ValueType type, Collection<? extends Edit> byName, int count, int packedBytes) {}

  int count();

  /** The length of {@link #packed}, which the limits go by in any form. */
  int packedBytes();

  /** Null if there is no such name. */
  byte @Nullable [] payloadOf(byte[] name);

  /** The length of a name's payload, or -1. */
  int payloadBytesOf(byte[] name);

  StoredRows with(Edits edits, Work work);

  Rows inOrder(Work work);

  /** As {@link PackedRows} has them, which is how clients, the feed and backups get a value. */
  byte[] packed();
}
