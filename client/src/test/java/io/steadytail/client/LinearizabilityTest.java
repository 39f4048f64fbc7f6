package io.steadytail.client;

import static io.steadytail.client.Rig.KEY;
import static io.steadytail.client.Rig.MILLI;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.CoordinatorSettings.Choice;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.core.Version;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Races coordinators on one key in bad weather. The versions on the wire give the order of writes,
 * so the history is linearizable if no operation's version is behind one that ended before it
 * began.
 */
class LinearizabilityTest {
  private static final List<Reason> PASSING =
      List.of(Reason.BUSY, Reason.ABSTAINS, Reason.CATCHING_UP);

  private final Map<String, Version> versions = new HashMap<>();
  private final List<Coordinator> coordinators = new ArrayList<>();
  private final List<Rig.Heard<Found>> reads = new ArrayList<>();
  private final List<Rig.Heard<Boolean>> writes = new ArrayList<>();
  private Rig rig;
  private RandomGenerator random;

  static LongStream seeds() {
    return LongStream.range(0, 200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noOperationGoesBackOnAnEarlierOne(long seed) {
    setUp(seed);
    for (int i = 0; i < 600; i++) {
      Coordinator coordinator = coordinators.get(random.nextInt(coordinators.size()));
      if (random.nextInt(3) == 0) {
        // Short deadlines leave writes half done.
        put(coordinator, random.nextLong(MILLI / 4, 30 * MILLI));
      } else {
        read(coordinator);
      }
      rig.world.runFor(Duration.ofNanos(random.nextLong(MILLI)));
    }
    rig.world.runFor(Duration.ofSeconds(2));

    Checked history = checkHistory();
    assertThat(
            reads.stream()
                .filter(read -> read.failure != null && !read.reason.contains("overloaded")))
        .extracting(read -> read.reason)
        .isEmpty();
    assertThat(history.effects).isGreaterThan(300);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPutThatWasNeverSentStillHidesAllThatEndedBeforeIt(long seed) {
    setUp(seed);
    for (int burst = 0; burst < 40; burst++) {
      Coordinator coordinator = coordinators.get(random.nextInt(coordinators.size()));
      for (int i = random.nextInt(3 * SharedPuts.MOST_AT_ONCE); i > 0; i--) {
        put(coordinator, 20 * MILLI + random.nextLong(MILLI / 10));
        rig.world.runFor(Duration.ofNanos(random.nextLong(MILLI / 10)));
      }
      for (Coordinator reader : coordinators) {
        rig.world.runFor(Duration.ofNanos(random.nextLong(5 * MILLI)));
        read(reader);
      }
    }
    rig.world.runFor(Duration.ofSeconds(2));

    assertThat(checkHistory().overwritten).isPositive();
  }

  /**
   * A put that was overwritten in its client has no version, so it stands for the newest before it.
   */
  private Checked checkHistory() {
    List<Effect> effects = effectsOfReads();
    List<Rig.Heard<Boolean>> overwritten = new ArrayList<>();
    for (int i = 0; i < writes.size(); i++) {
      var write = writes.get(i);
      Version version = versions.get("w" + i);
      assertThat(write.ended).isTrue();
      assertThat(write.failure).isNotEqualTo(version == null ? Failure.UNCERTAIN : Failure.REFUSED);
      if (write.failure == null && version == null) {
        overwritten.add(write);
      } else if (write.failure == null) {
        effects.add(new Effect(write, version, true));
      }
    }
    assertThat((long) overwritten.size())
        .isLessThanOrEqualTo(
            coordinators.stream().mapToLong(each -> each.stats().get(Count.SHARED_PUTS)).sum());
    for (var write : overwritten) {
      assertThat(effects)
          .as("a put that was sent, and succeeded with the overwritten one")
          .anyMatch(sent -> sent.wrote && endOf(sent.operation) == endOf(write));
      Version hidden =
          effects.stream()
              .filter(earlier -> follows(write, earlier.operation))
              .map(Effect::version)
              .max(Version::compareTo)
              .orElse(Version.ABSENT);
      assertThat(effects)
          .noneMatch(later -> follows(later.operation, write) && hidden.isAtLeast(later.version));
    }
    for (Effect earlier : effects) {
      assertThat(effects).noneMatch(later -> later.contradicts(earlier));
    }
    return new Checked(effects.size(), overwritten.size());
  }

  private void setUp(long seed) {
    rig = new Rig(CoordinatorSettings.defaults(), seed);
    random = rig.world.newRandom();
    noteVersionsOnTheWire();
    addCoordinators();
    misbehave();
  }

  private void put(Coordinator coordinator, long timeoutNanos) {
    byte[] value = Rig.bytes("w" + writes.size());
    writes.add(rig.new Heard<>());
    coordinator.put(
        KEY, value, Expiry.NEVER, rig.world.nowNanos() + timeoutNanos, writes.getLast());
  }

  private void read(Coordinator coordinator) {
    reads.add(rig.new Heard<>());
    coordinator.read(KEY, true, rig.deadline(), reads.getLast());
  }

  private void noteVersionsOnTheWire() {
    rig.network.addFilter(
        (_, _, message, _) -> {
          if (message instanceof Request.Write write) {
            Version earlier =
                versions.put(new String(write.item().value(), UTF_8), write.item().version());
            assertThat(earlier).isIn(null, write.item().version());
          }
          return true;
        });
  }

  private List<Effect> effectsOfReads() {
    List<Effect> effects = new ArrayList<>();
    for (var read : reads) {
      assertThat(read.ended).isTrue();
      if (read.failure == null) {
        effects.add(
            new Effect(
                read,
                read.result == null
                    ? Version.ABSENT
                    : versions.get(new String(read.result.value(), UTF_8)),
                false));
      }
    }
    return effects;
  }

  private static boolean follows(Rig.Heard<?> later, Rig.Heard<?> earlier) {
    return later.startNanos > endOf(earlier);
  }

  private static long endOf(Rig.Heard<?> operation) {
    return operation.startNanos + operation.tookNanos;
  }

  private void addCoordinators() {
    for (int i = 0; i < 3; i++) {
      SimLoop loop = rig.world.newLoop();
      var settings = CoordinatorSettings.defaults().withChoice(Choice.values()[i % 2]);
      // The first is a client's, and the others are those of nodes 1 and 2.
      var links = new OneLocalLink(rig.network.attach(loop, "client-" + i), Rig.host(i));
      coordinators.add(new Coordinator(loop, links, rig.maps, settings));
    }
  }

  private void misbehave() {
    rig.network.setWeather(
        Weather.CALM
            .withLoss(random.nextDouble(0.03))
            .withDuplication(0.05)
            .withReordering(0.1, 5 * MILLI));
    double declines = random.nextDouble(0.1);
    for (int id = 1; id <= 3; id++) {
      ScriptedReplica node = rig.node(id);
      node.syncNanos = () -> random.nextLong(4 * MILLI);
      node.diskNanos = () -> random.nextLong(2 * MILLI);
      node.declines =
          _ -> random.nextDouble() < declines ? PASSING.get(random.nextInt(PASSING.size())) : null;
      rig.world.schedule(
          100 * MILLI + random.nextLong(10 * MILLI), () -> node.stamp = new Stamp(1, 2, 1));
      long pauseAt = random.nextLong(300 * MILLI);
      rig.world.schedule(pauseAt, rig.loop(id)::pause);
      rig.world.schedule(pauseAt + random.nextLong(60 * MILLI), rig.loop(id)::resume);
    }
    rig.world.schedule(
        random.nextLong(300 * MILLI), () -> rig.network.reset(Rig.host(1 + random.nextInt(3))));
  }

  private record Checked(int effects, int overwritten) {}

  private record Effect(Rig.Heard<?> operation, Version version, boolean wrote) {
    boolean contradicts(Effect earlier) {
      return follows(operation, earlier.operation)
          && version.compareTo(earlier.version) < (wrote ? 1 : 0);
    }
  }
}
