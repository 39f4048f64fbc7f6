package io.steadytail.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.steadytail.core.Limits;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Lent;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A link that a peer opened. It lasts as long as its socket.
 *
 * <p>It stops reading requests while replies are piling up. The dialling end stops only for a
 * {@link ValueRoom turn} that does not depend on this, so the two can't wait for each other.
 */
final class AcceptedLink extends Connection implements Link {
  private static final int PAUSE_BYTES = 1 << 20;
  private static final int PAUSE_LARGE_BYTES = 2 * Limits.MAX_VALUE_BYTES;
  private static final long REASSURE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Receiver receiver;
  private final Rights rights;
  private long reassuredNanos;
  private boolean ofClient;
  private @Nullable SignIn awaitingAnswer;

  AcceptedLink(NettyNetwork network, Channel channel, Receiver receiver, Rights rights) {
    super(network, channel, false);
    this.receiver = receiver;
    this.rights = rights;
    reassuredNanos = loop.nowNanos();
  }

  /** The welcome is this node's word that it is the one that the dialler wants (R10). */
  void welcome(Hello hello, String name, @Nullable SignIn signIn) {
    VersionRange shared = versions().sharedWith(hello.versions());
    if (!Endpoint.mayAnswer(name, hello.node())) {
      object("that address leads to " + name + ", not to " + hello.node());
    } else if (shared == null) {
      object(hello.mismatchWith(versions()));
    } else if (acceptCluster(hello.cluster())) {
      agreeOn(shared);
      ofClient = !hello.staff();
      new Welcome(shared, tellCluster(), rights).write(output());
      channel.pipeline().addLast(this);
      if (signIn != null) {
        signIn.askBy(() -> loop.execute(() -> askAgain(signIn)));
      }
      loop.guarded(() -> receiver.onUp(this));
    }
  }

  private void askAgain(SignIn signIn) {
    if (isOpen()) {
      awaitingAnswer = signIn;
      Frames.writeSignal(output(), Frames.SIGN_IN_AGAIN);
    }
  }

  private void onSignIn(Credentials credentials) {
    if (awaitingAnswer == null || !credentials.fitHandshake()) {
      throw new IllegalArgumentException("a sign-in is too long, or was not asked for");
    }
    awaitingAnswer.onAnswer(credentials);
    awaitingAnswer = null;
  }

  @Override
  public boolean send(Message message) {
    return write(message);
  }

  @Override
  public boolean lend(Lent message) {
    return send(message);
  }

  /** Its own queue is short enough while it would go on reading requests. */
  @Override
  public boolean hasRoomFor(long valueBytes) {
    return unsentLargeBytes() <= PAUSE_LARGE_BYTES && loop.valueRoom().fitsReplies(valueBytes);
  }

  @Override
  public boolean isUp() {
    return isOpen();
  }

  @Override
  public Rights rights() {
    return rights;
  }

  /** What was sent before this still leaves, if the socket has room for it. */
  @Override
  public void close() {
    flush();
    super.close();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      close();
    }
  }

  @Override
  void onMessage(Message message) {
    if (ofClient) {
      loop.countMessage();
    }
    receiver.onMessage(this, message);
  }

  @Override
  void onSignal(int signal, ByteBuf fields) {
    switch (signal) {
      case Frames.PING -> Frames.writeSignal(output(), Frames.PONG);
      case Frames.NEXT_BATCH -> output.expectFlushIn(Frames.readNextBatchNanos(fields) * 3 / 2);
      case Frames.SIGN_IN -> onSignIn(Hello.readCredentials(fields));
      default -> throw new IllegalArgumentException("unexpected signal " + signal);
    }
  }

  /** On a slow network a ping can queue behind large frames, so progress is answered too. */
  @Override
  void onInput(boolean midFrame) {
    if (midFrame && loop.nowNanos() - reassuredNanos > REASSURE_NANOS) {
      reassuredNanos = loop.nowNanos();
      Frames.writeSignal(output(), Frames.PONG);
    }
  }

  @Override
  void onObjection(String reason) {
    Frames.writeRefusal(output(), reason);
  }

  @Override
  void onClosed() {
    receiver.onDown(this);
  }

  /** Nobody would offer a reply again. */
  @Override
  boolean holdsBackLarge(long unsentBytes) {
    return false;
  }

  @Override
  boolean shouldPause(long unsentBytes, long largeBytes) {
    return unsentBytes >= PAUSE_BYTES || largeBytes > PAUSE_LARGE_BYTES;
  }
}
