package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Machines are suspended, which their monotonic clocks miss. No wall clock is ever wrong, so the
 * requests that come before the next pongs must go by the right time, or wait (R7).
 */
class SuspensionScenariosTest extends Scene {
  private static final int SLEEP_MILLIS = 2500;

  @Scenario
  void aValueThatExpiredMeanwhileIsNotRead() {
    saved(startPutFor(500));

    assertThat(afterSuspending(List.of(a, b, c), this::startRead).value()).isNull();
  }

  @Scenario
  void aLifeThatIsGivenAfterwardsIsNotShortened() {
    Gate onlyAAndB = stop(Request.class).to(c);
    String value = afterSuspending(List.of(a, b), () -> startPutFor(SLEEP_MILLIS)).value();
    onlyAAndB.lift();
    pass(500);

    assertThat(saved(startRead()).value()).isEqualTo(value);
  }

  @Scenario
  void pongsThatWereOnTheirWayDoNotBringBackTheOldTime() {
    saved(startPutFor(500));
    Gate late = stop(PeerMessage.Pong.class);
    pass(25);
    late.lift();

    Operation read =
        afterSuspending(
            List.of(a, b, c),
            () -> {
              late.deliver();
              pass(2);
              return startRead();
            });

    assertThat(read.value()).isNull();
  }

  /** Two such votes would settle the time for a third, which may hold a value that expires. */
  @Scenario
  void evenAVoteOnAValueThatNeverExpiresSettlesNoOldTime() {
    put(KEY);
    List<Time> shown = new ArrayList<>();
    stop(
        message -> {
          if (message instanceof Reply.Held vote) {
            shown.add(vote.time());
          }
          return false;
        });
    long resumedMillis = cluster.world().wallMillis() + SLEEP_MILLIS;

    afterSuspending(List.of(a, b, c), this::startRead);

    assertThat(shown).isNotEmpty().allMatch(time -> time.millis() >= resumedMillis);
  }

  @Scenario
  void aSuspensionThatPassesForDriftShortensNoLife() {
    pass(30);
    stop(PeerMessage.Pong.class);
    List.of(a, b, c).forEach(node -> node.suspend(true));
    pass(9);
    List.of(a, b, c).forEach(SimNode::resume);
    long dueMillis = cluster.world().wallMillis() + 500;
    saved(startPutFor(500));

    assertThat(entryOn(a, KEY).expiresAtMillis()).isGreaterThanOrEqualTo(dueMillis);
  }

  /** Their boot clocks miss it too, or their leases would hold the request up. */
  private Operation afterSuspending(List<SimNode> nodes, Supplier<Operation> request) {
    pass(30);
    nodes.forEach(node -> node.suspend(false));
    Gate pongs = stop(PeerMessage.Pong.class);
    pass(SLEEP_MILLIS);
    nodes.forEach(SimNode::resume);
    Operation operation = request.get();
    pass(40);
    pongs.lift();
    return saved(operation);
  }

  private Operation startPutFor(long millis) {
    return client.put(KEY, 20, new Expiry.After(millis), PATIENT, NOTHING);
  }

  private Operation startRead() {
    return client.get(KEY, true, PATIENT, NOTHING);
  }
}
