package io.steadytail.client;

import static io.steadytail.client.Rig.KEY;
import static io.steadytail.client.Rig.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.latency.Histogram;
import io.steadytail.client.latency.Kind;
import io.steadytail.client.latency.Latencies;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Follow;
import io.steadytail.protocol.map.MapCodec;
import io.steadytail.protocol.map.MapFeed;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.quorum.QuorumCodec;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Request.Want;
import io.steadytail.testkit.KnownBug;
import io.steadytail.transport.Access;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.Listener;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client over real sockets, against scripted replicas that share one loop. */
@Timeout(60)
class SteadytailClientTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final Queue<Throwable> fatal = new ConcurrentLinkedQueue<>();
  private final NettyLoop loop = new NettyLoop("replicas", fatal::add);
  private final List<ScriptedReplica> replicas = new ArrayList<>();
  private final List<Listener> listeners = new ArrayList<>();
  private ClientSettings settings;
  private SteadytailClient client;

  @BeforeEach
  void start() throws IOException {
    ClusterId id = ClusterId.unknown();
    id.set(new UUID(1, 1));
    List<Codec> codecs = List.of(new QuorumCodec(), new MapCodec());
    MapFeed feed = new MapFeed(loop);
    var members = new TreeMap<Integer, Member>();
    for (int node = 1; node <= 3; node++) {
      var shard = new NettyNetwork(loop, codecs, id, Access.PLAIN);
      var control = new NettyNetwork(loop, codecs, id, Access.PLAIN);
      replicas.add(new ScriptedReplica(loop, peer -> replicas.get(peer - 1)));
      shard.answerTo("node-" + node);
      control.answerTo("node-" + node);
      shard.listen(replicas.getLast());
      control.listen((link, message) -> feed.follow(link, (Follow) message));
      listeners.add(
          Listener.open(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              null,
              Authenticator.OPEN,
              Map.of(0, shard, Endpoint.CONTROL, control),
              List.of(),
              fatal::add));
      members.put(
          node,
          new Member(
              node,
              "node-" + node,
              "zone",
              "127.0.0.1",
              listeners.getLast().port(),
              1,
              Member.Status.ACTIVE));
    }
    onLoop(
        () ->
            feed.publish(
                new ClusterMap(
                    id.get(),
                    1,
                    members,
                    Collections.nCopies(ScriptedReplica.PARTITIONS, Rig.FIRST))));
    settings =
        ClientSettings.of("127.0.0.1:" + listeners.getFirst().port())
            .withLoops(2)
            .withTimeout(Duration.ofSeconds(20));
    client = SteadytailClient.connect(settings);
  }

  @AfterEach
  void stop() {
    client.close();
    listeners.forEach(Listener::close);
    loop.close();
    assertThat(fatal).isEmpty();
  }

  @Test
  void whatNeedsTheTimeIsRefusedWhileTheClocksDisagree() {
    Expiry minute = Expiry.after(Duration.ofMinutes(1));
    client.put(KEY, bytes("12.50"), minute);
    replicas.forEach(replica -> replica.clocksAgree = false);

    assertThatThrownBy(() -> client.lookUp(KEY)).isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> client.put(KEY, bytes("13"), minute)).hasMessageContaining("clocks");
    assertThat(client.get(KEY)).isEqualTo(bytes("12.50"));
  }

  @Test
  void aChainThatThrowsWrongValueHasChangedNothing() {
    client.put(KEY, bytes("12.50"));
    Op<Boolean> wrong = Hashes.put(KEY, KEY);
    Op<Boolean> put = Op.put(bytes("13"), Expiry.NEVER);
    for (Op<?> chain :
        List.of(
            wrong.expiring(Expiry.after(PATIENCE)),
            wrong.then(Op.delete()),
            put.then(wrong),
            Op.delete().then(wrong).then(Hashes.increment(KEY, 1)),
            put.then(wrong)
                .ifUnchanged(client.watch(KEY))
                .then(Op.delete())
                .then(put)
                .then(wrong))) {
      assertThatThrownBy(() -> client.run(KEY, chain)).isInstanceOf(WrongValueException.class);
      assertThat(client.get(KEY)).isEqualTo(bytes("12.50"));
      assertThat(client.lookUp(KEY).expiresAtMillis()).isZero();
    }
  }

  @Test
  void aBlockingCallJoinsItsResultsOnTheCallersThread() {
    for (Op<?> op : List.of(Hashes.size(), Op.delete())) {
      Op<Thread> joined = op.with(op, (_, _) -> Thread.currentThread());
      assertThat(client.run(KEY, joined)).isSameAs(Thread.currentThread());
    }
  }

  @Test
  void anErrorFromTheFunctionThatJoinsEndsOnlyItsCall() {
    client.onRestart(fatal::add);
    var error = new AssertionError("the application's");
    Op<Boolean> op =
        Op.delete()
            .with(
                Op.delete(),
                (_, _) -> {
                  throw error;
                });
    assertThat(client.runAsync(KEY, op)).failsWithin(PATIENCE).withThrowableThat().withCause(error);
    assertThatThrownBy(() -> client.run(KEY, op)).isSameAs(error);
  }

  @Test
  void itTimesEachCallUnderItsKind() {
    client.put(KEY, bytes("12.50"));
    client.get(KEY);
    client.withTimeout(PATIENCE).get(KEY);
    client.getAll(List.of(KEY, KEY));
    client.background().get(KEY);
    replicas.forEach(replica -> replica.clocksAgree = false);
    assertThatThrownBy(() -> client.put(KEY, KEY, Expiry.after(PATIENCE)))
        .isInstanceOf(RefusedException.class);

    Latencies latencies = client.latencies();
    assertThat(latencies.asMap().values())
        .extracting(Histogram::count)
        .containsExactly(2L, 1L, 2L, 0L, 0L, 1L);
    assertThat(latencies.get(Kind.WRITE).failures()).isEqualTo(1);
    assertThat(latencies.get(Kind.READ).sumNanos()).isPositive();
  }

  @Test
  void itPutsGetsScansAndDeletes() {
    assertThat(client.get(KEY)).isNull();
    client.put(KEY, bytes("12.50"), Expiry.after(Duration.ofMinutes(1)));
    assertThat(client.get(KEY)).isEqualTo(bytes("12.50"));
    assertThat(client.lookUp(KEY).ttlMillis()).isEqualTo(60_000);
    assertThat(client.background().scan(0, 10).keys()).containsExactly(KEY);
    assertThat(client.delete(KEY)).isTrue();
    assertThat(client.getAsync(KEY).join()).isNull();
    assertThat(client.stats().get(Count.WRITES)).isEqualTo(2);
  }

  /** A put can end, by a quorum or by its timeout, while a link is still sending its value. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void arraysMayBeReusedAsSoonAsALargePutHasEnded(boolean onTheLane) {
    byte[] written = new byte[4 << 20];
    Arrays.fill(written, (byte) 1);
    client.put(KEY, written);
    for (int millis = 1; millis <= 12; millis++) {
      byte[] key = KEY.clone();
      byte[] value = written.clone();
      long deadlineNanos = System.nanoTime() + millis * 1_000_000L;
      var ended = new CompletableFuture<Boolean>();
      var outcome =
          new Operations.Outcome<Boolean>() {
            @Override
            public void succeeded(Boolean existed) {
              ended.complete(true);
            }

            @Override
            public void failed(Operations.Failure failure, String reason) {
              ended.complete(false);
            }
          };
      Lane lane = client.lanes().get(millis % 2);
      if (onTheLane) {
        lane.loop()
            .execute(
                () -> lane.coordinator().put(key, value, Expiry.NEVER, deadlineNanos, outcome));
      } else {
        client.operations().put(key, value, Expiry.NEVER, deadlineNanos, outcome);
      }
      ended.join();
      Arrays.fill(key, (byte) 0);
      Arrays.fill(value, (byte) 0);
      client.put(KEY, written);
      onLoop(
          () -> {
            for (ScriptedReplica replica : replicas) {
              for (Request request : replica.heard) {
                if (request instanceof Request.Write write) {
                  assertThat(write.item().key()).isEqualTo(KEY);
                  assertThat(Arrays.mismatch(write.item().value(), written)).isEqualTo(-1);
                }
              }
              replica.heard.clear();
            }
          });
    }
  }

  @Test
  void aWriteWhoseCallbackNoLongerWaitsIsRefused() {
    var heard = new CompletableFuture<String>();
    var gone =
        new Operations.Outcome<Boolean>() {
          @Override
          public void succeeded(Boolean existed) {
            heard.complete("saved");
          }

          @Override
          public void failed(Operations.Failure failure, String reason) {
            heard.complete(reason);
          }

          @Override
          public boolean isAwaited() {
            return false;
          }
        };
    client.operations().delete(KEY, System.nanoTime() + Duration.ofMinutes(1).toNanos(), gone);

    assertThat(heard.join()).isEqualTo(Operations.Outcome.GONE);
  }

  @Test
  void aMultiGetKeepsOrderAndGaps() {
    List<byte[]> keys = IntStream.range(0, 1000).mapToObj(i -> bytes("key-" + i)).toList();
    IntStream.range(0, 500)
        .mapToObj(i -> client.putAsync(keys.get(2 * i), keys.get(2 * i)))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(client.getAll(keys))
        .containsExactlyElementsOf(
            IntStream.range(0, 1000).mapToObj(i -> i % 2 == 0 ? keys.get(i) : null).toList());
    assertThat(client.getAll(List.of())).isEmpty();
  }

  @Test
  void theLargestValueFitsAndALargerOneIsRejected() {
    client.put(new byte[1024], new byte[4 << 20]);
    assertThat(client.get(new byte[1024])).hasSize(4 << 20);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.putAsync(KEY, new byte[(4 << 20) + 1]));
  }

  @Test
  void exceptionsSayWhetherAWriteMayHaveApplied() {
    decline(_ -> Reason.DISK_FULL);
    assertThatThrownBy(() -> client.put(KEY, KEY))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("full disk");
    decline(request -> request instanceof Request.Write ? Reason.DISK_FULL : null);
    assertThatThrownBy(() -> client.put(KEY, KEY)).isInstanceOf(UncertainException.class);
    decline(_ -> Reason.FORBIDDEN);
    assertThatThrownBy(() -> client.delete(KEY)).isInstanceOf(ForbiddenException.class);
    decline(_ -> Reason.CATCHING_UP);
    assertThatThrownBy(() -> client.withTimeout(Duration.ofMillis(50)).getAll(List.of(KEY, KEY)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("deadline");
  }

  @Test
  void blockingOnTheClientsOwnThreadIsAnError() {
    var nested =
        CompletableFuture.supplyAsync(
            () -> client.get(KEY), client.lanes().getFirst().loop()::execute);
    assertThatThrownBy(nested::join).hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void connectHasReadFromTheReplicasAndDoesNotCountIt() {
    onLoop(
        () -> assertThat(replicas).filteredOn(each -> !each.heard.isEmpty()).hasSizeGreaterThan(1));
    assertThat(client.stats().get(Count.READS)).isZero();
  }

  @Test
  void connectReturnsAlthoughNoKeyCanBeRead() {
    decline(_ -> Reason.CATCHING_UP);
    try (var other = SteadytailClient.connect(settings.withConnectTimeout(Duration.ofSeconds(5)))) {
      decline(_ -> null);
      assertThat(other.get(KEY)).isNull();
    }
  }

  @Test
  void otherCallsSucceedAndTimeOutWhileCallbacksBlock() {
    for (int round = 0; round < 2; round++) {
      var release = new CompletableFuture<Void>();
      var first = blockedCallback(release::join);
      var second = blockedCallback(release::join);
      byte[] value = bytes("round " + round);
      client.put(KEY, value);
      assertThat(client.getAsync(KEY).join()).isEqualTo(value);
      decline(_ -> Reason.CATCHING_UP);
      assertThatThrownBy(client.withTimeout(Duration.ofMillis(50)).getAsync(KEY)::join)
          .hasCauseInstanceOf(RefusedException.class);
      decline(_ -> null);
      assertThat(first).isNotDone();
      release.complete(null);
      first.join();
      second.join();
    }
  }

  @Test
  void aCallbackMayMakeABlockingCallOrCloseTheClient() {
    blockedCallback(() -> client.put(KEY, KEY)).join();
    assertThat(client.get(KEY)).isEqualTo(KEY);
    try (var other = SteadytailClient.connect(settings)) {
      other.getAsync(KEY).thenRun(other::close).join();
      assertThatThrownBy(() -> other.get(KEY)).hasMessageContaining("closed");
    }
  }

  @Test
  void closingEndsOtherCallsWhileACallbackBlocks() {
    var release = new CompletableFuture<Void>();
    var blocked = blockedCallback(release::join);
    decline(_ -> Reason.CATCHING_UP);
    var waiting = client.getAsync(KEY);
    var closed = CompletableFuture.runAsync(client::close, Thread::startVirtualThread);
    assertThatThrownBy(waiting::join).hasMessageContaining("closed");
    release.complete(null);
    blocked.join();
    closed.join();
    assertThat(client.lanes()).allMatch(lane -> lane.loop().eventLoop().isTerminated());
  }

  @Test
  void closingEndsTheBlockingCallOfACallback() {
    var ready = new CompletableFuture<Void>();
    var asked = new CompletableFuture<Void>();
    var blocked =
        blockedCallback(
            () -> {
              ready.join();
              decline(
                  request -> {
                    if (request instanceof Request.Read read && read.want() == Want.TO_WRITE) {
                      asked.complete(null);
                    }
                    return Reason.CATCHING_UP;
                  });
              client.increment(KEY, 1);
            });
    ready.complete(null);
    asked.join();
    // Telling these makes the closing outlast a turn of the loop.
    var others = IntStream.range(0, 5000).mapToObj(_ -> client.incrementAsync(KEY, 1)).toList();
    client.close();
    assertThat(blocked).failsWithin(PATIENCE).withThrowableThat().withMessageContaining("closed");
    assertThat(CompletableFuture.allOf(others.toArray(CompletableFuture[]::new)))
        .failsWithin(PATIENCE)
        .withThrowableThat()
        .withMessageContaining("closed");
  }

  @Test
  void itDialsAndCallsBackWhileNoVirtualThreadCanRun() {
    var release = new CompletableFuture<Void>();
    var blocked = blockedCallback(release::join);
    var spinning = new AtomicInteger();
    int carriers = Runtime.getRuntime().availableProcessors();
    try {
      for (int i = 0; i < carriers; i++) {
        Thread.startVirtualThread(
            () -> {
              spinning.incrementAndGet();
              while (!release.isDone()) {
                Thread.onSpinWait();
              }
            });
      }
      while (spinning.get() < carriers) {
        LockSupport.parkNanos(1_000_000);
      }
      assertThat(client.getAsync(KEY)).succeedsWithin(PATIENCE);
      try (var other = SteadytailClient.connect(settings.withConnectTimeout(PATIENCE))) {
        assertThat(other.get(KEY)).isNull();
      }
    } finally {
      release.complete(null);
    }
    blocked.join();
  }

  /** The loop passes between its thread and the stand-in, with calls of every kind under way. */
  @Test
  void answersStayRightWhileCallbacksKeepStalling() {
    client.withTimeout(Duration.ofMillis(10)).getAsync(KEY).exceptionally(_ -> null).join();
    IntStream.range(0, 4)
        .mapToObj(
            writer ->
                CompletableFuture.runAsync(
                    () -> {
                      byte[] key = bytes("writer " + writer);
                      for (int i = 0; i < 300; i++) {
                        byte[] value = bytes("value " + i);
                        client
                            .putAsync(key, value)
                            .thenRun(() -> LockSupport.parkNanos(6_000_000))
                            .join();
                        assertThat(client.get(key)).isEqualTo(value);
                      }
                    },
                    Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Returns once the body has begun, as the callback of a read of {@link Rig#KEY}. */
  private CompletableFuture<Void> blockedCallback(Runnable body) {
    var begun = new CompletableFuture<Void>();
    decline(_ -> Reason.CATCHING_UP);
    var ended =
        client
            .getAsync(KEY)
            .thenRun(
                () -> {
                  begun.complete(null);
                  body.run();
                });
    decline(_ -> null);
    begun.join();
    return ended;
  }

  @Test
  void closingLeavesNoOperationWithoutAnOutcome() {
    decline(_ -> Reason.CATCHING_UP);
    var reads =
        CompletableFuture.supplyAsync(
            () -> IntStream.range(0, 20_000).mapToObj(_ -> client.getAsync(KEY)).toList());
    var first = client.getAsync(KEY);
    client.close();
    assertThat(first).isCompletedExceptionally();
    assertThat(reads.join()).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThatThrownBy(() -> client.get(KEY)).hasMessageContaining("closed");
  }

  @Test
  void anErrorOnALoopEndsItsCallsAndTheClientStartsAfreshWithoutItsSeed() {
    client.put(KEY, KEY);
    decline(_ -> Reason.CATCHING_UP);
    var patient = client.withTimeout(Duration.ofMinutes(5));
    var read = patient.getAsync(KEY);
    var write = patient.putAsync(bytes("other"), KEY);
    var restarted = new CompletableFuture<Throwable>();
    client.onRestart(restarted::complete);
    listeners.getFirst().close();
    List<Lane> old = client.lanes();
    var error = new OutOfMemoryError("of a test");
    var wentOn = new AtomicInteger();
    NettyLoop struck = old.getLast().loop();
    var onTheLane = new CompletableFuture<Operations.Failure>();
    var outcome =
        new Operations.Outcome<Boolean>() {
          @Override
          public void succeeded(Boolean existed) {
            onTheLane.complete(null);
          }

          @Override
          public void failed(Operations.Failure failure, String reason) {
            onTheLane.complete(failure);
          }
        };
    struck.execute(
        () -> {
          long deadlineNanos = System.nanoTime() + Duration.ofMinutes(5).toNanos();
          old.getLast().coordinator().delete(KEY, deadlineNanos, outcome);
          struck.execute(wentOn::incrementAndGet);
          throw error;
        });

    assertThat(restarted).succeedsWithin(PATIENCE).isSameAs(error);
    assertThatThrownBy(read::join).hasCauseInstanceOf(RefusedException.class);
    assertThatThrownBy(write::join).hasCauseInstanceOf(UncertainException.class);
    assertThat(onTheLane).succeedsWithin(PATIENCE).isEqualTo(Operations.Failure.UNCERTAIN);
    decline(_ -> null);
    assertThat(client.get(KEY)).isEqualTo(KEY);
    assertThat(client.stats().get(Count.WRITES)).isPositive();
    old.forEach(lane -> lane.loop().eventLoop().terminationFuture().awaitUninterruptibly());
    assertThat(wentOn).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallEndsAlthoughItsLoopIsStuckOrGone(boolean gone) {
    var release = new CompletableFuture<Void>();
    var restarted = new CompletableFuture<Throwable>();
    client.onRestart(restarted::complete);
    NettyLoop own = client.lanes().get(client.laneOf(KEY)).loop();
    if (gone) {
      own.close();
    } else {
      var stuck = new CompletableFuture<Void>();
      own.execute(
          () -> {
            stuck.complete(null);
            release.join();
          });
      stuck.join();
    }
    try {
      assertThat(client.withTimeout(Duration.ofMillis(10)).putAsync(KEY, KEY))
          .failsWithin(PATIENCE)
          .withThrowableThat()
          .withCauseInstanceOf(UncertainException.class);
      restarted.join();
      assertThat(client.get(KEY)).isNull();
    } finally {
      release.complete(null);
    }
  }

  @Test
  void aBlockingCallEndsThoughTheHeapStaysFull() throws Exception {
    assertThat(hoard(/* blocks= */ true, "-Xmx32m -XX:+UseSerialGC")).isEqualTo(Hoarder.ENDED);
  }

  @Test
  void aFutureEndsThoughTheHeapStaysFull() throws Exception {
    // The bug shows only while no memory is freed, and this collector never frees any.
    String heap = "-Xmx256m -XX:+UnlockExperimentalVMOptions -XX:+UseEpsilonGC -XX:-UseTLAB";
    int status = hoard(/* blocks= */ false, heap + " -XX:-ExitOnOutOfMemoryError");

    assertThat(status).isIn(Hoarder.ENDED, Hoarder.STILL_OPEN);
    KnownBug.expectFailure(
        "the future ends", () -> assertThat(status).as("the future ends").isEqualTo(Hoarder.ENDED));
  }

  private int hoard(boolean blocks, String heap) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Hoarder.class.getName(),
                "127.0.0.1:" + listeners.getFirst().port(),
                String.valueOf(blocks))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    builder.command().addAll(1, List.of(heap.split(" ", -1)));
    Process application = builder.start();
    try {
      assertThat(application.onExit()).succeedsWithin(PATIENCE.multipliedBy(2));
      return application.exitValue();
    } finally {
      application.destroyForcibly();
    }
  }

  @Test
  void anOutcomeThatWaitsBehindOtherCallbacksRestartsNothingAndOutlastsARestart() throws Exception {
    Lanes lanes = Lanes.connect(settings);
    Keeper keeper = Keeper.of(lanes);
    var heard = new CompletableFuture<Boolean>();
    var caller =
        new Operations.Outcome<Boolean>() {
          @Override
          public void succeeded(Boolean existed) {
            heard.complete(true);
          }

          @Override
          public void failed(Operations.Failure failure, String reason) {
            heard.complete(false);
          }
        };
    long now = System.nanoTime();
    OpenCall<Boolean> call = keeper.newCall(lanes, true, false, now, _ -> {}, caller);
    call.succeeded(false);
    call.submit(
        lanes.of(KEY).intake(),
        new Intake.Call(KEY, 0, 0, false, now, now + PATIENCE.toNanos(), call, () -> {}));
    try {
      Thread.sleep(2000);
      assertThat(lanes.fault()).isNull();
      lanes.abandon(new OutOfMemoryError("of a test"));

      assertThat(heard).succeedsWithin(PATIENCE).isEqualTo(true);
    } finally {
      keeper.close();
    }
  }

  @Test
  void aCallersStackOverflowFailsNobodyElse() throws InterruptedException {
    List<Lane> before = client.lanes();
    client.increment(KEY, 1);
    client.incrementAsync(KEY, 1).join();
    Runnable overflows =
        () -> {
          for (int round = 0; round < 5; round++) {
            callOnTheWayBack(() -> client.increment(KEY, 1), new int[] {20});
          }
        };
    Thread caller = Thread.ofPlatform().daemon().stackSize(256 << 10).start(overflows);

    assertThat(caller.join(PATIENCE)).isTrue();
    assertThat(client.increment(KEY, 1)).isGreaterThan(100);
    assertThat(client.lanes()).isSameAs(before);
  }

  /** Overflows the stack, and then calls with ever more room, until enough calls have returned. */
  @SuppressWarnings("InfiniteRecursion")
  private static void callOnTheWayBack(Runnable call, int[] wanted) {
    try {
      callOnTheWayBack(call, wanted);
    } catch (StackOverflowError expected) {
      // This frame has a little more room than the last.
    }
    if (wanted[0] > 0) {
      LockSupport.parkNanos(100_000); // Lets the loop fall asleep, so that it can be borrowed.
      call.run();
      wanted[0]--;
    }
  }

  @Test
  void anErrorOfACallbackFailsNobodyElse() {
    List<Lane> before = client.lanes();
    var told = new AtomicInteger();
    var throwing =
        new Operations.Outcome<Boolean>() {
          @Override
          public void succeeded(Boolean existed) {
            told.incrementAndGet();
            throw new AssertionError("of a test");
          }

          @Override
          public void failed(Operations.Failure failure, String reason) {
            told.addAndGet(100);
          }
        };
    client.operations().delete(KEY, System.nanoTime() + PATIENCE.toNanos(), throwing);
    while (told.get() == 0) {
      assertThat(client.getAsync(KEY).join()).isNull();
    }

    assertThat(client.getAsync(KEY).join()).isNull();
    assertThat(told).hasValue(1);
    assertThat(client.lanes()).isSameAs(before);
  }

  @Test
  void connectingToNothingNamesTheSeeds() {
    listeners.forEach(Listener::close);
    assertThatThrownBy(
            () -> SteadytailClient.connect(settings.withConnectTimeout(Duration.ofMillis(200))))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("no cluster answered at 127.0.0.1:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"host", "host:0", "host:70000", "host:port", ":7000", "", "a b:1"})
  void aMalformedSeedIsNamed(String seed) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ClientSettings.of(seed))
        .withMessageContaining("HOST:PORT");
  }

  private void decline(Function<Request, Reason> declines) {
    onLoop(() -> replicas.forEach(replica -> replica.declines = declines));
  }

  private void onLoop(Runnable task) {
    CompletableFuture.runAsync(task, loop::execute).join();
  }
}
