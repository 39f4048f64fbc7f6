package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Many coordinators, on replicas that serve 4,000 requests a second each and never say "busy". */
final class Crowd {
  /** A write is five requests. */
  static final int WRITES_A_SECOND = 2_400;

  /** A read is two. */
  static final int READS_A_SECOND = 6_000;

  final Rig rig = new Rig(CoordinatorSettings.defaults());
  int served;
  int refused;
  int uncertain;
  int timedOut;

  private final List<Coordinator> clients;
  private int keys;

  Crowd(int size) {
    rig.voters().forEach(node -> node.nanosPerRequest = 250_000);
    clients = IntStream.range(0, size).mapToObj(this::newClient).toList();
    rig.world.runFor(Duration.ofMillis(10));
  }

  /** Puts a new key through the next client, and tells whether it was saved. */
  void put(Consumer<Boolean> then) {
    put(rig.deadline() - rig.world.nowNanos(), then);
  }

  void put(long timeoutNanos, Consumer<Boolean> then) {
    long deadline = rig.world.nowNanos() + timeoutNanos;
    next().put(key(), new byte[1], Expiry.NEVER, deadline, counted(then));
  }

  void read() {
    next().read(key(), true, rig.deadline(), counted(_ -> {}));
  }

  /** Every request takes this much longer to arrive. */
  void moveAway(int millis) {
    moveAway(() -> millis);
  }

  /** The same, for a link whose length changes. */
  void moveAway(IntSupplier millis) {
    rig.network.addFilter(
        (_, _, message, release) -> {
          if (message instanceof Request) {
            rig.world.schedule(millis.getAsInt() * Rig.MILLI, release);
          }
          return !(message instanceof Request);
        });
  }

  /** Versions are then answered at once, and each replica stores only so many writes a second. */
  void limitLogsTo(int perSecond) {
    for (ScriptedReplica node : rig.voters()) {
      long[] freeAtNanos = new long[1];
      node.nanosPerRequest = 0;
      node.syncNanos =
          () -> {
            long now = rig.world.nowNanos();
            freeAtNanos[0] = Math.max(freeAtNanos[0], now) + 1000 * Rig.MILLI / perSecond;
            return freeAtNanos[0] - now;
          };
    }
  }

  /** Pauses two replicas for so long. */
  void stall(int millis) {
    for (SimLoop loop : List.of(rig.loop(1), rig.loop(2))) {
      loop.pause();
      rig.world.schedule(millis * Rig.MILLI, loop::resume);
    }
  }

  /** Pauses all replicas for so long, in every two seconds. */
  void keepStalling(int millis) {
    for (int node = 1; node <= 3; node++) {
      rig.loop(node).pause();
      rig.world.schedule(millis * Rig.MILLI, rig.loop(node)::resume);
    }
    rig.world.schedule(2_000 * Rig.MILLI, () -> keepStalling(millis));
  }

  /** Five reads to one write. */
  void readOrPut() {
    if (rig.world.random().nextInt(6) == 0) {
      put(_ -> {});
    } else {
      read();
    }
  }

  long count(Count count) {
    return clients.stream().mapToLong(client -> client.stats().get(count)).sum();
  }

  /** Starts calls at a steady rate, whatever becomes of them. The counts start again with it. */
  void offer(int perSecond, int seconds, Runnable call) {
    served = 0;
    refused = 0;
    uncertain = 0;
    timedOut = 0;
    for (int i = 0; i < perSecond * seconds; i++) {
      call.run();
      rig.world.runFor(Duration.ofSeconds(1).dividedBy(perSecond));
    }
  }

  /** Starts so many puts at once, and waits for their deadline. The counts start again with it. */
  void burst(int puts) {
    offer(1, 1, () -> IntStream.range(0, puts).forEach(_ -> put(_ -> {})));
    rig.world.runFor(Duration.ofMillis(10));
  }

  private Coordinator newClient(int number) {
    SimLoop loop = rig.world.newLoop();
    loop.assumeNoQueue();
    var links = rig.network.attach(loop, "client-" + number);
    return new Coordinator(loop, links, rig.maps, CoordinatorSettings.defaults());
  }

  private Coordinator next() {
    return clients.get(++keys % clients.size());
  }

  private byte[] key() {
    return Rig.bytes("key" + keys);
  }

  private <T> Outcome<T> counted(Consumer<Boolean> then) {
    return new Outcome<>() {
      @Override
      public void succeeded(T result) {
        served++;
        then.accept(true);
      }

      @Override
      public void failed(Failure failure, String reason) {
        refused += failure == Failure.REFUSED ? 1 : 0;
        uncertain += failure == Failure.UNCERTAIN ? 1 : 0;
        timedOut += reason.startsWith("the deadline passed") ? 1 : 0;
        then.accept(false);
      }
    };
  }
}
