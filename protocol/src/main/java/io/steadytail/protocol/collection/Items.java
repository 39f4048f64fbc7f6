package io.steadytail.protocol.collection;

import io.steadytail.core.Limits;
import java.util.ArrayList;
import java.util.List;

/** Gathers a reply's items, within a limit, since a command may ask for one row many times. */
final class Items {
  /** Above the longest reply that shows each row once. */
  private static final int MAX_BYTES = Limits.MAX_VALUE_BYTES;

  private static final int MAX_ITEMS = 2 * Rows.MAX_COUNT;

  private final List<Result> items = new ArrayList<>();
  private final Work work;
  private int bytes;

  Items(Run run) {
    work = run.work();
  }

  void add(Result item) {
    int itsBytes = ResultWire.bytesOf(item);
    work.add(Work.Step.ITEM, 1);
    work.add(Work.Step.BYTE, itsBytes);
    bytes += itsBytes;
    if (bytes > MAX_BYTES || items.size() == MAX_ITEMS) {
      throw new OverLimit(
          "ERR reply is over the limit of 4 MiB or 131,070 items; ask for fewer at once");
    }
    items.add(item);
  }

  Result as(Result.Shape shape) {
    return new Result.Many(shape, items);
  }
}
