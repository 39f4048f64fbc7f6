package io.steadytail.client.feed;

import io.steadytail.protocol.feed.Place;
import io.steadytail.protocol.quorum.ScanMark;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A way to catch up that writes can't outrun. It notes the heads of two logs, and then gives all of
 * a partition's keys in their own order, in which a write moves none. The cursor stays until then.
 *
 * @param start the moment before its first page. It has the heads of the voters that have listed
 *     every page since, for only their entries are all sure to have been given (R15)
 */
record Walk(Progress start, ScanMark next) {
  Walk past(KeyPage page, int source, int partner) {
    Map<Integer, Place> heads = new TreeMap<>(start.places());
    heads.keySet().retainAll(List.of(source, partner));
    return new Walk(start.at(heads), page.next());
  }

  /** Where it takes a consumer, once it is past the last page. */
  Progress from(Progress before) {
    Map<Integer, Place> places = new TreeMap<>(before.places());
    places.putAll(start.places());
    return start.at(places);
  }
}
