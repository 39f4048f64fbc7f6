package io.steadytail.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A link that this loop opened. It dials again until it is closed, and gives up on a socket whose
 * peer has gone silent. If the host has several addresses, it tries one more each tick, and keeps
 * the first socket that is welcomed.
 *
 * <p>Silence is counted in ticks of this loop rather than in time, so that a pause of this process
 * is not blamed on its peers.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel, which redials.
final class DialledLink implements Link {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int PING_AFTER_SENDING_TICKS = 3;
  private static final int PING_WHEN_IDLE_TICKS = 30;

  /** A large cluster has many. One that is in use notices a dead node much sooner. */
  private static final int TRUNK_IDLE_TICKS = 150;

  private static final int PONG_TICKS = 15;
  private static final int RECEIVING_GAP_TICKS = 3;
  private static final int CONNECT_TICKS = 10;
  private static final int HANDSHAKE_TICKS = 100;
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  // Both are well within the loop's budget, past which links would be closed.
  private static final long ROOM_BYTES = 36 << 20;
  private static final long BACKED_UP_ROOM_BYTES = 16 << 20;

  private final NettyNetwork network;
  private final NettyLoop loop;
  private final Endpoint to;
  private final Receiver receiver;

  private final List<Attempt> candidates = new ArrayList<>();
  private final Queue<Runnable> untried = new ArrayDeque<>();

  /** The socket that was welcomed. */
  private @Nullable Attempt attempt;

  private long backoffNanos = MIN_BACKOFF_NANOS;
  private boolean ended;

  DialledLink(NettyNetwork network, Endpoint to, Receiver receiver) {
    this.network = network;
    this.loop = network.loop();
    this.to = to;
    this.receiver = receiver;
  }

  @Override
  public boolean send(Message message) {
    Attempt current = attempt;
    if (current == null) {
      return false;
    }
    current.unanswered = true;
    current.announceGap();
    return current.write(message);
  }

  @Override
  public void hurry() {
    if (attempt != null && network.longGapNanos() > 0) {
      loop.execute(attempt::flush);
    }
  }

  @Override
  public boolean isUp() {
    return attempt != null && attempt.isOpen();
  }

  @Override
  public boolean isSending() {
    return attempt != null && attempt.unsentLargeBytes() > 0;
  }

  @Override
  public boolean isReceiving() {
    return attempt != null && attempt.midMessage && attempt.silentTicks <= RECEIVING_GAP_TICKS;
  }

  /** Only nodes accept links, and with TLS the handshake has checked that this is one. */
  @Override
  public Rights rights() {
    return Rights.NODE;
  }

  @Override
  public VersionRange versions() {
    return attempt == null ? network.versions() : attempt.versions();
  }

  @Override
  public void close() {
    ended = true;
    network.forget(this);
    dropCandidates();
    if (attempt != null) {
      attempt.flush();
      attempt.close();
    }
  }

  void tick() {
    if (attempt != null) {
      attempt.tick();
    } else if (!candidates.isEmpty()) {
      List.copyOf(candidates).forEach(Attempt::tick);
      tryNextAddress();
    }
  }

  boolean isTrunk() {
    return to.lane() == Trunk.LANE;
  }

  /** Asks the peer to show that it lives, unless it has been asked. */
  void ping() {
    if (attempt != null && isUp()) {
      attempt.ping();
    }
  }

  /** Where the socket leads. It must have connected. */
  InetSocketAddress peer() {
    return (InetSocketAddress) Objects.requireNonNull(attempt).channel.remoteAddress();
  }

  /** As the kernel measures it, or zero if the link has been too quiet to tell. */
  long recentQueueingNanos() {
    return attempt != null && isUp() && attempt.silentTicks <= 1
        ? Sockets.queueingNanos(attempt.channel)
        : 0;
  }

  @Override
  public void passOverAddress() {
    if (isUp()) {
      network.hosts().passOver(to.host(), peer().getAddress());
    }
  }

  /** Looking up a name, a password or an authority can block, so it happens away from the loop. */
  void dial() {
    boolean knowsCluster = network.cluster().get() != null;
    SideThreads.DIALLING.execute(
        () ->
            network
                .hosts()
                .find(to.host(), knowsCluster)
                .whenCompleteAsync(
                    (addresses, failure) ->
                        loop.execute(failure == null ? prepare(addresses) : () -> onUnknownName()),
                    SideThreads.DIALLING));
  }

  private void onUnknownName() {
    network.refused(to, "its name can't be looked up");
    lost();
  }

  private Runnable prepare(List<InetAddress> addresses) {
    try {
      Credentials credentials = latestCredentials();
      return () -> {
        addresses.forEach(address -> untried.add(() -> connect(address, credentials)));
        tryNextAddress();
      };
    } catch (RuntimeException failure) {
      return () -> {
        network.refused(to, "it can't be dialled: " + failure);
        lost();
      };
    }
  }

  /** The authorities are read last, so that a new password never meets older ones. */
  private @Nullable Credentials latestCredentials() {
    Credentials credentials = network.access().credentials();
    Tls tls = network.access().tls();
    if (tls != null) {
      tls.refreshIfClient();
    }
    return credentials;
  }

  private void tryNextAddress() {
    if (!untried.isEmpty()) {
      untried.remove().run();
    } else if (candidates.isEmpty()) {
      lost();
    }
  }

  private void dropCandidates() {
    untried.clear();
    List<Attempt> losers = List.copyOf(candidates);
    candidates.clear();
    losers.forEach(Attempt::close);
  }

  private void onSocketClosed(Attempt closed) {
    if (closed.welcomed) {
      lost();
    } else if (candidates.remove(closed)) {
      tryNextAddress();
    }
  }

  private void connect(InetAddress address, @Nullable Credentials credentials) {
    if (ended || loop.eventLoop().isShuttingDown()) {
      return;
    }
    Channel channel;
    try {
      channel = Sockets.newClient();
    } catch (ChannelException shortage) {
      network.refused(to, "no socket can be opened: " + shortage.getMessage());
      tryNextAddress();
      return;
    }
    Sockets.tune(channel);
    Tls tls = network.access().tls();
    if (tls != null) {
      channel.pipeline().addLast(tls.dial(channel.alloc(), to.host(), to.port()));
    }
    var candidate = new Attempt(channel, credentials);
    candidates.add(candidate);
    channel.pipeline().addLast(candidate);
    channel.closeFuture().addListener(ignored -> loop.execute(() -> onSocketClosed(candidate)));
    loop.eventLoop().register(channel);
    network.count(channel);
    channel
        .connect(new InetSocketAddress(address, to.port()))
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                network.unreachable(to);
                channel.close();
              }
            });
  }

  private static String explain(SSLException failure) {
    if (failure instanceof NotSslRecordException) {
      return "it does not use TLS";
    }
    return failure.getCause() instanceof CertificateException refused
        ? "TLS failed: its certificate is from an authority that is not trusted here, has expired,"
            + " or names another host ("
            + refused.getMessage()
            + ")"
        : "TLS failed: " + failure.getMessage();
  }

  private void lost() {
    attempt = null;
    if (!ended) {
      loop.schedule(loop.random().nextLong(backoffNanos / 2, backoffNanos), this::dial);
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
      receiver.onDown(this);
    }
  }

  /** One socket of the link. */
  private final class Attempt extends Connection {
    private final @Nullable Credentials signIn;
    private BooleanSupplier standing = () -> false;
    private boolean welcomed;
    private boolean unanswered;
    private boolean midMessage;
    private int silentTicks;
    private int unansweredTicks;
    private int ticksSincePing = -1;

    Attempt(Channel channel, @Nullable Credentials signIn) {
      super(network, channel, true);
      this.signIn = signIn;
    }

    /** Without TLS nothing shows who is listening, and no node would ask for a password. */
    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (network.access().tls() == null) {
        sayHello(null);
      }
    }

    /** The password goes only to a node: the same authority signs for gateways, and for others. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        if (Tls.peerIsNode(channel)) {
          standing = Objects.requireNonNull(network.access().tls()).standingOf(channel);
          network.standings().watch(channel, standing);
          ifTrusted(() -> sayHello(signIn));
        } else {
          object("its certificate is not a node's");
        }
      }
    }

    /** Links close a few at a time, and no password may leave on one that awaits its turn. */
    private void ifTrusted(Runnable tell) {
      if (!standing.getAsBoolean()) {
        object("its certificate is no longer trusted");
      } else if (isOpen()) {
        tell.run();
      }
    }

    private void sayHello(@Nullable Credentials credentials) {
      new Hello(
              network.versions(),
              tellCluster(),
              to.lane(),
              to.node(),
              network.isStaff(),
              credentials)
          .write(output());
    }

    /** Starts a batch by saying when the next one is due, so that replies can wait for it. */
    void announceGap() {
      if (output.isEmpty() && isOpen() && output.unsentBytes() == 0) {
        long gap = network.longGapNanos();
        if (gap > 0) {
          Frames.writeNextBatch(output(), gap);
        }
      }
    }

    void tick() {
      silentTicks++;
      if (!welcomed) {
        if (silentTicks > (channel.isActive() ? HANDSHAKE_TICKS : CONNECT_TICKS)) {
          close();
        }
      } else if (ticksSincePing >= 0) {
        if (++ticksSincePing > PONG_TICKS) {
          close();
        }
      } else if (silentTicks > (isTrunk() ? TRUNK_IDLE_TICKS : PING_WHEN_IDLE_TICKS)
          || (unanswered && ++unansweredTicks > PING_AFTER_SENDING_TICKS)) {
        ping();
      }
    }

    void ping() {
      if (ticksSincePing < 0) {
        ticksSincePing = 0;
        Frames.writeSignal(output(), Frames.PING);
      }
    }

    @Override
    void onInput(boolean midFrame) {
      midMessage = midFrame;
      silentTicks = 0;
      unansweredTicks = 0;
      ticksSincePing = -1;
    }

    @Override
    void showLife() {
      if (welcomed && output.unsentBytes() == 0) {
        Frames.writeSignal(output(), Frames.PING);
      }
    }

    @Override
    void onMessage(Message message) {
      unanswered = false;
      if (welcomed) {
        receiver.onMessage(DialledLink.this, message);
      } else {
        object("it skipped the handshake");
      }
    }

    @Override
    void onSignal(int signal, ByteBuf fields) {
      switch (signal) {
        case Frames.PONG -> unanswered = false;
        case Frames.REFUSED -> object(Frames.readRefusal(fields));
        case Frames.WELCOME -> onWelcome(Welcome.read(fields));
        case Frames.SIGN_IN_AGAIN -> signInAgain();
        default -> throw new IllegalArgumentException("unexpected signal " + signal);
      }
    }

    /** As with the hello, only a node is told, and the password is looked up away from the loop. */
    private void signInAgain() {
      if (!welcomed || network.access().tls() == null) {
        throw new IllegalArgumentException("a password is asked for out of turn");
      }
      SideThreads.DIALLING.execute(() -> loop.execute(prepareSignIn()));
    }

    private Runnable prepareSignIn() {
      try {
        Credentials latest = Objects.requireNonNull(latestCredentials());
        return () -> ifTrusted(() -> Frames.writeSignIn(output(), latest));
      } catch (RuntimeException failure) {
        return () -> object("there is no password to sign in with again: " + failure);
      }
    }

    private void onWelcome(Welcome welcome) {
      if (!welcome.versions().equals(network.versions().sharedWith(welcome.versions()))) {
        object("it chose " + welcome.versions().describe() + ", against the offer");
      } else if (candidates.contains(this) && acceptCluster(welcome.cluster())) {
        agreeOn(welcome.versions());
        network.welcomed(to, welcome.granted());
        welcomed = true;
        attempt = this;
        candidates.remove(this);
        dropCandidates();
        network.hosts().worked(to.host(), peer().getAddress());
        backoffNanos = MIN_BACKOFF_NANOS;
        loop.guarded(() -> receiver.onUp(DialledLink.this));
      }
    }

    @Override
    void onObjection(String reason) {
      backoffNanos = MAX_BACKOFF_NANOS;
      network.refused(to, reason);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // Not a switch on types, which takes milliseconds to link just when a peer has died.
      if (cause.getCause() instanceof SSLException failure) {
        onObjection(explain(failure));
      }
      super.exceptionCaught(context, cause);
    }

    @Override
    void onClosed() {
      // The channel's close future reports this, for sockets that never connected too.
    }

    /** Links that are backed up wait first, so that a frozen peer leaves room for the others. */
    @Override
    boolean holdsBackLarge(long unsentBytes) {
      if (loop.buffers().heldBytes() < (unsentBytes > 0 ? BACKED_UP_ROOM_BYTES : ROOM_BYTES)
          || (unsentBytes == 0 && loop.valueRoom().fitsBesideUploads())) {
        return false;
      }
      loop.valueRoom().onHeldBack();
      return true;
    }

    @Override
    boolean shouldPause(long unsentBytes, long largeBytes) {
      return false;
    }
  }
}
