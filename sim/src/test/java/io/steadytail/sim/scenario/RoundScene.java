package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Records;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Ballot.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;

/**
 * The stage for conditional writes. A step waits 100 ms for its votes, and an open record is left
 * alone for a second, so a script has time to act within a round.
 *
 * <p>Scripts append, since a value's length then says which writes it is made of.
 */
abstract class RoundScene extends Scene {
  static final Predicate<Message> PREPARE = Gate.body(Body.Prepare.class);
  static final Predicate<Message> PROMISE = Gate.body(Body.Promise.class);
  static final Predicate<Message> PIN = accept(Stage.PIN);
  static final Predicate<Message> PROPOSAL = accept(Stage.PROPOSAL);
  static final Predicate<Message> COMMIT = Gate.body(Body.Commit.class);
  static final Predicate<Message> VOTED = Gate.body(Body.Voted.class);
  static final Predicate<Message> STEP =
      Gate.body(Body.Step.class).or(Gate.chain(ChainMessage.Call.class));
  static final Predicate<Message> OFFER = Gate.chain(ChainMessage.Offer.class);
  static final Predicate<Message> SECONDED = Gate.chain(ChainMessage.Seconded.class);
  static final Predicate<Message> DECIDED = Gate.chain(ChainMessage.Decided.class);

  /** A conditional write that only one replica is asked to propose. */
  record Write(SimClient client, Operation operation, int bytes, Gate gate, Gate onlyTo) {
    Write release() {
      gate.deliver();
      return this;
    }
  }

  @Override
  Blueprint blueprint() {
    return retryingEverySecond();
  }

  @Override
  boolean runsRounds() {
    return true;
  }

  /** A, B and C are then in the order in which coordinators try them. */
  @BeforeEach
  void nameTheFirstProposerA() {
    int first = Placement.firstToRead(Slots.of(KEY.getBytes(UTF_8)), 3);
    List<Integer> members = placement().members();
    a = cluster.withId(members.get(first));
    b = cluster.withId(members.get((first + 1) % 3));
    c = cluster.withId(members.get((first + 2) % 3));
  }

  /**
   * Returns once the request has had its read, and is about to reach the proposer, to which the
   * gate then lets it.
   */
  Write hold(SimNode proposer, Function<SimClient, Command> command) {
    return hold(proposer, command, RoundScene::afterARead);
  }

  Write holdUnreadAppend(SimNode proposer) {
    return hold(proposer, writer -> new Command.Append(writer.newValue(KEY, 20)), List::of);
  }

  /** A watch makes its request read first (C12). This one guards nothing. */
  static List<Command> afterARead(Command command) {
    Command idle = new Command.IfUnchanged(new Watch(Version.ABSENT, true, 0), 0);
    return command.usuallyChanges() ? List.of(command, idle) : List.of(command);
  }

  Write hold(
      SimNode proposer,
      Function<SimClient, Command> command,
      Function<Command, List<Command>> request) {
    return hold(newClient(), proposer, command, request);
  }

  /** Its client reads the key first even in an upgraded cluster, as release 0.5.0 does. */
  Write holdAppendAfterARead(SimNode proposer) {
    SimClient old = cluster.newClient(CoordinatorSettings.defaults(), false);
    await(old::hasMap);
    return hold(
        old,
        proposer,
        writer -> new Command.Append(writer.newValue(KEY, 20)),
        RoundScene::afterARead);
  }

  private Write hold(
      SimClient writer,
      SimNode proposer,
      Function<SimClient, Command> command,
      Function<Command, List<Command>> request) {
    Gate others = stop(Request.Change.class).from(writer).to(allBut(proposer));
    Gate gate = stop(Request.Change.class).from(writer).to(proposer);
    Command made = command.apply(writer);
    Operation operation = writer.change(KEY, request.apply(made), PATIENT, NOTHING);
    return new Write(writer, operation, made.bytes(), gate.awaitCatch(), others);
  }

  Write holdAppend(SimNode proposer) {
    return hold(proposer, writer -> new Command.Append(writer.newValue(KEY, 20)));
  }

  Write startAppend(SimNode proposer) {
    return holdAppend(proposer).release();
  }

  Write append(SimNode proposer) {
    Write append = startAppend(proposer);
    saved(append.operation());
    return append;
  }

  /** The length of the value that it found, or -1. */
  int foundBy(Write append) {
    return saved(append.operation()).found().valueBytes();
  }

  int putBytes() {
    return lengthOf(put(KEY));
  }

  static int lengthOf(String name) {
    return Integer.parseInt(name.substring(1));
  }

  void assertEveryPairReads(int bytes) {
    assertThat(List.of(lengthRead(a, b), lengthRead(b, c), lengthRead(c, a))).containsOnly(bytes);
  }

  int lengthRead(SimNode one, SimNode other) {
    return saved(tryRead(one, other, KEY)).found().valueBytes();
  }

  /** Its client never hears the answer. The gate holds the repeats of its request. */
  Gate appendOnceWithARepeatFor(Write append, SimNode proposer) {
    Gate lostAnswer = stop(Reply.Changed.class).to(append.client());
    append.release();
    lostAnswer.awaitCatch();
    return stop(Request.Change.class).from(append.client()).to(proposer).awaitCatch();
  }

  Entry recordOn(SimNode node) {
    return node.storeOf(0).get(Records.of(0), KEY.getBytes(UTF_8));
  }

  /** Counts such messages from one node to another from now on, and lets them pass. */
  AtomicInteger count(Predicate<Message> kind, SimNode sender, SimNode receiver) {
    AtomicInteger seen = new AtomicInteger();
    cluster
        .network()
        .addFilter(
            (from, to, message, _) -> {
              if (kind.test(message)
                  && from.host().equals(sender.name())
                  && to.host().equals(receiver.name())) {
                seen.incrementAndGet();
              }
              return true;
            });
    return seen;
  }

  private static Predicate<Message> accept(Stage stage) {
    return Gate.exchange(
        call ->
            call.body() instanceof Body.Accept accept
                && Stage.of(accept.record().version()) == stage);
  }
}
