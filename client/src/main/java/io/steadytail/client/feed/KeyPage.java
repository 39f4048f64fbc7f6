package io.steadytail.client.feed;

import io.steadytail.core.Item;
import io.steadytail.protocol.feed.FeedMessage.Listed;
import io.steadytail.protocol.feed.FeedMessage.Question;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Keys;
import io.steadytail.protocol.quorum.ScanMark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/** A stretch of the keys' order: the newer entry of each key that either of two voters holds. */
record KeyPage(List<Listed> entries, ScanMark next) {
  static KeyPage of(Keys one, Keys other, byte[] prefix) {
    TreeMap<ScanMark, Reply.Listed> newest = new TreeMap<>();
    for (Keys page : List.of(one, other)) {
      for (Reply.Listed key : page.keys()) {
        newest.merge(key.mark(), key, (a, b) -> a.version().isAtLeast(b.version()) ? a : b);
      }
    }
    ScanMark end = one.next().isBefore(other.next()) ? one.next() : other.next();
    List<Listed> entries = new ArrayList<>();
    for (Reply.Listed key : newest.headMap(end).values()) {
      if (entries.size() == Question.MAX_CHECKS) {
        return new KeyPage(entries, key.mark());
      }
      int compared = Math.min(prefix.length, key.key().length);
      if (Arrays.equals(key.key(), 0, compared, prefix, 0, prefix.length)) {
        entries.add(new Listed(new Item(key.key(), key.version(), Item.NEVER, null), key.state()));
      }
    }
    return new KeyPage(entries, end);
  }

  boolean isLast() {
    return next.place() == Keys.END;
  }
}
