package io.steadytail.sim.run;

import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Records;
import io.steadytail.engine.Store;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Message;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.Standing;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimNetwork;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes newcomers sift in the middle of a purge, and checks each one that calls itself clean (R8).
 * Waiting for a deleted key to be read would miss most faults, since the next purge mends them.
 */
final class SiftFaults {
  private final Chaos chaos;
  private final Map<Integer, Newcomer> newcomers = new HashMap<>();
  private final Set<List<?>> checked = new HashSet<>();

  /** Those that have asked for values, by partition and epoch. */
  private final Set<List<Integer>> copying = new HashSet<>();

  private record Newcomer(SimNode node, int starts, Standing shown) {}

  private SiftFaults(Chaos chaos) {
    this.chaos = chaos;
  }

  static void start(Chaos chaos) {
    SiftFaults faults = new SiftFaults(chaos);
    SimNetwork network = chaos.cluster.network();
    network.addFilter(
        (from, _, message, _) -> {
          faults.watch(from, message);
          return true;
        });
    // Only members that are short of room purge without a newcomer.
    if (chaos.dice.oneIn(chaos.cluster.blueprint().replica().pairPurgesAt() == 0 ? 1 : 8)) {
      chaos.note("newcomers that lag behind purges", "");
      SimNetwork.Filter lag = (_, _, message, _) -> !faults.holdsUp(message);
      network.addFilter(lag);
      chaos.undoAtEnd(() -> network.removeFilter(lag));
    }
  }

  /** A copy stops once it has some values, and a sift waits for a purge's last step. */
  private boolean holdsUp(Message message) {
    if (!(message instanceof Exchange call)) {
      return false;
    }
    List<Integer> move = List.of(call.partition(), call.standing().placement().epoch());
    Eras eras = call.standing().eras();
    if (!isFromCopyingNewcomer(call)) {
      // The last step would be over in a moment.
      return copying.contains(move)
          && call.body() instanceof Body.ListChanges
          && eras.settled() > eras.forgotten()
          && !chaos.dice.oneIn(4);
    }
    if (call.body() instanceof Body.Fetch && copying.add(move)) {
      chaos.after(chaos.dice.millis(1, 20), this::restartSomeNode);
    }
    boolean isHeld =
        switch (call.body()) {
          case Body.ListChanges _ -> copying.contains(move);
          case Body.ListVersions _ -> eras.settled() == eras.forgotten();
          default -> false;
        };
    return isHeld && !chaos.dice.oneIn(20);
  }

  private void restartSomeNode() {
    SimNode node = chaos.anyNode();
    if (node.isRunning() && !node.isRetired()) {
      chaos.note("restart beside a newcomer", node);
      node.crash();
      chaos.undoAfter(chaos.dice.millis(1, 20), node::start);
    }
  }

  private static boolean isFromCopyingNewcomer(Exchange call) {
    Placement placement = call.standing().placement();
    return placement.phase() == Placement.Phase.COPYING && placement.newcomer() == call.from();
  }

  private void watch(Endpoint from, Message message) {
    if (!(message instanceof Exchange call)) {
      return;
    }
    SimNode sender =
        chaos.cluster.named(from.host()).filter(SiftFaults::speaksForItsStore).orElse(null);
    Newcomer newcomer = newcomers.get(call.partition());
    if (sender == null) {
      return;
    } else if (isFromCopyingNewcomer(call)) {
      newcomers.put(call.partition(), new Newcomer(sender, sender.starts(), call.standing()));
    } else if (newcomer != null && isCleanBeside(newcomer, call.standing())) {
      Eras eras = call.standing().eras();
      if (checked.add(List.of(call.partition(), call.from(), eras, newcomer.shown().eras()))) {
        check(call.partition(), newcomer.node(), sender, eras.forgotten());
      }
    }
  }

  /** A message may be from a twin, whose store is another. */
  private static boolean speaksForItsStore(SimNode node) {
    return node.hasStarted() && !node.hasTwin();
  }

  private static boolean isCleanBeside(Newcomer newcomer, Standing member) {
    Standing shown = newcomer.shown();
    return speaksForItsStore(newcomer.node())
        && newcomer.node().starts() == newcomer.starts()
        && member.whole()
        && member.eras().forgotten() > 0
        && member.watermarks().loss().mark() == 0
        && shown.placement().equals(member.placement())
        && shown.fence().equals(member.fence())
        && shown.eras().clean() >= member.eras().purged();
  }

  /** A round that is still open there may have committed an old proposal elsewhere. */
  private static boolean lacks(Store store, int partition, byte[] key) {
    return store.get(partition, key) == null
        && !HeldRecords.isOpen(store.get(Records.of(partition), key));
  }

  private void check(int partition, SimNode newcomer, SimNode member, long forgotten) {
    chaos.cluster.coverage().count("purge: a clean newcomer checked");
    for (long place = 0; place != KeyOrder.END; ) {
      Store.Page page = newcomer.storeOf(partition).scan(partition, place, 1000);
      for (Entry entry : page.entries()) {
        if (!entry.isTombstone()
            && entry.version().counter() <= forgotten
            && lacks(member.storeOf(partition), partition, entry.key())) {
          String key = new String(entry.key(), StandardCharsets.ISO_8859_1);
          throw new Violation(newcomer + " is clean, but keeps " + key + ", gone from " + member);
        }
      }
      place = page.nextPlace();
    }
  }
}
