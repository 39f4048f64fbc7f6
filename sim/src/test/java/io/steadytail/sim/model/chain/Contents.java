package io.steadytail.sim.model.chain;

import io.steadytail.sim.model.chain.Entry.Receipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What a prefix of a log amounts to. A crash takes the receipts, and {@code ahead}. */
final class Contents {
  /** S13: the keys of an entry that may be on only one disk. */
  record Bundle(long position, int keys) {}

  final Item[] items = new Item[Keys.ALL];

  /** P3: the version whose pages each key last had. */
  final Version[] pages = new Version[Keys.ALL];

  final List<Receipt> receipts = new ArrayList<>();
  final List<Bundle> bundles = new ArrayList<>();
  long position;
  long lastBorn;

  /** The entry at that position. No replica looks at it, only the check. */
  Entry last;

  /** A request that was born by then may have lost its receipt. */
  long forgotten;

  /** S12: the highest position whose results may have been copied here. */
  long ahead;

  Contents() {
    Arrays.fill(items, Item.ABSENT);
  }

  Contents copy() {
    Contents copy = new Contents();
    System.arraycopy(items, 0, copy.items, 0, Keys.ALL);
    System.arraycopy(pages, 0, copy.pages, 0, Keys.ALL);
    copy.receipts.addAll(receipts);
    copy.bundles.addAll(bundles);
    copy.position = position;
    copy.last = last;
    copy.lastBorn = lastBorn;
    copy.forgotten = forgotten;
    copy.ahead = ahead;
    return copy;
  }

  long reach() {
    return Math.max(position, ahead);
  }

  static long sum(Item[] items) {
    long sum = 0;
    for (int member : Keys.in(Keys.MEMBERS)) {
      Version at = items[member].version();
      sum ^= Keys.mix(Keys.mix(Keys.mix(at.counter() + member * 999L) ^ at.writer()) ^ at.step());
    }
    return sum | 1;
  }

  /** S11: null for a collection whose members don't add up to the sum in its head. */
  static Long value(Item[] items, int key, Flaw flaw) {
    if (items[key].sum() == 0) {
      return items[key].value();
    }
    return items[key].sum() == sum(items) || flaw == Flaw.NO_SUM_CHECK
        ? Long.valueOf(items[Keys.USERS].value() ^ items[Keys.USERS + 1].value())
        : null;
  }
}
