package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.command.Instance;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.ClientSocket;
import io.steadytail.transport.Listener;
import io.steadytail.transport.NettyLoop;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A real port in front of {@link MemoryOperations}. It calls itself node 1. */
final class TestServer implements AutoCloseable {
  private static final int SMALL_BUFFER_BYTES = 64 << 10;
  private static final ChannelOption<Integer> IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", 0, 21);

  private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
  final NettyLoop loop = new NettyLoop("redis-test", fatal::add);
  final MemoryOperations store = new MemoryOperations(loop);
  final LocalMap maps = new LocalMap();

  /** Only {@link #standStill} and {@link #runFor} move it, so a busy machine is no standstill. */
  private final AtomicLong clockNanos = new AtomicLong();

  private final AtomicLong suspendedNanos = new AtomicLong();

  /** The other nodes that say that they have any client which is asked about. */
  final Set<Integer> nodesWithTheClient = ConcurrentHashMap.newKeySet();

  /** What runs the scripts that only read. */
  volatile Interpreter readingScripts = MemoryOperations.SCRIPTS;

  final Instance instance =
      new Instance(
          (job, on, then) -> readingScripts.run(job, on, then),
          (node, _) ->
              CompletableFuture.completedFuture(
                  nodesWithTheClient.contains(node.id()) ? List.of(node.id()) : List.of()));
  final Instance.Part part = instance.join(loop, () -> null);
  final AtomicLong fullReports = new AtomicLong();
  final RedisFront front;
  private final Listener listener;
  private final List<Channel> channels = new CopyOnWriteArrayList<>();
  private volatile int bufferBytes;
  private final List<Client> clients = new ArrayList<>();

  TestServer(Authenticator authenticator) throws IOException {
    front =
        new RedisFront(
            loop,
            store,
            maps,
            authenticator,
            () -> Rights.NODE,
            () -> 1,
            part,
            new Admission(loop, fullReports::incrementAndGet),
            new Clocks());
    listener =
        Listener.open(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            authenticator,
            Map.of(),
            List.of(new Listener.Front(loop, this::install)),
            fatal::add);
  }

  TestServer withMap() {
    return withNodes(0);
  }

  /** Its cluster has yet to finish the upgrade that brings transactions on several keys. */
  void stayAtTheLastRelease() {
    runAt(ClusterVersion.REVISED_RULES);
  }

  void runAt(int clusterVersion) {
    offerMap(1, clusterVersion);
  }

  /** Node {@code n} is at {@code host<n>}. A later map must have more nodes. */
  TestServer withNodes(int nodes) {
    return offerMap(nodes, ClusterVersion.NEWEST);
  }

  private TestServer offerMap(int nodes, int clusterVersion) {
    int holders = Math.max(3, nodes);
    var members = new TreeMap<Integer, Member>();
    for (int id = 1; id <= nodes; id++) {
      members.put(id, new Member(id, "n", "z", "host" + id, 7000, 1, Member.Status.ACTIVE));
    }
    var placements =
        IntStream.range(0, MemoryOperations.PARTITIONS)
            .mapToObj(p -> IntStream.range(p, p + 3).mapToObj(i -> 1 + i % holders))
            .map(ids -> Placement.stable(1, ids.toList()))
            .toList();
    MapHeader header = MapHeader.EMPTY.withClusterVersion(clusterVersion);
    var map = new ClusterMap(new UUID(1, 1), 1 + nodes, members, placements, header);
    return onLoop(
        () -> {
          maps.offer(map);
          return this;
        });
  }

  /** A standstill that the monotonic clock misses. */
  void suspend(long millis, Action meanwhile) throws Exception {
    standStill(
        0,
        () -> {
          meanwhile.run();
          suspendedNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(millis));
        });
  }

  Client connect() throws IOException {
    clients.add(new Client(new Socket(InetAddress.getLoopbackAddress(), listener.port())));
    return clients.getLast();
  }

  /** From now on, the sockets hold little of what either side has yet to read. */
  Client connectWithSmallBuffers() throws IOException {
    return connectWithBuffersOf(SMALL_BUFFER_BYTES);
  }

  Client connectWithBuffersOf(int bytes) throws IOException {
    bufferBytes = bytes;
    Client client = connect();
    client.socket.setReceiveBufferSize(SMALL_BUFFER_BYTES);
    return client;
  }

  private void install(Channel channel) {
    if (bufferBytes > 0) {
      channel.config().setOption(ChannelOption.SO_SNDBUF, bufferBytes);
      channel.config().setOption(ChannelOption.SO_RCVBUF, bufferBytes);
    }
    channels.add(channel);
    front.install(channel);
  }

  /** How many connections have reached the loop. */
  int accepted() {
    return channels.size();
  }

  /** While they are cut, the connections so far lose every packet from their clients. */
  void cut(boolean on) {
    channels.stream()
        .filter(Channel::isOpen)
        .forEach(channel -> channel.config().setOption(IP_MINTTL, on ? 255 : 0));
  }

  interface Action {
    void run() throws Exception;
  }

  /** The loop does nothing {@code meanwhile}, and then finds that so much time has passed. */
  void standStill(long millis, Action meanwhile) throws Exception {
    var stopped = new CompletableFuture<Boolean>();
    var resumed = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          stopped.complete(true);
          resumed.join();
        });
    stopped.join();
    try {
      meanwhile.run();
      clockNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(millis));
    } finally {
      resumed.complete(true);
    }
  }

  /** Time passes while the loop runs. */
  void runFor(long millis) {
    for (long passed = 0; passed < millis; passed += 100) {
      onLoop(
          () -> {
            front.beat();
            return clockNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(100));
          });
    }
  }

  /** Waits until the server's kernel has input for the newest connection. */
  void awaitUnread() throws Exception {
    eventually(() -> assertThat(newestSocket().mayHaveUnread()).isTrue());
  }

  /** Waits until the server's kernel knows that the newest connection's client has closed. */
  void awaitClose() throws Exception {
    eventually(() -> assertThat(newestSocket().hasClosed()).isTrue());
  }

  private ClientSocket newestSocket() {
    return new ClientSocket(channels.getLast());
  }

  <T> T onLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop::execute).join();
  }

  @Override
  public void close() throws IOException {
    for (Client client : clients) {
      client.socket.close();
    }
    listener.close();
    loop.close();
    assertThat(fatal).isEmpty();
  }

  /** Shows each reply as a short string. */
  static final class Client {
    final Socket socket;
    private final InputStream in;

    Client(Socket socket) throws IOException {
      this.socket = socket;
      socket.setSoTimeout(60_000);
      socket.setTcpNoDelay(true);
      in = new BufferedInputStream(socket.getInputStream());
    }

    static String framed(String... words) {
      var request = new StringBuilder("*" + words.length + "\r\n");
      for (String word : words) {
        request.append("$" + word.length() + "\r\n" + word + "\r\n");
      }
      return request.toString();
    }

    void send(String bytes) throws IOException {
      socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
    }

    String call(String... words) throws IOException {
      send(framed(words));
      return reply();
    }

    List<String> pipeline(String... lines) throws IOException {
      send(String.join("\r\n", lines) + "\r\n");
      return replies(lines.length);
    }

    List<String> replies(int count) throws IOException {
      List<String> replies = new ArrayList<>();
      while (replies.size() < count) {
        replies.add(reply());
      }
      return replies;
    }

    String reply() throws IOException {
      String line = line();
      return switch (line.equals("$-1") ? '_' : line.charAt(0)) {
        case '$', '=' -> new String(in.readNBytes(size(line)), ISO_8859_1) + line();
        case '*' -> replies(size(line)).toString();
        case '%' -> "%" + replies(2 * size(line));
        default -> line;
      };
    }

    String rest() throws IOException {
      return new String(in.readAllBytes(), ISO_8859_1);
    }

    boolean atEnd() throws IOException {
      return in.read() < 0;
    }

    private static int size(String line) {
      return Integer.parseInt(line.substring(1));
    }

    private String line() throws IOException {
      var line = new StringBuilder();
      for (int next = in.read(); next != '\n'; next = in.read()) {
        if (next < 0) {
          throw new EOFException();
        }
        line.append((char) next);
      }
      return line.substring(0, line.length() - 1);
    }
  }

  /** The loop, with durations that only the test moves. */
  private final class Clocks implements Loop {
    @Override
    public long nowNanos() {
      return clockNanos.get();
    }

    @Override
    public long bootNanos() {
      return nowNanos() + suspendedNanos.get();
    }

    @Override
    public long wallMillis() {
      return loop.wallMillis();
    }

    @Override
    public RandomGenerator random() {
      return loop.random();
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return loop.schedule(delayNanos, task);
    }
  }
}
