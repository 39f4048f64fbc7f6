package io.steadytail.replica.peer;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * A key's item and its hidden record, as one replica held them at one moment. A record never
 * travels without its item: alone, it could bring back a value that has since been deleted (C7).
 */
public record KeyCopy(@Nullable Item item, @Nullable Item record) {
  public Version version() {
    return item == null ? Version.ABSENT : item.version();
  }

  /** See {@link Ballot#rank}. */
  public Version rank() {
    return record == null ? Version.ABSENT : record.version();
  }
}
