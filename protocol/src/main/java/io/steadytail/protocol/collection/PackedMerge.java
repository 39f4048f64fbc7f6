package io.steadytail.protocol.collection;

import io.steadytail.core.ValueType;
import io.steadytail.protocol.collection.StoredRows.Edit;
import io.steadytail.protocol.collection.StoredRows.Edits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Writes {@link PackedRows} anew with some edits. The rows between those are copied in runs. */
final class PackedMerge {
  private static final Comparator<NewRow> BY_SCORE =
      Comparator.comparingDouble(row -> Scores.ofPayload(row.payload));
  private static final Comparator<NewRow> BY_ARRIVAL = Comparator.comparingInt(row -> row.order);

  private static final class NewRow {
    final byte[] name;
    final byte[] payload;
    final int oldNamesBefore;

    /** Its place in the order of insertion. New names come after all old rows. */
    final int order;

    int place;

    NewRow(byte[] name, byte[] payload, int oldNamesBefore, int order) {
      this.name = name;
      this.payload = payload;
      this.oldNamesBefore = oldNamesBefore;
      this.order = order;
    }
  }

  private final PackedRows old;
  private final boolean byScore;
  private final List<NewRow> byName = new ArrayList<>();
  private final BitSet dropped = new BitSet();
  private final PackedRows.Writer out;

  /** The new places of the old rows that are kept. */
  private final int[] places;

  PackedMerge(PackedRows old, Edits edits) {
    this.old = old;
    byScore = edits.type() == ValueType.SORTED_SET;
    out = new PackedRows.Writer(edits.count(), edits.packedBytes());
    places = new int[old.count()];
    edits.byName().forEach(this::note);
  }

  PackedRows run() {
    writeRows();
    writeOrderOfNames();
    return out.finish();
  }

  private void note(Edit edit) {
    int namesBefore = old.namesBefore(edit.name());
    int replaced = old.find(edit.name(), namesBefore);
    if (replaced >= 0) {
      dropped.set(replaced);
    }
    byte[] payload = edit.payload();
    if (payload != null) {
      int order = edit.arrival() == Edit.STAYS ? replaced : old.count() + edit.arrival();
      byName.add(new NewRow(edit.name(), payload, namesBefore, order));
    }
  }

  private void writeRows() {
    List<NewRow> inOrder = new ArrayList<>(byName);
    inOrder.sort(byScore ? BY_SCORE : BY_ARRIVAL); // Ties stay by name.
    int copied = 0;
    for (NewRow row : inOrder) {
      int before = oldRowsBefore(row);
      copyKept(copied, before);
      copied = before;
      row.place = out.add(row.name, row.payload);
    }
    copyKept(copied, old.count());
  }

  private void writeOrderOfNames() {
    int listed = 0;
    for (NewRow row : byName) {
      listKept(listed, row.oldNamesBefore);
      listed = row.oldNamesBefore;
      out.nextName(row.place);
    }
    listKept(listed, old.count());
  }

  private int oldRowsBefore(NewRow row) {
    if (!byScore) {
      return Math.min(row.order, old.count());
    }
    double score = Scores.ofPayload(row.payload);
    return old.first(place -> old.isAfter(place, score, row.name));
  }

  private void copyKept(int from, int to) {
    for (int start = dropped.nextClearBit(from); start < to; ) {
      int gap = dropped.nextSetBit(start);
      int end = gap < 0 ? to : Math.min(gap, to);
      out.copy(old, start, end, places);
      start = dropped.nextClearBit(end);
    }
  }

  private void listKept(int from, int to) {
    for (int nth = from; nth < to; nth++) {
      int place = old.placeOfName(nth);
      if (!dropped.get(place)) {
        out.nextName(places[place]);
      }
    }
  }
}
