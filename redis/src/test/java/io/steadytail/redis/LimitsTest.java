package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.core.Limits;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LimitsTest {
  private static final String LARGEST = "v".repeat(Limits.MAX_VALUE_BYTES);

  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN);
  private final TestServer.Client client = server.connect();

  LimitsTest() throws IOException {}

  @Test
  void theLargestKeyAndValueFitAndOneMoreByteDoesNot() throws IOException {
    String key = "k".repeat(Limits.MAX_KEY_BYTES);
    assertThat(client.call("SET", key, LARGEST)).isEqualTo("+OK");
    assertThat(client.call("SET", key, LARGEST + "v")).contains("limit of 4 MiB");
    assertThat(client.call("MSET", "a", "v", key + "k", "v")).contains("limit of 1 KiB");
    assertThat(client.call("MGET", key, "a").equals("[" + LARGEST + ", $-1]")).isTrue();
  }

  @Test
  void anOversizeValueIsRefusedBeforeItIsSent() throws IOException {
    client.send("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$100000000\r\n");
    assertThat(client.reply()).contains("limit of 4 MiB");
  }

  @Test
  void anOversizeReplyIsAnError() throws IOException {
    client.call("SET", "k", LARGEST);
    assertThat(client.pipeline("MGET" + " k".repeat(1000), "PING"))
        .satisfiesExactly(
            mget -> assertThat(mget).contains("limit of 32 MiB"),
            ping -> assertThat(ping).isEqualTo("+PONG"));
  }

  @Test
  void aLongMgetRunsInWaves() throws IOException {
    String[] words =
        Stream.concat(Stream.of("MGET"), Collections.nCopies(20_000, "k").stream())
            .toArray(String[]::new);
    assertThat(client.call(words)).isEqualTo(Collections.nCopies(20_000, "$-1").toString());
    assertThat(server.store.mostAtOnce).hasValueLessThanOrEqualTo(512);
  }

  @Test
  void aClientThatDoesNotReadCostsLittleAndLosesNothing() throws IOException {
    var other = server.connect();
    other.call("SET", "k", LARGEST);
    client.send("GET k\r\n".repeat(100) + "SET k later\r\n");
    for (int i = 0; i < 500; i++) {
      assertThat(other.call("STRLEN", "k")).isEqualTo(":" + LARGEST.length());
      assertThat(server.onLoop(server.front::heldBytes)).isLessThan(24 << 20);
    }
    for (int i = 0; i < 100; i++) {
      assertThat(client.reply().length()).isEqualTo(LARGEST.length());
    }
    assertThat(client.reply()).isEqualTo("+OK");
  }

  @Test
  void aClientMaySendAWholeBatchBeforeItReads() throws IOException {
    String key = "k".repeat(200);
    client.call("SET", key, "v".repeat(1000));
    client.send(TestServer.Client.framed("GET", key).repeat(50_000));
    for (int i = 0; i < 50_000; i++) {
      assertThat(client.reply()).hasSize(1000);
    }
  }

  @Test
  void announcedLengthsCostNothing() throws IOException {
    for (int i = 0; i < 1000; i++) {
      var idle = server.connect();
      idle.send("PING\r\n*1000000000\r\n$4194304\r\nx");
      assertThat(idle.reply()).isEqualTo("+PONG");
    }
    assertThat(server.onLoop(server.front::connections)).isEqualTo(1000);
    assertThat(server.onLoop(server.front::heldBytes)).isLessThan(1 << 20);
  }

  @Test
  void manyUnfinishedCommandsShareOneBudget() throws IOException {
    for (int i = 0; i < 40; i++) {
      server.connect().send("*2\r\n$4\r\nECHO\r\n$4194304\r\n" + LARGEST);
    }
    assertThat(client.call("SET", "k", LARGEST)).isEqualTo("+OK");
    assertThat(server.onLoop(server.front::heldBytes)).isLessThanOrEqualTo(64 << 20);
  }

  @Test
  void manyClientsMoveTheLargestValuesAtOnceAndNoneIsClosed() throws Exception {
    atOnce(
        50,
        each -> {
          for (int round = 0; round < 2; round++) {
            assertThat(each.call("SET", "k", LARGEST)).isEqualTo("+OK");
            assertThat(each.call("GET", "k").length()).isEqualTo(LARGEST.length());
          }
        });
  }

  @Test
  void manyClientsAskForTheLargestValueBeforeAnyOfThemReads() throws Exception {
    client.call("SET", "k", LARGEST);
    atOnce(
        50,
        each -> {
          each.send("GET k\r\nPING\r\nGET k\r\n");
          Thread.sleep(200);
          assertThat(each.replies(3)).map(String::length).containsExactly(4 << 20, 5, 4 << 20);
        });
  }

  @Test
  void commandsOfManyValuesDoNotWaitForEachOther() throws Exception {
    atOnce(
        8,
        each -> {
          assertThat(each.call("MSET", "a", LARGEST, "b", LARGEST, "c", LARGEST)).isEqualTo("+OK");
          assertThat(each.call("MGET", "a", "b", "c").length()).isEqualTo(3 * LARGEST.length() + 6);
        });
  }

  @Test
  void clientsThatNeverReadAreClosedOnceOthersWait() throws IOException {
    client.call("SET", "k", LARGEST);
    for (int i = 0; i < 12; i++) {
      var deaf = server.connect();
      assertThat(deaf.call("PING")).isEqualTo("+PONG");
      deaf.send("GET k\r\n".repeat(20));
    }
    do {
      assertThat(client.call("GET", "k").length()).isEqualTo(LARGEST.length());
      assertThat(server.onLoop(server.front::heldBytes)).isLessThanOrEqualTo(64 << 20);
    } while (server.onLoop(server.front::connections) == 13);
  }

  @Test
  void theLineMovesWhateverIsSentAndWhoeverVanishes() throws Exception {
    // A refusal would also free a line that is stuck, and a starved machine is slow enough for one.
    server.onLoop(
        () -> {
          server.front.setPatience(Duration.ofHours(1));
          return true;
        });
    var seeds = new AtomicInteger();
    atOnce(
        40,
        each -> {
          int seed = seeds.incrementAndGet();
          var random = new Random(seed);
          String key = "k" + seed;
          for (int round = 0; round < 4; round++) {
            String value = LARGEST.substring(0, random.nextInt(1 << random.nextInt(14, 23)));
            int reads = random.nextInt(1, 5);
            String get = TestServer.Client.framed("GET", key);
            each.send(TestServer.Client.framed("SET", key, value) + get.repeat(reads));
            each.send(TestServer.Client.framed("MGET", key, key));
            if (random.nextInt(12) == 0) {
              each.socket.close();
              return;
            }
            assertThat(each.reply()).isEqualTo("+OK");
            assertThat(each.replies(reads).stream().allMatch(value::equals)).isTrue();
            assertThat(each.reply().length()).isEqualTo(2 * value.length() + 4);
          }
        });
    assertThat(client.call("SET", "k", LARGEST)).isEqualTo("+OK");
  }

  @Test
  void twoHundredUploadsWaitWithinTheLimit() throws Exception {
    String value = "v".repeat(1 << 20);
    atOnce(200, each -> assertThat(each.call("SET", "k", value)).isEqualTo("+OK"));
  }

  @Test
  void onlyTheLastOfAScansPatternsIsLookedAt() throws IOException {
    client.pipeline("SET a 1", "SET b 1");
    assertThat(client.call("SCAN", "0", "MATCH", "?".repeat(1025), "MATCH", "b"))
        .isEqualTo("[0, [b]]");
  }

  @Test
  void transactionsThatShowALargeValueOftenWaitForRoom() throws Exception {
    client.call("SET", "k", LARGEST);
    atOnce(
        12,
        each -> {
          each.send("MULTI\r\n" + "GET k\r\n".repeat(8) + "EXEC\r\n");
          String reply = each.replies(10).getLast();
          assertThat(reply.length() > 8 * LARGEST.length() || reply.contains("not applied"))
              .isTrue();
        });
  }

  @Test
  void transactionsThatWriteAndHaveLongRepliesWaitForRoom() throws Exception {
    server.loop.execute(() -> server.front.setPatience(Duration.ofHours(1)));
    var clients = new AtomicInteger();
    server.onLoop(() -> server.store.hold(true));
    server.loop.execute(() -> server.loop.schedule(500_000_000, () -> server.store.hold(false)));
    atOnce(
        4,
        each -> {
          String key = "slow" + clients.incrementAndGet();
          String write = "SADD " + key + " " + "m".repeat(4000) + "\r\n";
          String reads = ("SRANDMEMBER " + key + " -1000\r\n").repeat(8);
          each.send("MULTI\r\n" + write + reads + "EXEC\r\n");
          each.replies(10);
          eventually(() -> assertThat(each.socket.getInputStream().available()).isPositive());
          assertThat(server.onLoop(server.front::heldBytes)).isLessThan(64 << 20);
          String reply = each.reply();
          assertThat(reply.length()).isGreaterThan(32_000_000);
          assertThat(reply.substring(0, 4)).as("the write ran once").isEqualTo("[:1,");
        });
  }

  @Test
  void valuesThatAreTakenHaveRoomBeforeTheyAreDeleted() throws Exception {
    byte[] value = new byte[Limits.MAX_CHANGED_VALUE_BYTES];
    var clients = new AtomicInteger();
    server.onLoop(() -> server.store.hold(true));
    server.loop.execute(() -> server.loop.schedule(500_000_000, () -> server.store.hold(false)));
    atOnce(
        6,
        each -> {
          int number = clients.incrementAndGet();
          List<String> keys = IntStream.range(0, 32).mapToObj(i -> "slow" + number + i).toList();
          keys.forEach(key -> server.store.values.put(key, value));
          each.send(keys.stream().map(key -> "GETDEL " + key + "\r\n").collect(joining()));
          for (String key : keys) {
            boolean received = each.reply().length() == value.length;
            assertThat(server.store.values.containsKey(key)).isEqualTo(!received);
          }
        });
  }

  @Test
  void writesThatReturnValuesAndFindNoQuorumHoldUpNeitherReadsNorTheirOwnErrors() throws Exception {
    List<TestServer.Client> sessions = stalledWritesThatReturnValues();
    String keys = IntStream.range(0, 100).mapToObj(i -> " k" + i).collect(joining());
    assertThat(client.call(("MGET" + keys).split(" ")))
        .isEqualTo(Collections.nCopies(100, "$-1").toString());

    for (int i = 0; i < 60; i++) {
      server.store.failures.put("slow" + i, Failure.REFUSED);
    }
    // The loop runs its timers in order, so those in line have lost patience by then.
    server.loop.execute(() -> server.loop.schedule(500_000_000, () -> server.store.hold(false)));
    for (TestServer.Client session : sessions) {
      assertThat(session.reply()).startsWith("-REFUSED");
    }
    assertThat(server.store.started).as("none is tried after the first failure").hasValue(20 + 100);

    for (int i = 0; i < 60; i++) {
      assertThat(client.call("GETEX", "k", "EX", "100")).isEqualTo("$-1");
    }
  }

  @Test
  void writesThatReturnValuesOutlastAStall() throws Exception {
    List<TestServer.Client> sessions = stalledWritesThatReturnValues();
    Thread.sleep(900);
    server.onLoop(() -> server.store.hold(false));

    for (TestServer.Client session : sessions) {
      assertThat(session.reply()).isEqualTo("$-1");
    }
  }

  /** Twenty have room and are held up, and forty wait in line. */
  private List<TestServer.Client> stalledWritesThatReturnValues() throws Exception {
    server.onLoop(() -> server.store.hold(true));
    List<TestServer.Client> sessions = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      sessions.add(server.connect());
      sessions.getLast().send("PING\r\nGETEX slow" + i + " EX 100\r\n");
    }
    for (TestServer.Client session : sessions) {
      assertThat(session.reply()).as("the sign that its write has been read").isEqualTo("+PONG");
    }
    eventually(() -> assertThat(server.store.started).hasValueGreaterThanOrEqualTo(20));
    return sessions;
  }

  @Test
  void aConditionalWriteThatShowsAValueTooLargeToChangeWaitsForRoom() throws Exception {
    client.call("SET", "slow", LARGEST);
    server.onLoop(() -> server.store.hold(true));
    server.loop.execute(() -> server.loop.schedule(500_000_000, () -> server.store.hold(false)));
    atOnce(
        4,
        each -> {
          each.send("SET slow v NX GET\r\n".repeat(8));
          for (int i = 0; i < 8; i++) {
            String reply = each.reply();
            assertThat(reply.equals(LARGEST) || reply.contains("not applied")).isTrue();
            assertThat(server.onLoop(server.front::heldBytes)).isLessThan(64 << 20);
          }
        });
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aClientThatWaitsForReplicasIsNotClosedForThoseThatDoNotRead() throws Exception {
    // Nobody is closed unless others still wait for memory by then.
    server.loop.execute(() -> server.front.setPatience(Duration.ofHours(1)));
    client.call("SET", "k", "v");
    server.onLoop(() -> server.store.hold(true));
    client.send(TestServer.Client.framed("SET", "slow", "v".repeat(100_000)));
    eventually(() -> assertThat(server.store.started).hasValue(2));
    for (int i = 0; i < 100; i++) {
      server.connect().send("COMMAND\r\nPING\r\n".repeat(3000));
    }
    eventually(() -> assertThat(server.onLoop(server.front::heldBytes)).isGreaterThan(20 << 20));
    int most = 0;
    for (int open = 0; open >= most; open = server.onLoop(server.front::connections)) {
      most = open;
      Thread.sleep(5);
    }
    server.onLoop(() -> server.store.hold(false));
    assertThat(client.reply()).isEqualTo("+OK");
  }

  /** The replies ahead of the large command are more than the sockets hold, and less than 2 MiB. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aBatchIsReadOnBehindACommandThatOverdraws() throws IOException {
    client.call("SET", "k", "v".repeat(1000));
    var batch = server.connectWithSmallBuffers();
    String[] pairs =
        IntStream.range(0, 7)
            .boxed()
            .flatMap(i -> Stream.of("big" + i, LARGEST))
            .toArray(String[]::new);
    batch.send("GET k\r\n".repeat(500));
    batch.send(
        TestServer.Client.framed(
            Stream.concat(Stream.of("MSET"), Stream.of(pairs)).toArray(String[]::new)));
    batch.send(TestServer.Client.framed("SET", "later", LARGEST).repeat(4));
    assertThat(batch.replies(505).subList(500, 505)).containsOnly("+OK");
  }

  /** The first reply is more than the sockets hold, and the slow key keeps any more from coming. */
  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aBatchIsReadOnThoughItsRepliesComeSlowly() throws IOException {
    server.store.values.put("k", new byte[1 << 20]);
    server.onLoop(() -> server.store.hold(true));
    var batch = server.connectWithSmallBuffers();
    batch.socket.setSendBufferSize(64 << 10);

    batch.send("GET k\r\n" + ("GET slow" + "k".repeat(200) + "\r\n").repeat(10_000));

    server.onLoop(() -> server.store.hold(false));
    assertThat(batch.reply()).hasSize(1 << 20);
    assertThat(batch.replies(10_000)).containsOnly("$-1");
  }

  @Test
  void aClientIsNotClosedForRoomThatTheReplicasKeepInUse() throws Exception {
    server.store.values.put("k", new byte[1 << 20]);
    server.store.values.put("slow", new byte[1]);
    server.onLoop(() -> server.store.hold(true));
    var late = server.connectWithSmallBuffers();
    late.send("GET k\r\nGETDEL slow\r\n");
    eventually(() -> assertThat(server.store.started).hasValue(2));
    for (int i = 0; i < 30; i++) {
      server.connect().send(("GETDEL slow" + i + "\r\n").repeat(2));
      Thread.sleep(100);
    }
    server.onLoop(() -> server.store.hold(false));

    assertThat(late.replies(2)).map(String::length).containsExactly(1 << 20, 1);
  }

  private interface Script {
    void run(TestServer.Client client) throws Exception;
  }

  private void atOnce(int clients, Script script) throws Exception {
    List<Callable<Boolean>> runs = new ArrayList<>();
    for (int i = 0; i < clients; i++) {
      var each = server.connect();
      runs.add(
          () -> {
            script.run(each);
            return true;
          });
    }
    try (var threads = Executors.newCachedThreadPool()) {
      for (var run : threads.invokeAll(runs)) {
        assertThat(run.get()).isTrue();
      }
    }
  }
}
