package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.testkit.KnownBug;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer that misbehaves costs bounded memory, and a well-behaved one carries on. */
class LimitsTest {
  private static final long BUDGET_BYTES = 64 << 20;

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
          new Hello(null, 0, "", false, new Credentials("u", "p")).write(Unpooled.buffer());
      Frames.writeSignal(valid, Frames.PING);
      new Codecs(List.of(Note.CODEC)).writeFrame(new Note(1, new byte[8]), valid);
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
  void anotherFormatVersionIsRefusedByName() throws IOException {
    Socket socket = open();
    send(socket, new Hello(null, 0, "", false, null).write(Unpooled.buffer()).setShort(3, 1));
    assertThat(socket.getInputStream().readAllBytes())
        .asString(StandardCharsets.UTF_8)
        .contains("speaks format version 3, not 1", "same release");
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
      new Codecs(List.of(Note.CODEC)).writeFrame(new Note(i, new byte[0]), requests);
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
  void aClientThatEndsItsSideBeforeItIsServedIsClosed() throws IOException {
    for (int i = 0; i < 100; i++) {
      Socket silent = open();
      silent.shutdownOutput();
      assertThat(silent.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  void unfinishedValuesShareTheSameBudget() throws IOException {
    for (int i = 0; i < 60; i++) {
      ByteBuf piece = Unpooled.buffer();
      Frames.writePiece(piece, new byte[4 << 20], 0, 1);
      Frames.writeSignal(piece, Frames.PING);
      Socket socket = welcomed();
      send(socket, piece);
      assertThat(socket.getInputStream().readNBytes(6)).endsWith(Frames.PONG);
      assertThat(heldBytes()).isBetween(4L << 20, BUDGET_BYTES);
    }
  }

  @Test
  void twentyLinksThatSendTheLargestValueAtOnceAllStayOpen() throws Exception {
    byte[] value = new byte[4 << 20];
    int closed = 0;
    for (int i = 0; i < 20; i++) {
      welcomed();
    }
    for (int piece = 0; piece < 2; piece++) {
      for (Socket socket : sockets) {
        ByteBuf bytes = Unpooled.buffer();
        Frames.writePiece(bytes, value, piece * PieceSender.PIECE_BYTES, PieceSender.PIECE_BYTES);
        Frames.writeSignal(bytes, Frames.PING);
        try {
          send(socket, bytes);
          closed += socket.getInputStream().readNBytes(6).length == 0 ? 1 : 0;
        } catch (SocketException _) {
          closed++;
        }
      }
    }
    int lost = closed;
    KnownBug.expectFailure("closed links", () -> assertThat(lost).as("closed links").isZero());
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

  private Socket open() throws IOException {
    sockets.add(rig.socket());
    return sockets.getLast();
  }

  private Socket welcomed() throws IOException {
    Socket socket = open();
    send(socket, new Hello(null, 0, "", false, null).write(Unpooled.buffer()));
    assertThat(socket.getInputStream().readNBytes(23)[5]).isEqualTo((byte) Frames.WELCOME);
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
