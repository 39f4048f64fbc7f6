package io.steadytail.replica;

import io.steadytail.replica.peer.AcceptedLoss;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a shard or a node can add to an accepted loss, by partition (R11).
 *
 * @param values how many each copy has that is of use
 * @param givenUp the other copies, which an earlier loss went on without
 * @param losses the last that it knows of, where there is one
 */
public record Inventory(
    SortedMap<Integer, Long> values,
    NavigableSet<Integer> givenUp,
    SortedMap<Integer, AcceptedLoss> losses) {

  public static Inventory empty() {
    return new Inventory(new TreeMap<>(), new TreeSet<>(), new TreeMap<>());
  }

  public void addAll(Inventory other) {
    values.putAll(other.values);
    givenUp.addAll(other.givenUp);
    losses.putAll(other.losses);
  }
}
