package io.steadytail.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.LongHaul;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Unhurried;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one socket. An idle one holds no buffer, and all that a busy one holds beyond the
 * current turn counts against its loop's {@link BufferBudget}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close ends in channelInactive.
abstract class Connection extends ChannelInboundHandlerAdapter implements ValueRoom.Taker {
  private static final int MAX_UNSENT_BYTES = 16 << 20;

  /** More than this in one system call saves nothing, and keeps the peer waiting. */
  private static final int FLUSH_EARLY_BYTES = 60 << 10;

  final NettyLoop loop;
  final Channel channel;
  final FrameOutput output;
  private final NettyNetwork network;
  private final ClusterId cluster;
  private final BufferBudget.Account account;

  private final PieceSender largeOut = new PieceSender();
  private final PieceReceiver largeIn = new PieceReceiver();
  private final ValueRoom.Place place;
  private final FrameInput input;
  private final Consumer<ByteBuf> frameReader = this::readFrame;

  private VersionRange versions;
  private Codecs codecs;

  private boolean lastWasLarge;
  private boolean pieceDue;
  private boolean isLongHaul;

  private boolean paused;
  private boolean closed;
  private long lastOutputMark;

  private @Nullable UUID peerCluster;
  private boolean toldCluster;
  private boolean sameCluster;

  Connection(NettyNetwork network, Channel channel, boolean dialled) {
    this.loop = network.loop();
    this.network = network;
    versions = network.versions();
    codecs = network.codecs(versions);
    this.cluster = network.cluster();
    this.channel = channel;
    input = new FrameInput(channel.alloc());
    output = new FrameOutput(loop, channel, this::settleAccount, this::sent);
    account = loop.buffers().open(this::close);
    place = loop.valueRoom().open(this, dialled);
  }

  abstract void onMessage(Message message);

  abstract void onSignal(int signal, ByteBuf fields);

  /** Some bytes arrived, and the last of them may be only part of a frame. */
  abstract void onInput(boolean midFrame);

  /** The peer can't be talked to. The connection closes after this. */
  abstract void onObjection(String reason);

  abstract void onClosed();

  /** It has stopped reading for now, and the peer must not take it for frozen. */
  void showLife() {}

  /** Whether to take no more input until the peer has read what it was sent. */
  abstract boolean shouldPause(long unsentBytes, long largeBytes);

  /** Whether to drop a large message, so that its sender offers it again later. */
  abstract boolean holdsBackLarge(long unsentBytes);

  /** This end's own, until the handshake has found those that both ends have. */
  public final VersionRange versions() {
    return versions;
  }

  final void agreeOn(VersionRange shared) {
    versions = shared;
    codecs = network.codecs(shared);
  }

  final boolean isOpen() {
    return !closed;
  }

  final long unsentLargeBytes() {
    return largeOut.heldBytes();
  }

  /** One batch can take many seconds, so this looks within it, as Netty's idle handler does. */
  public final boolean isPeerCatchingUp() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    if (!paused || unsent == null) {
      return false;
    }
    long earlier = lastOutputMark;
    lastOutputMark = System.identityHashCode(unsent.current()) + unsent.currentProgress();
    return lastOutputMark != earlier;
  }

  final boolean write(Message message) {
    if (closed
        || output.unsentBytes() >= MAX_UNSENT_BYTES
        || (lastWasLarge && holdsBackLarge(output.unsentBytes()))) {
      return false;
    }
    if (!toldCluster && cluster.get() != null) {
      Frames.writeSignal(output(), Frames.CLUSTER, tellCluster());
    }
    if (PieceSender.isLarge(message)) {
      return writeInPieces((Bulky) message);
    }
    ByteBuf out = message instanceof Unhurried ? output.unhurriedBatch() : output();
    int start = out.writerIndex();
    codecs.writeFrame(message, out);
    // Only encoding shows a size. Large messages have links of their own, so the last one is a
    // guide.
    lastWasLarge = out.writerIndex() - start >= Frames.LARGE_BYTES;
    if (lastWasLarge && holdsBackLarge(output.unsentBytes())) {
      output.keepOnly(start);
      return false;
    }
    if (out.readableBytes() >= FLUSH_EARLY_BYTES) {
      if (!isLongHaul && message instanceof LongHaul) {
        isLongHaul = true;
        Sockets.tuneIfFar(channel);
      }
      flush();
    }
    return true;
  }

  private boolean writeInPieces(Bulky message) {
    long waitingBytes = output.unsentBytes() + largeOut.heldBytes();
    if (waitingBytes >= MAX_UNSENT_BYTES || holdsBackLarge(waitingBytes)) {
      return false;
    }
    largeOut.add(message);
    settleAccount();
    schedulePiece();
    return true;
  }

  /** A piece waits until the socket has taken everything before it. */
  private void schedulePiece() {
    if (!pieceDue && output.unsentBytes() == 0 && largeOut.heldBytes() > 0) {
      pieceDue = true;
      loop.schedule(PieceSender.GAP_NANOS, this::sendPiece);
    }
  }

  private void sendPiece() {
    pieceDue = false;
    if (!closed) {
      largeOut.writeNext(codecs, output());
      flush();
      sent();
    }
  }

  /** The buffer that leaves at the end of this turn. */
  final ByteBuf output() {
    return output.batch();
  }

  /** The cluster's id, for a caller that is about to send it. */
  final @Nullable UUID tellCluster() {
    UUID id = cluster.get();
    toldCluster = id != null;
    return id;
  }

  /** Returns false, having closed the connection, if the peer belongs to another cluster. */
  final boolean acceptCluster(@Nullable UUID peer) {
    peerCluster = peer;
    boolean bothKnown = peer != null && cluster.get() != null;
    String objection = cluster.objectionTo(peer);
    sameCluster = bothKnown && objection == null;
    if (objection != null) {
      object(objection);
    }
    return objection == null;
  }

  final void object(String reason) {
    onObjection(reason);
    flush();
    close();
  }

  /** {@link #onClosed} follows later, never within this call. */
  @Override
  public void close() {
    closed = true;
    channel.close();
  }

  final void flush() {
    output.flush();
  }

  private void sent() {
    account.progressed();
    place.stirred();
    settleAccount();
    schedulePiece();
    if (paused && !shouldPause(output.unsentBytes(), largeOut.heldBytes())) {
      paused = false;
      readOn();
    }
  }

  @Override
  public final void begin(int valueBytes) {
    largeIn.begin(valueBytes);
    account.progressed();
    settleAccount();
  }

  @Override
  public final void readOn() {
    loop.execute(this::resume);
  }

  /** The peer may be sending, and must not be taken for silent, nor take this end for it. */
  @Override
  public final void onKeptWaiting() {
    if (!closed) {
      onInput(true);
      showLife();
    }
  }

  private void resume() {
    readFrames();
    channel.config().setAutoRead(!paused && !place.isWaiting());
  }

  private void settleAccount() {
    long bufferedBytes =
        closed ? 0 : output.unsentBytes() + input.heldBytes() + largeOut.heldBytes();
    place.buffers(bufferedBytes);
    account.hold(closed ? 0 : bufferedBytes + largeIn.heldBytes());
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object bytes) {
    input.add((ByteBuf) bytes);
    place.stirred();
    readFrames();
    onInput(!input.isEmpty() || largeIn.heldBytes() > 0);
  }

  private void readFrames() {
    while (!closed && input.hasLength()) {
      if (shouldPause(output.unsentBytes(), largeOut.heldBytes())) {
        paused = true;
        channel.config().setAutoRead(false);
        break;
      }
      int length = input.nextLength();
      int valueBytes = input.nextValueBytes();
      if (length < 1 || length > Frames.MAX_BYTES) {
        object("a frame has the impossible length " + length);
      } else if (largeIn.isNew(valueBytes) && !place.enter(valueBytes)) {
        channel.config().setAutoRead(false);
        break;
      } else if (!input.read(frameReader)) {
        break;
      }
    }
    keepUnread();
  }

  private void keepUnread() {
    if (closed) {
      input.clear();
    } else if (input.keepUnread()) {
      account.progressed();
    }
    settleAccount();
  }

  private void readFrame(ByteBuf frame) {
    Message message;
    boolean amidValue = largeIn.heldBytes() > 0;
    try {
      int type = frame.readUnsignedByte();
      if (type == Frames.SIGNAL) {
        readSignal(frame.readUnsignedByte(), frame);
        return;
      }
      message = largeIn.complete(codecs.decode(type, frame));
    } catch (RuntimeException malformed) {
      object("a frame is malformed: " + malformed.getMessage());
      return;
    }
    if (amidValue && largeIn.heldBytes() == 0) {
      settleAccount();
      place.leave();
    }
    // This end may have learned its own cluster only after the handshake.
    if (!loop.isAbandoned() && (sameCluster || acceptCluster(peerCluster))) {
      try {
        onMessage(message);
      } catch (Throwable cause) {
        loop.fail(cause);
      }
    }
  }

  private void readSignal(int signal, ByteBuf fields) {
    if (signal == Frames.CLUSTER) {
      acceptCluster(Frames.readCluster(fields));
    } else if (signal == Frames.PIECE) {
      place.moved(largeIn.take(fields));
      account.progressed();
    } else {
      onSignal(signal, fields);
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    closed = true;
    largeOut.clear();
    largeIn.clear();
    keepUnread();
    place.leave();
    loop.guarded(this::onClosed);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      loop.fail(cause);
    }
    close();
  }
}
