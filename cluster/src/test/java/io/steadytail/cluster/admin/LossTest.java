package io.steadytail.cluster.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.plan.FirstMap;
import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Json;
import io.steadytail.engine.Position;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.Inventory;
import io.steadytail.replica.peer.AcceptedLoss;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One partition, whose first two nodes are removed. */
class LossTest {
  private static final AcceptedLoss FIRST = loss(1);

  @Test
  void aGoodMembersRecordOfTheLastLossOutweighsARemovedNodes() {
    assertThat(lossWith(answer(1, loss(2)), answer(3, FIRST)).earlier())
        .isEqualTo(Map.of(0, FIRST));
  }

  @Test
  void aRemovedNodeOfThePreviousReleaseIsCountedOnlyAtAFirstLoss() {
    Control.Copies old = read("{\"node\":1,\"values\":{\"0\":5}}", Control.Copies.class);

    assertThatCode(lossWith(old)::requireAllJudged).doesNotThrowAnyException();
    Loss ofAll = lossOf(List.of(1, 2, 3), old);
    assertThat(ofAll.order(ofAll).keepers()).isEqualTo(Map.of(0, List.of(1)));
    assertThatThrownBy(lossWith(old, answer(3, FIRST))::requireAllJudged)
        .hasMessageContainingAll("nothing was changed", "n1");
  }

  @Test
  void aCommandOfThePreviousReleaseNamesNoEarlierLoss() {
    String order = "{\"number\":1,\"nodes\":[1],\"keepers\":{}}";

    assertThat(read("{}", Control.AskCopies.class).losses()).isEmpty();
    assertThat(read(order, Control.AcceptLoss.class).earlier()).isEmpty();
  }

  @Test
  void aLossOfThePreviousReleaseHasNoNameAndNoPast() {
    String asked = "{\"losses\":{\"0\":{\"mark\":9,\"used\":[]}}}";

    assertThat(read(asked, Control.AskCopies.class).losses())
        .isEqualTo(Map.of(0, new AcceptedLoss(9, List.of())));
  }

  @Test
  void aHigherMarkFromAnotherHistoryIsNotTheLastLoss() {
    AcceptedLoss givenUp = FIRST.next(AcceptedLoss.markOf(3, 0), List.of(new Position(1, 1)));
    AcceptedLoss since =
        FIRST.next(AcceptedLoss.markOf(2, 0), List.of(new Position(2, 1))).namedAt(5, true);

    Loss loss =
        lossOf(List.of(1, 2, 3), answer(4, givenUp.namedAt(1L << 41, true)), answer(3, since));

    assertThat(loss.earlier()).isEqualTo(Map.of(0, since));
  }

  private static AcceptedLoss loss(int number) {
    return new AcceptedLoss(AcceptedLoss.markOf(number, 0), List.of(new Position(-7, 9)));
  }

  private static Control.Copies answer(int node, AcceptedLoss last) {
    Inventory held = Inventory.empty();
    held.losses().put(0, last);
    return Json.read(Json.write(Control.Copies.of(node, held)), Control.Copies.class);
  }

  private static <T> T read(String json, Class<T> type) {
    return Json.read(json.getBytes(UTF_8), type);
  }

  private static Loss lossWith(Control.Copies... answers) {
    return lossOf(List.of(1, 2), answers);
  }

  private static Loss lossOf(List<Integer> lost, Control.Copies... answers) {
    List<Member> nodes =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new Member(id, "n" + id, "z", "h", id, 1, Member.Status.ACTIVE))
            .toList();
    ClusterMap first = FirstMap.of(new UUID(1, 2), nodes, 1);
    List<Member> removed =
        nodes.stream()
            .limit(lost.size())
            .map(node -> node.withStatus(Member.Status.REMOVED))
            .toList();
    ClusterMap map = MapDelta.next(first, removed, new TreeMap<>()).applyTo(first);
    return new Loss(new Census(map, List.of()), new TreeSet<>(lost), List.of(answers));
  }
}
