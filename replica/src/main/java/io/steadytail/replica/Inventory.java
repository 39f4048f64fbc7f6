package io.steadytail.replica;

import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.replica.peer.AcceptedLoss;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a shard or a node can add to an accepted loss, by partition (R11).
 *
 * @param values how many each copy has that is of use
 * @param givenUp the other copies, which an earlier loss went on without
 * @param losses the last that it knows of, where there is one
 * @param gates of its copies (R16)
 */
public record Inventory(
    SortedMap<Integer, Long> values,
    NavigableSet<Integer> givenUp,
    SortedMap<Integer, AcceptedLoss> losses,
    Set<WriteGate> gates) {

  public static Inventory empty() {
    return new Inventory(new TreeMap<>(), new TreeSet<>(), new TreeMap<>(), new LinkedHashSet<>());
  }

  public void addAll(Inventory other) {
    values.putAll(other.values);
    givenUp.addAll(other.givenUp);
    losses.putAll(other.losses);
    gates.addAll(other.gates);
  }
}
