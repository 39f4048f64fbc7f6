package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.SimNode;
import java.util.Arrays;
import java.util.function.Predicate;

/** The stage for purges while a replica copies values, which takes as long as the script likes. */
abstract class BehindScene extends Scene {
  static final String LAST = "last";

  static final Predicate<Message> TOMBSTONE_LISTING =
      Gate.exchange(
          call ->
              call.body() instanceof Body.ListChanges list && list.purpose() == Body.Purpose.PURGE);

  static Predicate<Message> valueOf(String key) {
    return Gate.exchange(
        call ->
            call.body() instanceof Body.Items fetched
                && fetched.items().stream()
                    .anyMatch(item -> Arrays.equals(item.key(), key.getBytes(ISO_8859_1))));
  }

  /** Puts the key, and some pages later the last one, whose value's name it returns. */
  String fill() {
    put(KEY);
    putMany("between", 8, 20);
    String last = put(LAST);
    putMany("after", 8, 20); // So that no page has both it and a later tombstone.
    pass(200);
    return last;
  }

  /** Wipes C, whose rebuild then gets the key, but not the last one. */
  Gate stallRebuild() {
    Gate stall = stop(valueOf(LAST)).to(c);
    wipe(c);
    stall.awaitCatch();
    await(() -> valueOn(c, KEY) != null);
    return stall;
  }

  SimNode addSpare() {
    SimNode spare = cluster.addNode();
    awaitWhole(spare);
    await(() -> cluster.map().named(spare.name()) != null);
    return spare;
  }

  /** Begins to move C's place to the newcomer, whose copy gets the key, but not the last one. */
  Gate stallMove(SimNode newcomer) {
    Gate stall = stop(valueOf(LAST)).to(newcomer);
    cluster.operator().remove(c);
    stall.awaitCatch();
    await(() -> valueOn(newcomer, KEY) != null);
    return stall;
  }

  void awaitPromotion(SimNode newcomer) {
    await(
        () ->
            placement().members().contains(newcomer.id())
                && newcomer.mapVersion() == cluster.map().version());
    awaitWhole(newcomer);
  }

  void deleteMissing(SimNode missed, String key) {
    Gate gate = stop(Request.Write.class).to(missed);
    delete(key);
    gate.lift();
  }

  void awaitPurgeOn(String key, SimNode... nodes) {
    await(() -> Arrays.stream(nodes).allMatch(node -> entryOn(node, key) == null));
  }

  /** A replica that is behind purges along with the others, so it may need one more of theirs. */
  void awaitPurgeAlongWithTheOthers(String key, SimNode behind) {
    awaitPurgeOn(key, a, b);
    delete("one more");
    awaitPurgeOn("one more", a, b);
    awaitPurgeOn(key, behind);
  }

  void assertTombstoneStays(SimNode node, String key) {
    pass(3000);
    assertThat(entryOn(node, key)).as("the tombstone").isNotNull();
  }
}
