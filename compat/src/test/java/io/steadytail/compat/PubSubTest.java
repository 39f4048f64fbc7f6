package io.steadytail.compat;

import static io.steadytail.testkit.process.Shell.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.PubSubClient;
import io.steadytail.client.RefusedException;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.proto.PubSubProto.Body;
import io.steadytail.protocol.proto.PubSubProto.Interest;
import io.steadytail.protocol.proto.PubSubProto.Interests;
import io.steadytail.protocol.pubsub.Envelope;
import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import io.steadytail.transport.Access;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.redisson.Redisson;
import org.redisson.api.RTopic;
import org.redisson.api.RedissonClient;
import org.redisson.config.Config;

/** Publish and subscribe through the nodes, a gateway and the Java client. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(120)
class PubSubTest {
  private static final Duration LONG = Duration.ofSeconds(30);

  private TestCluster cluster;
  private Process gateway;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.started(dir, 3);
    gateway = cluster.spawn("gateway", "--port", cluster.sparePort, "--threads", 2);
    for (int node : List.of(0, 1, 2, cluster.sparePort - cluster.port)) {
      eventually(() -> assertThat(cluster.redis(node, "publish", "a", "b")).isEqualTo("0"));
    }
  }

  @AfterAll
  void stop() {
    cluster.close();
    gateway.destroyForcibly();
  }

  /** It goes first, since it lists the whole cluster's channels. */
  @Order(1)
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void repliesAreValkeys(int protocol, @TempDir Path dir) throws Exception {
    try (var valkey = RealServer.start("valkey-server", cluster.port + 8, dir)) {
      assertThat(play(cluster.port, cluster.sparePort, protocol))
          .containsExactlyElementsOf(play(valkey.port(), valkey.port(), protocol));
    }
  }

  /**
   * A line with ">" is for a second connection. An unknown command ends the subscriber's replies.
   */
  private static List<String> play(int port, int otherPort, int protocol) throws Exception {
    List<String> replies = new ArrayList<>();
    try (var subscriber = new RawConnection(port);
        var other = new RawConnection(otherPort)) {
      subscriber.call("HELLO " + protocol);
      for (String line : RealServer.script("pubsub-as-valkey.txt")) {
        if (line.startsWith(">")) {
          String reply = other.call(line.substring(2));
          replies.add(line + reply);
          for (int i = line.contains("PUBLISH") ? count(reply) : 0; i > 0; i--) {
            replies.add(subscriber.reply());
          }
        } else {
          subscriber.send(line.replace(" ; ", "\r\n") + "\r\nTHE-END\r\n");
          for (String it = subscriber.reply(); !it.contains("THE-END"); it = subscriber.reply()) {
            replies.add(line + it);
          }
        }
      }
    }
    return replies;
  }

  private static int count(String reply) {
    return Integer.parseInt(reply.substring(1).strip());
  }

  @Test
  void bothSocketIoAdaptersWork() {
    Shell node =
        Shell.run("node", "clients/sockets.js", cluster.port, cluster.port + 1, cluster.sparePort);
    assertThat(node.succeeded()).endsWith("passed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redissonsTopicsWork(boolean clustered) throws Exception {
    RedissonClient first = redisson(clustered, cluster.port);
    RedissonClient second = redisson(clustered, cluster.port + 1);
    try {
      String name = "topic:" + clustered;
      BlockingQueue<String> heard = new LinkedBlockingQueue<>();
      first.getTopic(name).addListener(String.class, (_, text) -> heard.add(text));
      first.getPatternTopic(name + "*").addListener(String.class, (_, _, text) -> heard.add(text));
      first.getShardedTopic("s" + name).addListener(String.class, (_, text) -> heard.add(text));
      RTopic topic = second.getTopic(name);
      assertThat(topic.countSubscribers()).isEqualTo(1);
      assertThat(topic.publish("arrived")).isEqualTo(2);
      for (int i = 0; i < 2; i++) {
        assertThat(heard.poll(30, TimeUnit.SECONDS)).isEqualTo("arrived");
      }
      assertThat(second.getShardedTopic("s" + name).publish("started")).isEqualTo(1);
      assertThat(heard.poll(30, TimeUnit.SECONDS)).isEqualTo("started");
    } finally {
      first.shutdown();
      second.shutdown();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaitingRedissonLockIsWokenByItsRelease(boolean clustered) throws Exception {
    RedissonClient first = redisson(clustered, cluster.port);
    RedissonClient second = redisson(clustered, cluster.port + 1);
    try {
      String name = "lock:" + clustered;
      // Its lease is so long that only a message can end the wait.
      assertThat(first.getLock(name).tryLock(0, 1, TimeUnit.HOURS)).isTrue();
      var waiting = second.getLock(name).lockAsync(7L).toCompletableFuture();
      String channel = "redisson_lock__channel:{" + name + "}";
      eventually(
          () ->
              assertThat(
                      cluster.redis(2, "pubsub", "numsub", channel)
                          + cluster.redis(2, "pubsub", "shardnumsub", channel))
                  .contains("\n1"));
      assertThat(waiting).isNotDone();
      first.getLock(name).unlock();
      waiting.get(30, TimeUnit.SECONDS);
      assertThat(first.getLock(name).tryLock()).isFalse();
    } finally {
      first.shutdown();
      second.shutdown();
    }
  }

  @Test
  void scriptsAndTransactionsPublishOnceInOrderAndOnlyIfSaved() throws IOException {
    try (var writer = new RawConnection(cluster.sparePort);
        var other = new RawConnection(cluster.port);
        var reader = new RawConnection(cluster.port + 1)) {
      reader.call("SUBSCRIBE saved");
      String publish = "redis.call('publish', 'saved', ARGV[1]) ";
      // The key that it does not name, and its long reply, each make it run again.
      String rerun = publish + "redis.call('incr', KEYS[1] .. 'x') return string.rep('r', 100000)";
      writer.call("WATCH {s}watched");
      cluster.redis(0, "set", "{s}watched", "changed");
      List<String> commands =
          List.of(
              "MULTI",
              "PUBLISH saved aborted",
              "EXEC",
              "EVAL \"" + rerun + "\" 1 {s} 1",
              "EVAL \"" + publish + "redis.call('lpush', KEYS[1], 1)\" 1 {t} undone",
              "EVAL \"" + publish + "\" 0 2",
              "PUBLISH saved 3",
              "MULTI",
              "INCR {u}",
              "PUBLISH saved 4",
              "EXEC",
              "MULTI",
              "PUBLISH saved discarded",
              "NOSUCH",
              "EXEC",
              "EVAL \"" + publish + "\" 1 {v} 5",
              "PUBLISH saved 6");
      writer.send(String.join("\r\n", commands) + "\r\n");
      for (int i = 1; i <= 6; i++) {
        assertThat(reader.reply()).endsWith("saved\r\n$1\r\n" + i + "\r\n");
        if (i == 1 || i == 4) {
          assertThat(other.call(i == 1 ? "GET {s}x" : "GET {u}")).isEqualTo("$1\r\n1\r\n");
        }
      }
    }
  }

  private static RedissonClient redisson(boolean clustered, int port) {
    var config = new Config();
    String address = "redis://" + TestCluster.HOST + ":" + port;
    if (clustered) {
      config.useClusterServers().addNodeAddress(address);
    } else {
      config.useSingleServer().setAddress(address);
    }
    return Redisson.create(config);
  }

  @Test
  void theJavaClientSharesChannelsWithRedisClients() throws Exception {
    try (var java = PubSubClient.connect(ClientSettings.of(cluster.seed()).withTimeout(LONG));
        var redis = new RawConnection(cluster.sparePort)) {
      var subscription = java.subscribeToPatterns(bytes("java:*"));
      redis.call("SUBSCRIBE java:1");
      assertThat(java.subscribers(bytes("java:1"))).isEqualTo(1);
      String largest = "0123456789abcdef".repeat(1 << 18);
      var counts =
          List.of(largest, "small").stream()
              .map(it -> java.publishAsync(bytes("java:1"), bytes(it)))
              .toList();
      for (String text : List.of(largest, "small")) {
        assertThat(redis.reply().endsWith("\n" + text + "\r\n")).isTrue();
        assertThat(subscription.poll(LONG).payload()).isEqualTo(bytes(text));
      }
      assertThat(counts).allMatch(count -> count.join() == 2);

      cluster.redis(2, "publish", "java:2", "from Redis");
      assertThat(subscription.poll(LONG).channel()).isEqualTo(bytes("java:2"));
      assertThat(subscription.poll(Duration.ZERO)).isNull();
      assertThatThrownBy(() -> java.publish(new byte[1025], new byte[0]))
          .hasMessageContaining("1 KiB");
      subscription.close();
      assertThatThrownBy(() -> subscription.poll(LONG)).isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void aMessageFollowsTheWritesBeforeIt() throws IOException {
    try (var writer = new RawConnection(cluster.port);
        var reader = new RawConnection(cluster.port + 1)) {
      reader.call("HELLO 3");
      reader.call("SUBSCRIBE changed");
      for (int i = 0; i < 20; i++) {
        writer.send("INCRBY order:%d 1\r\nPUBLISH changed order:%d\r\n".formatted(i, i));
        assertThat(reader.reply()).endsWith("order:" + i + "\r\n");
        assertThat(reader.call("GET order:" + i)).isEqualTo("$1\r\n1\r\n");
      }
    }
  }

  @Test
  void repliesAndLongMessagesNeverMix() throws IOException {
    try (var writer = new RawConnection(cluster.port);
        var reader = new RawConnection(cluster.port + 1)) {
      String value = "v".repeat(600_000);
      String message = "m".repeat(200_000);
      assertThat(writer.call(framed("SET", "long", value))).isEqualTo("+OK\r\n");
      reader.call("HELLO 3");
      reader.call("SUBSCRIBE long");
      reader.send("GET long\r\nPING\r\n".repeat(20));
      writer.send((framed("PUBLISH", "long", message) + "\r\n").repeat(40));
      List<Integer> lengths = new ArrayList<>();
      while (lengths.size() < 80) {
        lengths.add(reader.reply().length());
      }
      assertThat(lengths)
          .containsOnly(7, 600_011, 200_038)
          .filteredOn(n -> n == 200_038)
          .hasSize(40);
    }
  }

  @Test
  void aSubscriberThatNeverReadsIsClosed() throws IOException {
    try (var writer = new RawConnection(cluster.port);
        var deaf = new RawConnection(cluster.sparePort)) {
      deaf.call("SUBSCRIBE deaf");
      String publish = framed("PUBLISH", "deaf", "x".repeat(1 << 20));
      int sent = 0;
      while (sent < 100 && writer.call(publish).equals(":1\r\n")) {
        sent++;
      }
      assertThat(sent).isBetween(32, 99);
      assertThatThrownBy(
              () -> {
                while (true) {
                  deaf.reply();
                }
              })
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void processesThatNeverReadGetNobodysMessageRefused() throws Exception {
    var confirmed = new CountDownLatch(9);
    var thaw = new Semaphore(0);
    try (var loop = new NettyLoop("frozen", Throwable::printStackTrace);
        var writer = new RawConnection(cluster.port)) {
      var network =
          new NettyNetwork(loop, List.of(Envelope.CODEC), ClusterId.unknown(), Access.PLAIN);
      var topic = new Topic(Topic.Kind.CHANNEL, bytes("frozen"));
      var interest = Interest.newBuilder().setTopic(topic.toWire()).setSubscribers(1);
      Body subscribe =
          Body.newBuilder().setInterests(Interests.newBuilder().addEntries(interest)).build();
      Receiver receiver =
          (link, message) -> {
            if (((Envelope) message).body().hasGreeting()) {
              link.send(new Envelope(subscribe));
            } else {
              confirmed.countDown();
            }
          };
      for (int i = 0; i < 9; i++) {
        var broker = new Endpoint("127.0.0.1", cluster.port + i % 3, Endpoint.BROKER);
        loop.execute(() -> network.connect(broker, receiver));
      }
      assertThat(confirmed.await(30, TimeUnit.SECONDS)).isTrue();
      loop.execute(thaw::acquireUninterruptibly);
      try {
        String publish = framed("PUBLISH", "frozen", "x".repeat(100_000));
        for (int sent = 0; sent < 250; sent++) {
          assertThat(writer.call(publish)).startsWith(":");
        }
        for (int node = 0; node < 3; node++) {
          try (var other = new RawConnection(cluster.port + node)) {
            assertThat(other.call(framed("PUBLISH", "other", "x".repeat(600_000))))
                .isEqualTo(":0\r\n");
          }
        }
      } finally {
        thaw.release();
      }
    }
  }

  @Test
  void whatIsPastALimitGetsAnError() throws IOException {
    try (var client = new RawConnection(cluster.port)) {
      assertThat(client.call("SUBSCRIBE ok " + "c".repeat(1025))).contains("limit of 1 KiB");
      assertThat(client.call(framed("PUBLISH", "c", "x".repeat((4 << 20) + 1)))).contains("4 MiB");
      assertThat(client.call("PUBSUB NUMSUB" + " c".repeat(1001))).contains("at most 1,000");
      assertThat(client.call("PUBSUB NUMSUB ok")).endsWith(":0\r\n");
    }
  }

  @Order(Integer.MAX_VALUE)
  @Test
  void everyChannelIsServedAfterANodesDeath() throws Exception {
    try (var writer = new RawConnection(cluster.sparePort);
        var reader = new RawConnection(cluster.port)) {
      reader.call("PSUBSCRIBE death:*");
      for (int round = 0; round < 2; round++) {
        for (int i = 0; i < 30; i++) {
          String publish = "PUBLISH death:" + i + " " + round;
          eventually(() -> assertThat(writer.call(publish)).isEqualTo(":1\r\n"));
          assertThat(reader.reply()).endsWith("death:" + i + "\r\n$1\r\n" + round + "\r\n");
        }
        if (round == 0) {
          cluster.kill(1);
        }
      }
    }
  }

  /** Without its last line end. */
  private static String framed(String... words) {
    var request = new StringBuilder("*" + words.length);
    for (String word : words) {
      request.append("\r\n$").append(word.length()).append("\r\n").append(word);
    }
    return request.toString();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
