package io.steadytail.protocol.collection;

import io.steadytail.core.Limits;
import java.util.ArrayList;
import java.util.List;

/** Gathers a reply's items, within a limit, since a command may ask for one row many times. */
final class Items {
  /** Above the longest reply that shows each row once. */
  private static final int MAX_BYTES = Limits.MAX_VALUE_BYTES;

  static final int MAX_ITEMS = 2 * Table.MAX_SIZE;

  private final List<Result> items = new ArrayList<>();
  private final Work work;
  private int bytes;

  Items(Run run) {
    work = run.work();
  }

  /** For a reply that shows every row. It spares reading a collection that can't fit. */
  static Items ofEveryRow(Run run) {
    if (run.table().valueBytes() > MAX_BYTES || run.table().size() > MAX_ITEMS) {
      throw tooLong();
    }
    return new Items(run);
  }

  private static OverLimit tooLong() {
    return new OverLimit(
        "ERR reply is over the limit of 4 MiB or 131,070 items; ask for fewer at once");
  }

  void add(Result item) {
    int itsBytes = ResultWire.bytesOf(item);
    work.add(Work.Step.ITEM, 1);
    work.add(Work.Step.BYTE, itsBytes);
    bytes += itsBytes;
    if (bytes > MAX_BYTES || items.size() == MAX_ITEMS) {
      throw tooLong();
    }
    items.add(item);
  }

  Result as(Result.Shape shape) {
    return new Result.Many(shape, items);
  }
}
