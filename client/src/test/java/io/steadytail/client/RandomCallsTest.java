package io.steadytail.client;

import static io.steadytail.client.Rig.MILLI;
import static io.steadytail.client.Rig.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.When;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.quorum.Reply.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Bursts of random calls meet tiny limits and faults. Each must end once, by its deadline, and all
 * that was counted must be given back. {@code -Dseeds=N} tries more.
 */
class RandomCallsTest {
  private static final int KEYS = 12;
  private static final long SPAN_NANOS = 2000 * MILLI;

  /** Alarms ring in ticks. */
  private static final long GRACE_NANOS = 2 * MILLI;

  private record Made(int kind, long timeoutNanos, Rig.Heard<?> heard) {}

  private final List<Made> calls = new ArrayList<>();
  private Rig rig;
  private RandomGenerator random;
  private Coordinator background;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCallEndsByItsDeadlineAndNothingStaysCounted(long seed) {
    var settings =
        CoordinatorSettings.defaults().withMaxPending(4 << (seed % 7), 20_000L << (seed % 5));
    rig = new Rig(settings, seed);
    random = rig.world.newRandom();
    background = rig.coordinator.background();
    for (int i = 0; i < KEYS; i++) {
      var item = new Item(key(), new Version(1, 0, 0), Item.NEVER, value());
      rig.voters().forEach(voter -> voter.store(item));
    }
    for (int bursts = 0; bursts < 8; bursts++) {
      rig.world.schedule(random.nextLong(SPAN_NANOS), this::burst);
    }
    for (int faults = random.nextInt(6); faults > 0; faults--) {
      rig.world.schedule(random.nextLong(SPAN_NANOS), this::cause);
    }
    if (random.nextBoolean()) {
      rig.world.schedule(random.nextLong(8000 * MILLI), rig.clientLoop.holdComputations());
    }
    if (random.nextInt(8) == 0) {
      rig.world.schedule(random.nextLong(SPAN_NANOS), rig.coordinator::close);
    }

    rig.world.runFor(Duration.ofSeconds(10));

    for (Made call : calls) {
      assertThat(call.heard.ended).as("%s has ended", call).isTrue();
      assertThat(call.heard.tookNanos).as("%s", call).isLessThan(call.timeoutNanos + GRACE_NANOS);
    }
    assertThat(rig.coordinator.isIdle()).isTrue();
  }

  private void cause() {
    int node = random.nextInt(1, 4);
    ScriptedReplica replica = rig.node(node);
    long nanos = random.nextLong(SPAN_NANOS);
    switch (random.nextInt(6)) {
      case 0 -> {
        rig.loop(node).pause();
        rig.world.schedule(nanos, rig.loop(node)::resume);
      }
      case 1 -> {
        Reason reason = oneOf(Reason.BUSY, Reason.CATCHING_UP, Reason.NOT_VOTER);
        replica.declines = _ -> random.nextInt(3) == 0 ? null : reason;
        rig.world.schedule(nanos, () -> replica.declines = _ -> null);
      }
      case 2 -> replica.diskNanos = () -> random.nextLong(1 + nanos / 4);
      case 3 -> replica.syncNanos = () -> random.nextLong(1 + nanos / 4);
      case 4 -> replica.nanosPerRequest = nanos / 500;
      default -> rig.network.reset(Rig.host(node));
    }
  }

  private void burst() {
    int[] kinds = random.ints(random.nextInt(1, 5), 0, 11).toArray();
    for (int left = oneOf(1, 10, 80); left > 0; left--) {
      call(kinds[random.nextInt(kinds.length)]);
    }
  }

  private void call(int kind) {
    Coordinator by = random.nextInt(4) == 0 ? background : rig.coordinator;
    long timeoutNanos = oneOf(5, 100, 1000, 5000) * MILLI;
    long due = rig.world.nowNanos() + timeoutNanos;
    byte[] key = key();
    Consumer<List<Command>> change =
        commands -> by.change(key, commands, due, heard(kind, timeoutNanos));
    switch (kind) {
      case 0 -> by.read(key, random.nextBoolean(), due, heard(kind, timeoutNanos));
      case 1 -> by.readWithTime(key, due, heard(kind, timeoutNanos));
      case 2 -> by.watch(key, true, due, heard(kind, timeoutNanos));
      case 3 -> by.put(key, value(), Expiry.NEVER, due, heard(kind, timeoutNanos));
      case 4 -> by.delete(key, due, heard(kind, timeoutNanos));
      case 5 -> by.scan(0, 10, false, due, heard(kind, timeoutNanos));
      case 6 -> change.accept(List.of(new Command.Append(bytes("1"))));
      case 7 ->
          change.accept(List.of(new Command.Put(value(), Life.ENDLESS, When.ABSENT, null, true)));
      case 8 -> change.accept(List.of(new Command.Typed(Verb.HDEL, List.of(value()), 0)));
      case 9 -> new MultiRead(by, List.of(key, key()), due, heard(kind, timeoutNanos)).start();
      default ->
          change.accept(
              Transaction.command(KeysVerb.MGET, List.of(key, key(), key()), List.of()).request());
    }
  }

  private <T> Rig.Heard<T> heard(int kind, long timeoutNanos) {
    Rig.Heard<T> heard = rig.new Heard<>();
    calls.add(new Made(kind, timeoutNanos, heard));
    return heard;
  }

  private byte[] key() {
    return bytes("{tag}" + random.nextInt(KEYS));
  }

  private byte[] value() {
    return new byte[oneOf(1, 3_000, 20_000, 100_000)];
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
