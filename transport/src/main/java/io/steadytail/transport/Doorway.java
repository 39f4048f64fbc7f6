package io.steadytail.transport;

import static io.netty.handler.codec.ByteToMessageDecoder.MERGE_CUMULATOR;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.Headcount.Kind;
import io.steadytail.transport.Strangers.Stage;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a new connection through TLS and the native handshake, tells the two protocols apart by
 * their first byte, and moves it to the loop that will serve it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in handlerRemoved.
final class Doorway extends ChannelInboundHandlerAdapter {
  private static final byte TLS_HANDSHAKE = 0x16;
  private static final long HANDSHAKE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** How closely the first command of a connection that was opened long before it is dated. */
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Listener listener;
  private final Channel channel;
  private final Supplier<Listener.@Nullable Front> fronts;
  private ByteBuf held = Unpooled.EMPTY_BUFFER;
  private Loop.@Nullable Timer deadline;
  private Loop.@Nullable Timer nextLook;
  private @Nullable SignIn signIn;
  private @Nullable Runnable awaitedHandshake;
  private boolean encrypted;
  private boolean decided;
  private boolean forFront;
  private boolean inputEnded;

  Doorway(Listener listener, Channel channel, Supplier<Listener.@Nullable Front> fronts) {
    this.fronts = fronts;
    this.listener = listener;
    this.channel = channel;
    // A command and the end of input may arrive together, and the command must still run.
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    // Nor may a write that fails close a socket which still holds commands.
    channel.config().setAutoClose(false);
    new ClientSocket(channel).onAccepted();
    Keepalive.REDIS.applyTo(channel);
    // Pools open Redis connections long before they use them. With TLS, even those say hello.
    if (listener.tls() != null) {
      startDeadline();
    }
    nextLook = listener.loop().schedule(LOOK_NANOS, this::lookForInput);
  }

  private void lookForInput() {
    new ClientSocket(channel).lookForFirstInput();
    nextLook = listener.loop().schedule(LOOK_NANOS, this::lookForInput);
  }

  private void stopLooking() {
    if (nextLook != null) {
      nextLook.cancel();
      nextLook = null;
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    held = MERGE_CUMULATOR.cumulate(context.alloc(), held, (ByteBuf) bytes);
    if (decided || awaitedHandshake != null || !held.isReadable()) {
      return;
    }
    listener.headcount().advance(channel, Stage.HEARD);
    byte first = held.getByte(held.readerIndex());
    Tls tls = listener.tls();
    if (tls != null && !encrypted && first == TLS_HANDSHAKE) {
      channel.config().setAutoRead(false);
      awaitedHandshake = () -> startTls(context, tls);
      listener.handshakes().beginInTurn(awaitedHandshake);
    } else if (first == Hello.MAGIC) {
      readHello(tls != null && !encrypted);
    } else if (tls != null && !encrypted) {
      turnAway(Unpooled.copiedBuffer("-ERR this port requires TLS\r\n", US_ASCII));
    } else if (first == TLS_HANDSHAKE) {
      turnAway(Unpooled.copiedBuffer("-ERR this port does not use TLS\r\n", US_ASCII));
    } else {
      toFront();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      if (!decided) {
        channel.close();
      }
    }
  }

  private void startTls(ChannelHandlerContext context, Tls tls) {
    awaitedHandshake = null;
    if (!channel.isActive()) {
      return;
    }
    encrypted = true;
    channel.config().setAutoRead(true);
    var handler = tls.accept(context.alloc());
    handler.handshakeFuture().addListener(ignored -> onEncrypted());
    channel.pipeline().addFirst(handler);
    channel.pipeline().fireChannelRead(takeHeld()).fireChannelReadComplete();
  }

  private void onEncrypted() {
    stopDeadline();
    listener.headcount().advance(channel, Stage.ENCRYPTED);
  }

  private void toFront() {
    Listener.Front front = fronts.get();
    Headcount headcount = listener.headcount();
    if (front == null) {
      channel.close();
      return;
    } else if (listener.authenticator().anonymous() == null) {
      // The front hears its password, and it stays a stranger until then.
      channel.attr(Visitor.PLACE).set(isSignedIn -> headcount.admitWhile(channel, isSignedIn));
    } else if (!headcount.admit(channel, Kind.CLIENT)) {
      turnAway(Unpooled.copiedBuffer("-" + Visitor.NO_PLACE + "\r\n", US_ASCII));
      return;
    }
    forFront = true;
    moveTo(front.loop(), () -> front.install().accept(channel));
  }

  private void readHello(boolean lacksTls) {
    startDeadline();
    Hello hello;
    try {
      hello = Hello.read(held);
    } catch (IllegalArgumentException malformed) {
      refuse(String.valueOf(malformed.getMessage()));
      return;
    }
    if (hello != null && lacksTls) {
      refuse("this port requires TLS");
    } else if (hello != null) {
      identify(hello);
    }
  }

  private void identify(Hello hello) {
    Tls tls = listener.tls();
    Rights anonymous = listener.authenticator().anonymous();
    Credentials credentials = hello.credentials();
    if (tls != null && Tls.peerIsNode(channel)) {
      asNode(hello, tls.standingOf(channel));
    } else if (anonymous != null) {
      toLane(hello, anonymous);
    } else if (credentials == null) {
      // TLS leaves out a certificate whose authority the other end has not named.
      refuse(
          "a user name and a password are required"
              + (hello.staff()
                  ? ", or a node's certificate from an authority that it trusts"
                  : ""));
    } else {
      stopReading();
      listener
          .authenticator()
          .authenticate(credentials, Visitor.of(channel))
          .whenComplete(
              (rights, busy) ->
                  listener
                      .loop()
                      .execute(
                          busy == null
                              ? () -> checked(hello, credentials, rights)
                              : () -> refuse("too many sign-ins are waiting")));
    }
  }

  private void asNode(Hello hello, BooleanSupplier standing) {
    if (standing.getAsBoolean()) {
      listener.standings().watch(channel, standing);
      toLane(hello, Rights.NODE);
    } else {
      refuse("it no longer trusts this node's certificate");
    }
  }

  private void checked(Hello hello, Credentials credentials, Optional<Rights> rights) {
    if (rights.isPresent()) {
      signIn =
          new SignIn(
              listener.loop(),
              listener.authenticator(),
              Visitor.of(channel),
              credentials,
              rights.get());
      listener.standings().watch(channel, signIn::stands);
      toLane(hello, rights.get());
    } else {
      refuse(Credentials.WRONG);
    }
  }

  private void toLane(Hello hello, Rights rights) {
    channel.config().setAutoClose(true);
    Keepalive.OTHER.applyTo(channel);
    NettyNetwork lane =
        hello.lane() == Trunk.LANE ? listener.nextHome() : listener.lane(hello.lane());
    Kind kind = kindOf(hello, rights);
    if (lane == null) {
      refuse("it is not a node, or has no shard " + hello.lane());
    } else if (!listener.headcount().admit(channel, kind)) {
      refuse(
          kind == Kind.CLIENT
              ? "it has too many clients"
              : "its limit on open files is too low for the cluster's own links");
    } else if (hello.lane() != Trunk.LANE) {
      moveTo(lane.loop(), () -> lane.accept(channel, hello, rights, signIn, lane.listener()));
    } else if (channel.isActive()) {
      var session =
          lane.listener() == null ? null : new Session(channel, rights, lane, listener.shards());
      moveTo(lane.loop(), () -> lane.accept(channel, hello, rights, signIn, session));
    }
  }

  private static Kind kindOf(Hello hello, Rights rights) {
    if (!hello.staff() || !rights.include(Rights.ADMIN)) {
      return Kind.CLIENT;
    }
    return hello.lane() == Endpoint.CONTROL ? Kind.CONTROL : Kind.STAFF;
  }

  private void moveTo(NettyLoop target, Runnable install) {
    stopReading();
    stopDeadline();
    channel
        .deregister()
        .addListener(
            ignored -> {
              // The events that deregistering has queued must run before another thread owns it.
              listener.loop().execute(() -> register(target, install));
            });
  }

  private void register(NettyLoop target, Runnable install) {
    if (channel.isOpen()) {
      target
          .eventLoop()
          .register(channel)
          .addListener(
              registered -> {
                if (registered.isSuccess()) {
                  target.guarded(() -> arrive(install));
                }
              });
    } else {
      // It gave way while it belonged to no loop, so Netty won't free what its handlers hold.
      channel.pipeline().toMap().values().forEach(channel.pipeline()::remove);
    }
  }

  private void arrive(Runnable install) {
    ByteBuf early = takeHeld();
    channel.config().setAutoRead(true);
    install.run();
    if (channel.isOpen()) {
      channel.pipeline().context(this).fireChannelRead(early).fireChannelReadComplete();
      channel.pipeline().remove(this);
      if (inputEnded) {
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      }
    } else {
      early.release();
    }
  }

  private void refuse(String reason) {
    turnAway(Frames.writeRefusal(channel.alloc().buffer(), reason));
  }

  private void turnAway(ByteBuf farewell) {
    stopReading();
    channel.writeAndFlush(farewell).addListener(ChannelFutureListener.CLOSE);
  }

  private void stopReading() {
    decided = true;
    stopLooking();
    channel.config().setAutoRead(false);
  }

  private void startDeadline() {
    if (deadline == null) {
      deadline = listener.loop().schedule(HANDSHAKE_NANOS, channel::close);
    }
  }

  private void stopDeadline() {
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
  }

  private ByteBuf takeHeld() {
    ByteBuf bytes = held;
    held = Unpooled.EMPTY_BUFFER;
    return bytes;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (awaitedHandshake != null) {
      listener.handshakes().forget(awaitedHandshake);
    }
    stopDeadline();
    stopLooking();
    takeHeld().release();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      listener.loop().fail(cause);
    }
    if (!(forFront && cause instanceof IOException)) { // A reset also ends the input.
      channel.close();
    }
  }
}
