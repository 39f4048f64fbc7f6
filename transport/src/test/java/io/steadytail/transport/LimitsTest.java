package io.steadytail.transport;

import static io.steadytail.core.VersionRange.OF_THIS_RELEASE;
import static io.steadytail.transport.PieceSender.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Receiver;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer that misbehaves costs bounded memory, and a well-behaved one carries on. */
@Timeout(120)
class LimitsTest {
  private static final long BUDGET_BYTES = 64 << 20;
  private static final byte[] LARGEST = new byte[4 << 20];
  private static final Codecs CODECS =
      new Codecs(List.of(Note.CODEC.forLinkVersion(OF_THIS_RELEASE.newest())));

  static {
    new Random(1).nextBytes(LARGEST);
  }

  private final List<Socket> sockets = new ArrayList<>();
  private Rig rig;
  private Rig.Peer bystander;
  private long directBytesBefore;

  @BeforeEach
  void start() throws Exception {
    rig = new Rig();
    bystander = rig.dial().awaitUp();
    directBytesBefore = directBytes();
  }

  @AfterEach
  void theBystanderNoticedNothing() throws Exception {
    assertThat(bystander.echo(new Note(1, new byte[1 << 20])).body()).hasSize(1 << 20);
    for (Socket socket : sockets) {
      socket.close();
    }
    rig.close();
  }

  @Test
  void randomBytesEndOnlyTheirOwnConnection() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      ByteBuf valid =
          new Hello(OF_THIS_RELEASE, null, 0, "", false, new Credentials("u", "p"))
              .write(Unpooled.buffer());
      Frames.writeSignal(valid, Frames.PING);
      CODECS.writeFrame(new Note(1, new byte[8]), valid);
      byte[] bytes = ByteBufUtil.getBytes(valid);
      for (int flips = random.nextInt(1, 4); flips > 0; flips--) {
        bytes[random.nextInt(1, bytes.length)] = (byte) random.nextInt();
      }
      try (Socket socket = rig.socket()) {
        socket.getOutputStream().write(bytes);
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      } catch (SocketException _) {
        // The node may close with input unread, which resets the connection.
      }
    }
    assertThat(heldBytes()).isZero();
  }

  @Test
  void anOversizedFrameIsRefusedBeforeItArrives() throws IOException {
    Socket socket = welcomed();
    send(socket, Unpooled.buffer().writeInt(Frames.MAX_BYTES + 1));
    assertThat(socket.getInputStream().readAllBytes())
        .asString(StandardCharsets.UTF_8)
        .contains("impossible length");
  }

  @Test
  void unfinishedFramesShareOneBudget() throws IOException {
    byte[] most = new byte[7 << 20];
    for (int i = 0; i < 60; i++) {
      Socket socket = welcomed();
      send(socket, Unpooled.buffer().writeInt(8 << 20));
      socket.getOutputStream().write(most);
      assertThat(heldBytes()).isLessThanOrEqualTo(BUDGET_BYTES);
    }
    assertThat(directBytes() - directBytesBefore).isLessThan(3 * BUDGET_BYTES);
    assertThatThrownBy(() -> sockets.getFirst().getOutputStream().write(most))
        .isInstanceOf(SocketException.class);
  }

  @Test
  void aClientThatNeverReadsIsNoLongerListenedTo() throws Exception {
    var answered = new AtomicInteger();
    var large = new Note(0, new byte[256 << 10]);
    rig.serve(
        (link, _) -> {
          answered.incrementAndGet();
          link.send(large);
        });
    ByteBuf requests = Unpooled.buffer();
    for (int i = 0; i < 2000; i++) {
      CODECS.writeFrame(new Note(i, new byte[0]), requests);
    }
    Socket socket = welcomed();
    send(socket, requests);
    while (heldBytes() < 1 << 20) {
      Thread.sleep(5);
    }
    assertThat(answered.get()).isLessThan(200);
    assertThat(heldBytes()).isLessThan(3 << 20);

    var replies = new DataInputStream(socket.getInputStream());
    for (int received = 0; received < 2000; ) {
      int length = replies.readInt();
      replies.skipNBytes(length);
      received += length > large.body().length ? 1 : 0;
    }
    assertThat(answered).hasValue(2000);
  }

  @Test
  void aClientThatIsNotListenedToIsCatchingUpOnlyWhileItReads() throws Exception {
    var served = new CompletableFuture<Link>();
    var large = new Note(0, new byte[4 << 20]);
    rig.serve(
        (link, _) -> {
          served.complete(link);
          link.send(large);
        });
    ByteBuf requests = Unpooled.buffer();
    for (int i = 0; i < 200; i++) {
      CODECS.writeFrame(new Note(i, new byte[0]), requests);
    }
    Socket socket = welcomed();
    send(socket, requests);
    Link link = served.get();
    for (int round = 0; round < 3; round++) {
      while (Rig.on(rig.nodeLoop, link::isPeerCatchingUp)) {
        Thread.sleep(5);
      }
      while (!Rig.on(rig.nodeLoop, link::isPeerCatchingUp)) {
        assertThat(socket.getInputStream().readNBytes(64 << 10)).hasSize(64 << 10);
      }
    }
  }

  @Test
  void aClientThatEndsItsSideBeforeItIsServedIsClosed() throws IOException {
    for (int i = 0; i < 100; i++) {
      Socket silent = open();
      silent.shutdownOutput();
      assertThat(silent.getInputStream().readAllBytes()).isEmpty();
    }
  }

  /** The bystander's value waits behind them for longer than it would bear a silent node. */
  @Test
  void unfinishedValuesShareTheSameBudgetAndGiveWayToOthers() throws Exception {
    beginTheLargestValueOn(60, 1);
    assertThat(heldBytes()).isBetween(4L << 20, BUDGET_BYTES);
    for (Socket socket : sockets.subList(24, 60)) {
      socket.close();
    }
    assertThat(bystander.echo(new Note(-1, new byte[4 << 20])).body()).hasSize(4 << 20);
  }

  /** Twenty are enough to hold a value back, and too few for an incoming one to wait. */
  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void unfinishedValuesGiveWayToOneThatIsHeldBackFromGoingOut(int number) throws Exception {
    try (var replica = new Rig()) {
      Link link = dialFromTheNode(replica);
      beginValueOn(20, new byte[2 << 20], 1);
      var large = new Note(number, new byte[600_000]);
      assertThat(Rig.on(rig.nodeLoop, () -> link.send(large))).isFalse();
      assertThat(succeedsWithin(300, () -> link.send(large))).as("the value is sent").isTrue();
    }
  }

  /** See journal/bugs/frozen-uploader-blocks-large-writes.md. */
  @ParameterizedTest
  @ValueSource(ints = {10, 11})
  void slowUploadersLeaveRoomForAValueThatGoesOut(int uploaders) throws Exception {
    try (var replica = new Rig()) {
      Link link = dialFromTheNode(replica);
      beginTheLargestValueOn(uploaders, PIECE_BYTES);
      var large = new Note(-1, new byte[600_000]);
      assertThat(succeedsDuringSlowUploads(() -> link.send(large)))
          .as("the value is sent")
          .isTrue();
    }
  }

  private boolean succeedsDuringSlowUploads(Supplier<Boolean> attempt) throws Exception {
    boolean done = false;
    for (int piece = 1; piece <= 15 && !done; piece++) {
      ByteBuf next = Unpooled.buffer();
      Frames.writePiece(next, LARGEST, piece * PIECE_BYTES, PIECE_BYTES);
      for (Socket socket : sockets) {
        send(socket, next);
      }
      done = succeedsWithin(1, attempt);
    }
    return done;
  }

  @Test
  void unreadRepliesGiveWayToAValueThatIsHeldBackFromGoingOut() throws Exception {
    List<Link> readers = new ArrayList<>();
    var asked = new Semaphore(0);
    rig.serve(
        (link, note) -> {
          if (((Note) note).number() == 7) {
            readers.add(link);
            asked.release();
          }
          link.send(note);
        });
    ByteBuf request = Unpooled.buffer();
    CODECS.writeFrame(new Note(7, new byte[0]), request);
    for (int i = 0; i < 20; i++) {
      send(welcomed(), request);
    }
    assertThat(asked.tryAcquire(20, 30, TimeUnit.SECONDS)).isTrue();
    try (var replica = new Rig()) {
      Link link = dialFromTheNode(replica);
      var large = new Note(-1, new byte[600_000]);
      boolean sentEarly =
          succeedsWithin(
              10,
              () -> {
                // Makes up for whatever the kernel's buffers have taken.
                for (Link reader : readers) {
                  if (rig.nodeLoop.buffers().heldBytes() < 36 << 20) {
                    reader.send(new Note(-7, LARGEST));
                  }
                }
                return link.send(large);
              });
      assertThat(sentEarly).isFalse();
      assertThat(succeedsWithin(100, () -> link.send(large))).as("the value is sent").isTrue();
    }
  }

  @Test
  void fortyLinksThatSendTheLargestValueAtOnceAllStayOpen() throws Exception {
    var received = new Semaphore(0);
    rig.serve(
        (link, message) -> {
          if (Arrays.equals(((Note) message).body(), LARGEST)) {
            received.release();
          } else {
            link.send(message);
          }
        });
    ByteBuf rest = Unpooled.buffer();
    for (int from = PIECE_BYTES; from < LARGEST.length; from += PIECE_BYTES) {
      Frames.writePiece(rest, LARGEST, from, PIECE_BYTES);
    }
    CODECS.writeFrame(new Note(-1, new byte[0]), rest);
    byte[] bytes = ByteBufUtil.getBytes(rest);

    beginTheLargestValueOn(40, PIECE_BYTES);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var sent = new ArrayList<Future<?>>();
      for (Socket socket : sockets) {
        sent.add(
            threads.submit(
                () -> {
                  socket.getOutputStream().write(bytes);
                  return true;
                }));
      }
      for (Future<?> each : sent) {
        each.get();
      }
    }
    assertThat(received.tryAcquire(40, 30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void aClientThatIsSentTheLargestValueOnManyLinksAtOnceKeepsThemAll() throws Exception {
    try (var second = new Rig();
        var third = new Rig()) {
      List<Rig.Peer> peers = new ArrayList<>();
      for (Rig node : List.of(rig, second, third)) {
        node.serve(
            (link, note) -> link.send(((Note) note).number() == 7 ? new Note(-7, LARGEST) : note));
        for (int i = 0; i < 12; i++) {
          peers.add(rig.dial(node.listener.port(), ClusterId.unknown(), Access.PLAIN).awaitUp());
        }
      }
      var request = new Note(7, new byte[0]);
      assertThat(Rig.on(rig.clientLoop, () -> peers.stream().allMatch(p -> p.link.send(request))))
          .isTrue();
      for (Rig.Peer peer : peers) {
        assertThat(peer.next())
            .isInstanceOfSatisfying(Note.class, note -> assertThat(note.body()).isEqualTo(LARGEST));
      }
    }
  }

  @Test
  void twentyLinksThatAreAnsweredWithTheLargestValueAtOnceAllStayOpen() throws Exception {
    List<Link> readers = new ArrayList<>();
    rig.serve(
        (link, note) -> {
          if (((Note) note).number() == 7) {
            readers.add(link);
          }
          link.send(note);
        });
    List<Rig.Peer> peers = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      peers.add(rig.dial().awaitUp());
      peers.getLast().echo(new Note(7, new byte[0]));
    }
    List<Link> owed = new ArrayList<>(readers);
    while (!owed.isEmpty()) {
      Rig.on(
          rig.nodeLoop,
          () ->
              owed.removeIf(
                  link -> link.hasRoomFor(LARGEST.length) && link.send(new Note(-7, LARGEST))));
      assertThat(Rig.on(rig.nodeLoop, () -> readers.stream().allMatch(Link::isUp))).isTrue();
    }
    for (Rig.Peer peer : peers) {
      assertThat(peer.next())
          .isInstanceOfSatisfying(Note.class, note -> assertThat(note.body()).isEqualTo(LARGEST));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "-1, 1", "4194305, 1", "10, 0", "10, 11"})
  void aPieceThatFitsNoValueIsRefused(int total, int length) throws IOException {
    ByteBuf piece = Unpooled.buffer();
    Frames.writePiece(piece, new byte[length], 0, length);
    Socket socket = welcomed();
    send(socket, piece.setInt(6, total));
    assertThat(socket.getInputStream().readAllBytes())
        .asString(StandardCharsets.UTF_8)
        .contains("doesn't fit");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void largeMessagesOnManyLinksAreHeldBackAndNoLinkIsClosed(int number) throws Exception {
    var large = new Note(number, new byte[4 << 20]);
    var received = new Semaphore(0);
    Receiver counter =
        (link, message) -> {
          if (((Note) message).number() == large.number()) {
            received.release();
          } else {
            link.send(message);
          }
        };
    try (var second = new Rig();
        var third = new Rig()) {
      List<Rig.Peer> peers = new ArrayList<>();
      for (Rig node : List.of(rig, second, third)) {
        node.serve(counter);
        for (int i = 0; i < 12; i++) {
          peers.add(rig.dial(node.listener.port(), ClusterId.unknown(), Access.PLAIN).awaitUp());
        }
      }
      List<Rig.Peer> left = new ArrayList<>(peers);
      left.addAll(peers);
      while (!left.isEmpty()) {
        Rig.on(rig.clientLoop, () -> left.removeIf(peer -> peer.link.send(large)));
      }
      assertThat(received.tryAcquire(2 * peers.size(), 30, TimeUnit.SECONDS)).isTrue();
      for (Rig.Peer peer : peers) {
        assertThat(peer.echo(new Note(2, new byte[1])).body()).hasSize(1);
      }
    }
  }

  @Test
  void idleConnectionsHoldNoBuffers() throws IOException {
    for (int i = 0; i < 1500; i++) {
      open();
      welcomed();
    }
    assertThat(rig.listener.connections()).isEqualTo(3001);
    assertThat(heldBytes()).isZero();
    assertThat(directBytes() - directBytesBefore).isLessThan(4 << 20);
  }

  /** Returns once the node has seen the first piece of each. */
  private void beginTheLargestValueOn(int links, int pieceBytes) throws IOException {
    beginValueOn(links, LARGEST, pieceBytes);
  }

  private void beginValueOn(int links, byte[] value, int pieceBytes) throws IOException {
    ByteBuf first = Unpooled.buffer();
    Frames.writePiece(first, value, 0, pieceBytes);
    Frames.writeSignal(first, Frames.PING);
    for (int i = 0; i < links; i++) {
      welcomed();
    }
    for (Socket socket : sockets) {
      send(socket, first);
    }
    for (Socket socket : sockets) {
      assertThat(socket.getInputStream().readNBytes(6)).endsWith(Frames.PONG);
    }
  }

  private Link dialFromTheNode(Rig replica) throws InterruptedException {
    var to = new Endpoint("127.0.0.1", replica.listener.port(), 0);
    Link link = Rig.on(rig.nodeLoop, () -> rig.node.stream(to, (_, _) -> {}));
    assertThat(succeedsWithin(300, link::isUp)).isTrue();
    return link;
  }

  /** Counts the node's own ticks, so that a slow machine gets no fewer of them. */
  private boolean succeedsWithin(int ticks, Supplier<Boolean> offer) throws InterruptedException {
    var ticked = new Semaphore(0);
    for (int i = 0; i < ticks; i++) {
      if (Rig.on(rig.nodeLoop, offer)) {
        return true;
      }
      Rig.on(rig.nodeLoop, () -> rig.nodeLoop.schedule(DialledLink.TICK_NANOS, ticked::release));
      ticked.acquire();
    }
    return false;
  }

  private Socket open() throws IOException {
    sockets.add(rig.socket());
    return sockets.getLast();
  }

  private Socket welcomed() throws IOException {
    Socket socket = open();
    send(socket, new Hello(OF_THIS_RELEASE, null, 0, "", false, null).write(Unpooled.buffer()));
    var in = new DataInputStream(socket.getInputStream());
    assertThat(in.readNBytes(in.readInt())[1]).isEqualTo((byte) Frames.WELCOME);
    return socket;
  }

  private static void send(Socket socket, ByteBuf bytes) throws IOException {
    socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
  }

  private long heldBytes() {
    return Rig.on(rig.nodeLoop, rig.nodeLoop.buffers()::heldBytes);
  }

  private static long directBytes() {
    return ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric().usedDirectMemory();
  }
}
