package io.steadytail.redis.topology;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Each slot goes to the own port of a node that holds it, so one of its votes needs no network.
 *
 * <p>The slots are cut into stripes, which take turns among their holders. The stripes stay where
 * they are while partitions move, since commands can overtake each other whenever a slot shifts.
 */
public record DealByNode() implements Deal {
  @Override
  public Topology of(ClusterMap map, Member self, Set<Integer> down) {
    List<Member> present = map.present();
    List<Member> usable = present.stream().filter(node -> Holders.isUsable(node, down)).toList();
    int stripes = stripesFor(present.size());
    int slotsEach = Slots.COUNT / map.placements().size();
    List<Range> ranges = new ArrayList<>();
    for (int slot = 0; slot < Slots.COUNT; slot = ranges.getLast().to()) {
      int partition = slot / slotsEach;
      int stripe = slot * stripes / Slots.COUNT;
      int stripeEnd = Math.ceilDiv((stripe + 1) * Slots.COUNT, stripes);
      int end = (partition + 1) * slotsEach;
      while (end < stripeEnd && haveSameHolders(map, partition, end / slotsEach)) {
        end += slotsEach;
      }
      Member node = Holders.first(map, partition, stripe % Holders.ORDERS, down);
      if (node == null) {
        node = usable.isEmpty() ? self : usable.get(slot * usable.size() / Slots.COUNT);
      }
      Server server = Server.of(node);
      boolean goesOn = slot > 0 && ranges.getLast().server().equals(server);
      ranges.add(
          new Range(server, goesOn ? ranges.removeLast().from() : slot, Math.min(end, stripeEnd)));
    }
    return new Topology(map.clusterId(), map.version(), Server.of(self), ranges);
  }

  /**
   * Just enough for even shares, since every client loads each stripe. The steps are few, because
   * each shifts most slots.
   */
  private static int stripesFor(int nodes) {
    return Holders.ORDERS * (nodes <= 3 ? 1 : nodes <= 16 ? 64 : 256);
  }

  private static boolean haveSameHolders(ClusterMap map, int partition, int other) {
    return map.placements().get(partition).members().equals(map.placements().get(other).members());
  }
}
