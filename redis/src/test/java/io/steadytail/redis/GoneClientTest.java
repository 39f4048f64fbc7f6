package io.steadytail.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.steadytail.client.Operations.Failure;
import io.steadytail.testkit.KnownBug;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write whose client has closed its connection must not start later, over newer writes. */
class GoneClientTest {
  /** A loop that stands still for this long may miss its pulse by enough to count as stalled. */
  private static final long STALL_NANOS = 50_000_000;

  private final TestServer server;
  private final TestServer.Client client;

  GoneClientTest() throws IOException {
    server = new TestServer(Authenticator.OPEN);
    server.store.asksForCallers = true;
    client = server.connect();
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
  }

  /** The second client closes at once, and it is the pause that outlasts the trust in it. */
  @ParameterizedTest
  @ValueSource(ints = {50, 0})
  void aWriteThatWasAbandonedDuringAPauseIsNotApplied(int patienceMillis) throws Exception {
    client.call("PING");
    var pause = pause();
    client.send("SET k abandoned\r\n");
    Thread.sleep(patienceMillis);
    client.socket.close();
    Thread.sleep(patienceMillis == 0 ? 300 : 0);
    pause.complete(null);

    assertNotApplied();
  }

  /** Its last bytes are new, as those of a TLS close are, and the write before them is old. */
  @Test
  void norIsOneWhoseClientSaysGoodbyeJustBeforeThePauseEnds() throws Exception {
    client.call("PING");
    var pause = pause();
    client.send("SET k abandoned\r\n");
    Thread.sleep(200);
    client.send("QUIT\r\n");
    client.socket.close();
    pause.complete(null);

    assertNotApplied();
  }

  /** It stands for a proxy that takes the replies of a client that has left. */
  @Test
  void oneThatWasJudgedGoneIsNotBroughtBackByTakingTheRefusal() throws Exception {
    client.call("PING");
    server.onLoop(() -> server.store.hold(true));
    var pause = pause();
    client.send("SET {slow}first v\r\nSET slow v\r\n");
    Thread.sleep(100);
    client.socket.shutdownOutput();
    pause.complete(null);
    assertThat(client.reply()).startsWith("-REFUSED");
    Thread.sleep(100);
    server.onLoop(() -> server.store.hold(false));

    assertThat(client.reply()).startsWith("-REFUSED");
  }

  @Test
  void norIsOneThatClosedLateByTakingTheReplyToARead() throws Exception {
    client.call("PING");
    server.onLoop(() -> server.store.hold(true));
    var pause = pause();
    client.send("GET k\r\nSET slow abandoned\r\n");
    Thread.sleep(300);
    client.socket.shutdownOutput();
    pause.complete(null);
    assertThat(client.reply()).isEqualTo("$-1");
    Thread.sleep(100);
    server.onLoop(() -> server.store.hold(false));

    assertThat(client.reply()).startsWith("-REFUSED");
  }

  /** With no route to the client, too, the kernel has a reply and yet no packet in flight. */
  @Test
  void aReplyThatHasNotLeftDoesNotPassForTaken() throws Exception {
    for (int i = 0; i < 3; i++) {
      var gone = server.connect();
      gone.call("PING");
      server.delayReplies();
      Thread.sleep(300);
      var pause = pause();
      gone.send("GET k\r\nSET k abandoned\r\n");
      gone.socket.close();
      pause.complete(null);
      awaitIdle();
    }
    assertThat(server.store.values).isEmpty();
  }

  @Test
  void aClientThatHasOnlyEndedItsOutputIsServedForAsLongAsItTakesReplies() throws Exception {
    server.onLoop(() -> server.store.hold(true));
    var pause = pause();
    long sentNanos = System.nanoTime();
    client.send("PING\r\nGET slow1\r\nSET slow1 v\r\n");
    client.socket.shutdownOutput();
    boolean atOnce = System.nanoTime() - sentNanos < 15_000_000;
    pause.complete(null);
    assumeTrue(atOnce, "a busy machine made this a client that timed out");
    assertThat(client.reply()).isEqualTo("+PONG");
    Thread.sleep(300);
    server.onLoop(() -> server.store.hold(false));

    assertThat(client.replies(2)).containsExactly("$-1", "+OK");
  }

  /** On a busy machine the server is sometimes late, and then rightly refuses for a while. */
  @Test
  void aClientThatEndsItsOutputAtOnceIsServed() throws IOException {
    for (int i = 0, inARow = 0; inARow < 20; i++) {
      assertThat(i).isLessThan(5000);
      var brief = server.connect();
      brief.send("SET k v\r\n");
      brief.socket.shutdownOutput();
      inARow = brief.rest().equals("+OK\r\n") ? inARow + 1 : 0;
      brief.socket.close();
    }
  }

  /** A busy machine may make the server late, so it has several tries. */
  @Test
  void soIsOneWhoseOnlyCommandTakesLong() throws Exception {
    String pairs =
        IntStream.range(0, 2000).mapToObj(i -> " slowSync" + i + " v").collect(joining());
    for (int tries = 0; server.store.values.size() < 2000; tries++) {
      assertThat(tries).isLessThan(10);
      server.store.values.clear();
      server.onLoop(() -> server.store.hold(true));
      var brief = server.connect();
      brief.send("MSET" + pairs + "\r\n");
      brief.socket.shutdownOutput();
      Thread.sleep(300);
      server.onLoop(() -> server.store.hold(false));
      brief.rest();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"MSET", "DEL", "FLUSHDB"})
  void aLongCommandGoesNoFurtherOnceItsClientHasClosed(String name) throws Exception {
    server.withMap();
    List<String> keys = IntStream.range(0, 5000).mapToObj(i -> "slowSync" + i).toList();
    keys.forEach(key -> server.store.values.put(key, new byte[0]));
    String words =
        switch (name) {
          case "MSET" -> String.join(" v ", keys) + " v";
          case "DEL" -> String.join(" ", keys);
          default -> "SYNC";
        };
    server.onLoop(() -> server.store.hold(true));
    client.call("PING");
    client.send(TestServer.Client.framed((name + " " + words).split(" ")));
    client.socket.close();
    Thread.sleep(400);
    int begun = server.onLoop(() -> server.store.hold(false));

    awaitIdle();
    assertThat(server.store.values.values().stream().filter(old -> old.length == 0).count())
        .isGreaterThanOrEqualTo(keys.size() - begun);
  }

  @Test
  void norDoesAWriteThatWaitedBehindAnotherCommand() throws Exception {
    server.onLoop(() -> server.store.hold(true));
    client.call("PING");
    // No reply can leave before the first has.
    client.send("GET slow\r\nGET slowSync\r\nSET slowSync abandoned\r\n");
    client.socket.close();
    Thread.sleep(400);
    server.onLoop(() -> server.store.hold(false));

    awaitIdle();
    assertThat(server.store.values).isEmpty();
  }

  /** So a command looks that was lost in a cut, and is sent again along with the close. */
  @ParameterizedTest
  @ValueSource(
      strings = {"SET slowSync v", "SET slowSync v NX", "INCR slowSync", "PING\r\nINCR slowSync"})
  void aWriteThatArrivesWithItsCloseAfterASilenceIsNotApplied(String command) throws Exception {
    for (int i = 0; i < 3; i++) {
      var silent = server.connect();
      silent.call("PING");
      Thread.sleep(300);
      var pause = pause();
      silent.send(command + "\r\n");
      silent.socket.close();
      pause.complete(null);
      awaitIdle();
    }
    assertThat(server.store.values).isEmpty();
  }

  /** After a cut, the client's kernel sends its close only once the command is acknowledged. */
  @ParameterizedTest
  @CsvSource({"SET k# v,1", "SET k# v NX,1", "MSET k# v l# v,1", "SET k# v,300"})
  void norIsOneWhoseCloseWaitsForThat(String command, int count) throws Exception {
    List<TestServer.Client> clients = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      clients.add(server.connect());
      // Quick turns make the server's kernel delay its acknowledgements.
      for (int turn = 0; turn < 5; turn++) {
        clients.getLast().call("DEL", "k");
      }
    }
    server.cut(true);
    for (var gone : clients) {
      for (int i = 0; i < count; i++) {
        gone.send(command.replace("#", i + "x".repeat(500)) + "\r\n");
      }
    }
    Thread.sleep(600); // Past a retransmission, after which the close is not even sent.
    for (var gone : clients) {
      gone.socket.close();
    }
    Thread.sleep(100);
    server.cut(false);
    awaitIdle();

    assertThat(server.store.values).isEmpty();
  }

  /** Its close waits in its own kernel, behind commands that the server has no room for. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsOneWhoseCloseIsQueuedBehindItsPipeline(boolean begunBeforeThePause) throws Exception {
    int begun = closeBehindAPipelineDuringAPause(begunBeforeThePause);

    assertThat(server.store.values.keySet()).hasSize(begun);
  }

  /** They ask for their client before the server has read up to its close. */
  @Test
  void norAreItsWritesThatHadBegun() throws Exception {
    assertThat(closeBehindAPipelineDuringAPause(true)).isPositive();

    KnownBug.expectFailure(
        "keys written", () -> assertThat(server.store.values.size()).as("keys written").isZero());
  }

  /** Returns how many writes had begun, and had yet to ask whether they are awaited. */
  private int closeBehindAPipelineDuringAPause(boolean begunBeforeThePause) throws Exception {
    var gone = SocketChannel.open(client.socket.getRemoteSocketAddress());
    new TestServer.Client(gone.socket()).call("PING");
    gone.configureBlocking(false);
    ByteBuffer batch = US_ASCII.encode(setsOfAKilobyte(4000));
    server.onLoop(() -> server.store.hold(true));
    while (begunBeforeThePause && (server.onLoop(server.store::running) == 0 || server.reads())) {
      gone.write(batch);
      Thread.sleep(1);
    }
    var begun = new AtomicInteger();
    var pause = pause(() -> begun.set(server.store.hold(false)));
    gone.write(batch);
    Thread.sleep(300);
    gone.close();
    server.delayReplies(); // On a real link, the reset that they draw takes time.
    pause.complete(null);

    awaitIdle();
    return begun.get();
  }

  /** The loop has no room to read up to all their closes. */
  @Test
  void norAreThoseOfACrowdWithSuchPipelines() throws Exception {
    ByteBuffer batch = US_ASCII.encode(setsOfAKilobyte(4000));
    List<SocketChannel> crowd = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      crowd.add(SocketChannel.open(client.socket.getRemoteSocketAddress()));
      new TestServer.Client(crowd.getLast().socket()).call("PING");
    }
    var pause = pause();
    long sentBytes = 0;
    for (var gone : crowd) {
      gone.configureBlocking(false);
      sentBytes += gone.write(batch.duplicate());
      gone.close();
    }
    Thread.sleep(300);
    pause.complete(null);
    assumeTrue(sentBytes > 80 << 20, "this host's sockets hold too little");
    awaitIdle();

    KnownBug.expectFailure(
        "keys written", () -> assertThat(server.store.values.size()).as("keys written").isZero());
  }

  /** Together they send more than a loop may hold. */
  @Test
  void clientsThatWaitOutAPauseWithLongPipelinesAreServed() throws Exception {
    // A starved machine is slow enough for a refusal.
    server.loop.execute(() -> server.front.setPatience(Duration.ofHours(1)));
    String batch = setsOfAKilobyte(18_000);
    List<TestServer.Client> clients = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      clients.add(server.connect());
      clients.getLast().call("PING");
    }
    var pause = pause();
    try (var threads = Executors.newCachedThreadPool()) {
      List<Future<List<String>>> replies = new ArrayList<>();
      for (var each : clients) {
        replies.add(
            threads.submit(
                () -> {
                  each.send(batch);
                  return each.replies(18_000);
                }));
      }
      Thread.sleep(300);
      pause.complete(null);

      for (var each : replies) {
        assertThat(Set.copyOf(each.get())).containsOnly("+OK");
      }
    }
  }

  private static String setsOfAKilobyte(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> TestServer.Client.framed("SET", "slowSync" + i, "v".repeat(1000)))
        .collect(joining());
  }

  /** The server then sees just what it sees of a client that waits. */
  @Test
  void norIsOneWhoseCloseIsStillLost() throws Exception {
    client.call("PING");
    var pause = pause();
    client.send("SET k abandoned\r\n");
    Thread.sleep(50);
    server.cut(true);
    client.socket.close();
    pause.complete(null);
    while (server.store.callersAskedFor.get() == 0) {
      Thread.sleep(1);
    }

    KnownBug.expectFailure(
        "what was written", () -> assertThat(server.store.values).as("what was written").isEmpty());
  }

  /** As ioredis's {@code disconnect()} does. The same packets come from a client that waits. */
  @Test
  void norIsOneWhoseClientEndedItsOutputWhenItGaveUp() throws Exception {
    for (int tries = 0; tries < 30 && server.store.values.isEmpty(); tries++) {
      var gone = server.connect();
      gone.call("PING");
      server.cut(true);
      gone.send("SET k abandoned\r\n");
      Thread.sleep(500);
      gone.socket.shutdownOutput();
      server.cut(false);
      gone.rest();
    }

    KnownBug.expectFailure(
        "what was written", () -> assertThat(server.store.values).as("what was written").isEmpty());
  }

  /** A proxy passes a close on as a half-close, and acknowledges replies that nobody will read. */
  @Test
  void norIsOneWhoseClientHasClosedBehindAProxy() throws Exception {
    for (int tries = 0; tries < 30 && server.store.values.isEmpty(); tries++) {
      server.onLoop(() -> server.store.hold(true));
      try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        try (var behind = new Socket(proxy.getInetAddress(), proxy.getLocalPort())) {
          behind.getOutputStream().write("PING\r\nSET slow abandoned\r\n".getBytes(US_ASCII));
        }
        try (Socket near = proxy.accept()) {
          Socket far = server.connect().socket;
          near.getInputStream().transferTo(far.getOutputStream());
          far.shutdownOutput();
          near.getOutputStream().write(far.getInputStream().read());
          Thread.sleep(400);
          server.onLoop(() -> server.store.hold(false));
          far.getInputStream().readAllBytes();
        }
      }
    }

    KnownBug.expectFailure(
        "what was written", () -> assertThat(server.store.values).as("what was written").isEmpty());
  }

  @Test
  void aClientThatWaitsOutACutIsServed() throws Exception {
    client.call("PING");
    server.cut(true);
    client.send("SET k v\r\nINCR n\r\n");
    Thread.sleep(300);
    server.cut(false);

    assertThat(client.replies(2)).containsExactly("+OK", ":1");
  }

  /** Its input never pauses, and its writes must not wait for that. */
  @Test
  void soIsOneThatGoesOnSendingAfterASilence() throws Exception {
    client.send("SET k v\r\n");
    while (server.store.values.isEmpty()) {
      client.send("\r\n");
    }
    assertThat(client.reply()).isEqualTo("+OK");
  }

  /** The first asks for its caller at once, and the others long after the close. */
  @Test
  void aBatchOfConditionalWritesIsServedThoughItsFirstReplyIsSlow() throws Exception {
    String batch =
        IntStream.range(0, 50).mapToObj(i -> "SETNX slow" + i + " v\r\n").collect(joining());
    String replies = "";
    for (int tries = 0; tries < 10 && !replies.equals(":1\r\n".repeat(51)); tries++) {
      server.store.values.clear();
      server.onLoop(() -> server.store.hold(true));
      var brief = server.connect();
      brief.send("SETNX slowSync v\r\n" + batch);
      brief.socket.shutdownOutput();
      Thread.sleep(300);
      server.onLoop(() -> server.store.hold(false));
      replies = brief.rest();
    }
    assertThat(replies).isEqualTo(":1\r\n".repeat(51));
  }

  @ParameterizedTest
  @CsvSource({
    "SET k v,+OK",
    "MSET a 1 b 2,+OK",
    "DEL k,:0",
    "INCR n;SETNX k v,:1;:1",
    "PING;SET k v NX,+PONG;+OK"
  })
  void butOneWhoseClientHasOnlyEndedItsOutputIs(String commands, String replies) throws Exception {
    awaitRepliesAfterASilence(commands, replies.replace(";", "\r\n") + "\r\n");
  }

  @Test
  void aReplyThatBeganAsASuccessIsLeftUnfinishedIfTheWriteFails() throws Exception {
    server.store.writeFailures.put("k", Failure.REFUSED);
    awaitRepliesAfterASilence("SET k v;PING", "+-REFUSED not applied: injected");
  }

  /** A busy machine may make the server late, so it has several tries. */
  private void awaitRepliesAfterASilence(String commands, String expected) throws Exception {
    String replies = "";
    for (int tries = 0; tries < 30 && !replies.equals(expected); tries++) {
      server.store.values.clear();
      var silent = server.connect();
      silent.call("PING");
      Thread.sleep(300);
      var pause = pause();
      silent.send(commands.replace(";", "\r\n") + "\r\n");
      silent.socket.shutdownOutput();
      pause.complete(null);
      replies = silent.rest();
    }
    assertThat(replies).isEqualTo(expected);
  }

  /** Every connection that its client has closed is gone, and has given back what it held. */
  private void awaitIdle() throws Exception {
    while (server.onLoop(
            () -> server.front.connections() + server.store.running() + server.front.workBytes())
        > 0) {
      Thread.sleep(5);
    }
    assertThat(server.onLoop(server.front::heldBytes)).isZero();
  }

  /** The FIN goes unacknowledged and is sent again, and so looks like one that came late. */
  @Test
  void soIsOneWhoseServerIsOnlyALittleLate() throws Exception {
    var stalledNanos = new AtomicLong(System.nanoTime());
    server.loop.execute(() -> noteStalls(stalledNanos, System.nanoTime()));
    for (int round = 0, served = 0; served < 100; round++) {
      assertThat(round).as("rounds, on a machine too busy to judge them").isLessThan(500);
      long before = stalledNanos.get();
      long calmNanos = System.nanoTime() - before;
      List<String> replies = repliesOfALateServer(20, "SET k v");
      // A busy machine may make the server later still. It then rightly refuses for a while.
      if (calmNanos > 2 * STALL_NANOS && server.onLoop(stalledNanos::get) == before) {
        assertThat(replies).containsOnly("+OK");
        served += replies.size();
      }
    }
  }

  private void noteStalls(AtomicLong stalledNanos, long lastNanos) {
    long now = System.nanoTime();
    if (now - lastNanos > STALL_NANOS) {
      stalledNanos.set(now);
    }
    server.loop.schedule(1_000_000, () -> noteStalls(stalledNanos, now));
  }

  /** Its reply may begin in two ways, so its client can't be tested. */
  @Test
  void evenIfItBeginsWithSetNx() throws Exception {
    KnownBug.expectFailure(
        "REFUSED",
        () -> {
          for (int i = 0; i < 100; i++) {
            assertThat(repliesOfALateServer(1, "SET k" + i + " v NX")).containsOnly("+OK");
          }
        });
  }

  private List<String> repliesOfALateServer(int clients, String command) throws Exception {
    List<TestServer.Client> briefs = new ArrayList<>();
    for (int i = 0; i < clients; i++) {
      briefs.add(server.connect());
      briefs.getLast().call("PING");
      briefs.getLast().call("PING");
    }
    var pause = pause();
    for (var brief : briefs) {
      brief.send(command + "\r\n");
      brief.socket.shutdownOutput();
    }
    Thread.sleep(35);
    pause.complete(null);
    List<String> replies = new ArrayList<>();
    for (var brief : briefs) {
      replies.add(brief.reply());
      brief.socket.close();
    }
    return replies;
  }

  private void assertNotApplied() throws Exception {
    while (server.store.callersAskedFor.get() == 0) {
      Thread.sleep(1);
    }
    assertThat(server.connect().call("GET", "k")).isEqualTo("$-1");
  }

  /** The server's loop stands still until the future is completed. */
  private CompletableFuture<Void> pause() {
    return pause(() -> {});
  }

  private CompletableFuture<Void> pause(Runnable onResume) {
    var resumed = new CompletableFuture<Void>();
    var paused = new CompletableFuture<Void>();
    server.loop.execute(
        () -> {
          paused.complete(null);
          resumed.join();
          onResume.run();
        });
    paused.join();
    return resumed;
  }
}
