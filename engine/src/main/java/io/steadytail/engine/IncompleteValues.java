package io.steadytail.engine;

import io.steadytail.engine.PagedValues.View;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.index.Root;
import java.util.ArrayList;
import java.util.List;

/**
 * For an opening that has lost keys. A value that has lost a page, or a change of one, is lost as a
 * whole, since the rest is no version of it and its head would keep a good copy away (P4).
 */
final class IncompleteValues {
  private final Index index;
  private final Entries entries;
  private final PagedValues values;

  IncompleteValues(Parts parts) {
    index = parts.index;
    entries = index.entries;
    values = new PagedValues(parts, new PendingPuts(), (_, _) -> null);
  }

  /** Heads come before pages, so the pages of those that it drops go too. */
  void drop() {
    for (int place = index.nextPartition(0); place != Index.NONE; ) {
      int here = place;
      List<byte[]> keys = new ArrayList<>();
      boolean isPages = Records.isPages(here);
      index.walk(
          here, 0, ref -> !(isPages || entries.type(ref).isPaged()) || keys.add(entries.key(ref)));
      keys.stream()
          .filter(key -> isPages ? isStray(here, key) : !isComplete(here, key))
          .forEach(key -> index.remove(here, key, Long.MAX_VALUE));
      place = index.nextPartition(here + 1);
    }
  }

  private boolean isComplete(int partition, byte[] key) {
    Root root = values.rootOf(partition, key, View.DURABLE);
    return root != null
        && values.isUsed(partition, key, root)
        && values.addsUp(partition, key, root);
  }

  private boolean isStray(int place, byte[] pageKey) {
    int partition = Records.owner(place);
    byte[] key = Root.ownerOf(pageKey);
    PagedValues.Layout layout = values.layout(partition, key, View.DURABLE);
    return layout == null
        || (Root.numberOf(pageKey) != Root.NUMBER && layout.root().pageOf(pageKey) < 0);
  }
}
