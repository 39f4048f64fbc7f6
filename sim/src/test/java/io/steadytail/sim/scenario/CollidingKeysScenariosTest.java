package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.testkit.CraftedKeys;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** However many keys share a hash, no message names them all, and none is passed over. */
class CollidingKeysScenariosTest extends Scene {
  private int mostInAMessage;

  @RepeatedTest(1)
  void aScanListsThemAllThoughItsVotersEndTheirPagesApart() {
    stopRepair();
    List<String> keys = putColliding(1, 2100);
    Gate missed = stop(Request.Write.class).to(a);
    delete(keys.getFirst());
    String first = putColliding(0, 1).getFirst();
    String second = putColliding(1 << 16, 1).getFirst();
    missed.lift();
    stop(Request.Scan.class).to(c);
    stop(message -> message instanceof Reply.Keys page && note(page.keys()));
    var listed = new CompletableFuture<Set<String>>();
    client.scan(10, PATIENT, listed::complete);
    await(listed::isDone);

    assertThat(listed.join())
        .hasSize(2101)
        .containsAll(keys.subList(1, 2100))
        .contains(first, second);
    assertThat(mostInAMessage).isBetween(1, 2000);
  }

  @RepeatedTest(1)
  void anOldCopyIsSiftedOfThemAll() {
    int page = blueprint().replica().pageEntries();
    List<String> keys = putColliding(0, 3 * page);
    pass(200);
    Snapshot old = dataOf(b).snapshot();
    keys.forEach(this::delete);
    keys.forEach(this::awaitPurge);
    stop(Gate.exchange(call -> call.body() instanceof Body.ListVersions list && note(list.keys())));
    rollBack(b, old);
    awaitWhole(b);

    assertThat(keys).allSatisfy(key -> assertThat(entryOn(b, key)).isNull());
    assertThat(mostInAMessage).isBetween(1, page);
  }

  /** Lets the message pass. */
  private boolean note(List<?> keys) {
    mostInAMessage = Math.max(mostInAMessage, keys.size());
    return false;
  }

  private List<String> putColliding(int from, int count) {
    List<String> keys =
        IntStream.range(from, from + count)
            .mapToObj(number -> new String(CraftedKeys.of(number), ISO_8859_1))
            .toList();
    for (String key : keys) {
      saved(client.put(key, 20, Expiry.NEVER, PATIENT, NOTHING));
    }
    return keys;
  }
}
