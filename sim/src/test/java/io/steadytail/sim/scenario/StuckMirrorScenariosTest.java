package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.engine.Store;
import io.steadytail.protocol.feed.Mirrored;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.Regions;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** A mirror's write that keeps failing holds up no write that could succeed. */
class StuckMirrorScenariosTest extends StandbyScene {
  @Scenario
  void deletesAtTheSourceMakeRoomInAFullStandby() {
    foundWithAStandbyIndexOf(64 << 10);
    markAndMirror();
    List<String> keys = IntStream.range(0, 300).mapToObj(key -> "long".repeat(60) + key).toList();
    keys.forEach(key -> done(inEast.put(key, 1)));
    pass(1000);
    assertThat(west.members())
        .filteredOn(node -> node.storeOf(0).room(true, false) == Store.Put.INDEX_FULL)
        .hasSizeGreaterThan(1);

    keys.subList(0, 150).forEach(key -> done(inEast.delete(key)));
    pass(200);

    assertThat(done(inWest.get(keys.get(149)))).as("behind no put").isEqualTo(Regions.ABSENT);
    regions.awaitCaughtUp(west);
    assertThat(done(inWest.get(keys.getLast()))).isEqualTo(1);
  }

  @RepeatedTest(1)
  void evenBehindDozensOfMegabytes() {
    List<String> keys = fillTheStandbyAndBlockTheFeed();

    keys.forEach(key -> done(inEast.delete(key)));
    pass(10_000);

    assertThat(done(inWest.get(keys.getFirst())))
        .as("its delete is copied")
        .isEqualTo(Regions.ABSENT);
    regions.awaitCaughtUp(west);
    assertThat(done(inWest.get("large".repeat(60) + 59))).isEqualTo(1);
  }

  @RepeatedTest(1)
  void aBlockedMirrorDeletesNothingThatItsSourceHasLost() {
    List<String> keys = fillTheStandbyAndBlockTheFeed();
    east.members().forEach(SimNode::crash);
    east.members().forEach(node -> node.disks().stream().skip(1).forEach(SimDisk::wipe));
    east.members().forEach(SimNode::start);
    pass(2000);
    east.operator().acceptLoss(east.members());
    pass(10_000);

    assertThat(done(inWest.get(keys.getFirst()))).isEqualTo(1);
  }

  private List<String> fillTheStandbyAndBlockTheFeed() {
    foundWithAStandbyIndexOf(64 << 10);
    markAndMirror();
    List<String> keys = IntStream.range(0, 300).mapToObj(key -> "long".repeat(60) + key).toList();
    keys.forEach(key -> done(inEast.put(key, 1)));
    for (int key = 0; key < 60; key++) {
      done(inEast.put("large".repeat(60) + key, 1, 1 << 20, Expiry.NEVER));
    }
    pass(5000);
    assertThat(done(inWest.get(keys.getFirst()))).isEqualTo(1);
    return keys;
  }

  @Scenario
  void aKeyThatWasStuckForAWhileDoesNotWaitForOneThatStaysSo() {
    markAndMirror();
    Gate lasting = getStuckOn("first");
    getStuckOn(KEY).lift();

    regions.world.await(
        () ->
            west.members().stream()
                .allMatch(node -> node.storeOf(0).get(0, KEY.getBytes(UTF_8)) != null));

    assertThat(done(inWest.get("first"))).isEqualTo(Regions.ABSENT);
    lasting.lift();
    regions.awaitCaughtUp(west);
    assertThat(done(inWest.get("first"))).isEqualTo(1);
  }

  private Gate getStuckOn(String key) {
    var writes =
        new Gate(
            west,
            message ->
                message instanceof Mirrored(_, Request.Read read)
                    && Arrays.equals(read.key(), key.getBytes(UTF_8)));
    done(inEast.put(key, 1));
    writes.awaitCatch();
    pass(2000);
    return writes;
  }
}
