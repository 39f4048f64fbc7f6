package io.steadytail.sim.scenario;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Two keys of one slot. A is their home, and B its second. */
abstract class TransactionScene extends RoundScene {
  static final String X = "{" + KEY + "}x";
  static final String Y = "{" + KEY + "}y";

  String oldX;
  String oldY;
  SimClient lastWriter;

  @Override
  boolean runsRounds() {
    return false;
  }

  @BeforeEach
  void putBothKeys() {
    saved(client.change(KEY, appending(KEY), PATIENT, NOTHING)); // The slot has left its rounds.
    oldX = put(X);
    oldY = put(Y);
    pass(50);
  }

  Operation putPassing(SimNode passed, String key, Duration timeout) {
    SimClient writer = newClient();
    stop(Request.class).from(writer).to(passed);
    return writer.put(key, 20, Expiry.NEVER, timeout, NOTHING);
  }

  Operation appendToBoth() {
    return send(appending(X));
  }

  Operation send(List<Command> onX) {
    lastWriter = newClient();
    stop(Request.Change.class).from(lastWriter).to(b, c);
    return lastWriter
        .transaction()
        .on(X, onX)
        .on(Y, appending(Y))
        .send(PATIENT, NOTHING)
        .getFirst();
  }

  List<Command> appending(String key) {
    return List.of(new Command.Append(client.newValue(key, 20)));
  }
}
