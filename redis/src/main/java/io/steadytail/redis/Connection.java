package io.steadytail.redis;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.steadytail.client.Operations;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.redis.command.Session;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.OutageWatch;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.resp.Resp;
import io.steadytail.transport.Presence;
import io.steadytail.transport.Pulse;
import io.steadytail.transport.Silence;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one client's bytes through its parser and pipeline, one window and one flush a turn.
 *
 * <p>Backpressure runs backwards: unsent replies stop the pipeline, and a full pipeline stops the
 * reading. Many clients send a whole batch before they read any reply, so while replies are stuck
 * the reading goes on, or both sides would wait for ever. Input that finds no room is refused.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class Connection extends ChannelInboundHandlerAdapter implements Admission.Holder {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private static final int MAX_UNSENT_BYTES = 2 << 20;
  private static final int MAX_BACKLOG_BYTES = 256 << 10;
  private static final long DEAF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int BATCH_END_CHECKS = 20;
  private static final long MAX_STUCK_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** How long a client has to come to a pause, once the process is stopping. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a stop may keep replies back. They must be out well before the process ends. */
  private static final long MOST_KEPT_BACK_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final String STOPPING = Failures.refused(Failures.STOPPING);
  private static final String OVERLOADED =
      Failures.refused("this server has more commands waiting than it can serve in time");
  private static final String UNREAD =
      "ERR not applied: commands sent ahead of unread replies are over the limit of 64 MiB";

  private final Channel channel;
  private final Loop loop;
  private final Session session;
  private final Admission.Ticket ticket;
  private final StallWatch stalls;
  private final Linger linger;
  private final Presence presence;
  private final Pipeline pipeline;
  private final WriteHold hold;
  private final WalkWatch walks;
  private final EarlyByte early = new EarlyByte();
  private final Intake intake;
  private final Runnable turn = this::turn;

  private long unsentBytes;
  private long reads;
  private boolean turnDue;
  private boolean leaving;
  private boolean repliesOverdue;
  private boolean inputEnded;
  private boolean closed;

  /** It has stopped reading, perhaps until it has sent more. A slow reader is held back instead. */
  private boolean deaf;

  private Loop.@Nullable Timer stuck;
  private Loop.@Nullable Timer batchEnd;

  /** The error that its input gets for now. */
  private @Nullable String refusal;

  Connection(
      Channel channel,
      Loop loop,
      Operations operations,
      MapSource maps,
      Session session,
      Admission admission,
      Pulse pulse) {
    this.channel = channel;
    this.loop = loop;
    this.session = session;
    this.ticket = admission.open(this);
    this.stalls = new StallWatch(loop, this::onStall);
    this.linger = new Linger(channel, loop);
    this.presence = new Presence(channel, pulse);
    var client = (InetSocketAddress) channel.remoteAddress();
    this.pipeline =
        new Pipeline(
            loop,
            operations,
            ticket,
            session::speaksResp3,
            presence::awaits,
            this::wake,
            slow -> session.logSlow(slow, client));
    this.hold = new WriteHold(loop, presence, new Silence(channel, pulse), pipeline, this::wake);
    this.walks = new WalkWatch(loop, presence, pipeline, this::wake);
    this.intake = new Intake(session, pipeline, ticket, new OutageWatch(maps, operations));
  }

  /**
   * Closes once every command that has arrived is answered. Were it to close within a batch,
   * redis-py's cluster client would send all of that again, the applied commands too. Within a
   * transaction, Lettuce would send the rest, which would then run without the first part.
   */
  void leave() {
    leaving = true;
    loop.schedule(GRACE_NANOS, this::refuseTheRest);
    loop.schedule(MOST_KEPT_BACK_NANOS, this::releaseReplies);
    wake();
  }

  private void releaseReplies() {
    repliesOverdue = true;
    wake();
  }

  private void refuseTheRest() {
    pipeline.stop();
    if (pipeline.awaitsSession()) {
      session.end();
    } else {
      refusal = STOPPING;
    }
    wake();
  }

  /**
   * A write gives back what it set aside as it ends. Only a postponed call lets a client delay
   * that.
   */
  private void onStall() {
    if (ticket.othersWaitForMemory()
        || (ticket.othersWaitForItsAside() && pipeline.hasPostponed())) {
      evict("it has stalled for 2 s, and others wait for its buffers");
    }
  }

  @Override
  public void shedInput() {
    if (refusal == null) {
      refusal = waitsForReader() ? UNREAD : OVERLOADED;
    }
    refuseBetweenTurns(refusal);
    wake();
  }

  private void refuseInput(String error) {
    long queuedBytes = intake.queuedBytes();
    try {
      if (intake.hasRequests() && isNotWorthRefusing()) {
        close(); // A crowd that has left can leave more input than the loop parses in seconds.
      } else if (!intake.refuse(error)) {
        evict("buffers are full, and it sends commands while it signs in");
      } else {
        ticket.refused(queuedBytes - intake.queuedBytes());
      }
    } catch (RuntimeException bug) {
      closeFor(bug);
    }
  }

  /**
   * A client that seems to have given up may yet read, so it is refused while that is cheap. In a
   * stop it always is, since it may then send again whatever was not answered.
   */
  private boolean isNotWorthRefusing() {
    return presence.isReset()
        || (!leaving
            && ticket.refusalsHoldUpTheLoop()
            && !presence.isInDoubt()
            && !presence.awaits());
  }

  /** Every other socket may be read before its next turn, so the answers count at once. */
  private void refuseBetweenTurns(String error) {
    refuseInput(error);
    countMemory();
  }

  private void countMemory() {
    ticket.setAwaitsClient(awaitsClient() || pipeline.isOverfull());
    ticket.hold(intake.grantedBytes(), pipeline.heldBytes() + unsentBytes);
  }

  /** Whatever a client's bytes provoke may cost its connection, but never the process. */
  private void closeFor(RuntimeException bug) {
    LOG.error("A Redis command failed unexpectedly", bug);
    close();
  }

  @Override
  public void evict(String why) {
    LOG.warn("Closing the Redis connection from {}: {}", channel.remoteAddress(), why);
    close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    linger.onTraffic();
    if (closed || session.hasEnded()) {
      bytes.release();
    } else {
      int length = bytes.readableBytes();
      stalls.moved(length);
      intake.add(bytes);
      pipeline.onInput();
      hold.onInput(length);
      reads++;
      if (refusal != null) {
        refuseBetweenTurns(refusal);
      } else {
        ticket.queue(intake.queuedBytes(), !waitsForReader());
        if (intake.queuedBytes() >= Admission.SMALL_BYTES && ticket.othersWaitForMemory()) {
          channel.config().setAutoRead(false); // It may have to wait too, and should hold little.
        }
      }
      wake();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      presence.look();
      if (closed) {
        channel.close();
      }
      wake();
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close();
    context.fireChannelInactive();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      close();
    } else {
      evict(cause.toString());
    }
  }

  @Override
  public void wake() {
    if (!turnDue) {
      turnDue = true;
      loop.execute(turn);
    }
  }

  private void turn() {
    if (closed) {
      return;
    }
    boolean wrote = sendReplies();
    hold.check();
    try {
      startCommands();
    } catch (RuntimeException bug) {
      closeFor(bug);
    }
    wrote |= sendReplies();
    turnDue = false;
    hold.awaitClose();
    wrote |= sendOpening();
    if (wrote) {
      if (!pipeline.isEmpty() || intake.hasRequests()) {
        presence.look();
      }
      channel.flush();
    }
    if (inputEnded && walks.isForNobody()) {
      close();
    }
    if (!closed) {
      prepareNextTurn();
    }
  }

  private void startCommands() {
    if (!isStuck() && !keepsRepliesBack()) {
      pipeline.resumeHead();
      if (refusal == null && !ticket.isStopped()) {
        intake.admit();
      }
    }
    if (ticket.endTurn()) {
      pipeline.refusePostponed(Resp.error(OVERLOADED));
      refusal = refusal == null ? OVERLOADED : refusal;
    }
    if (refusal != null) {
      refuseInput(refusal);
    }
    pipeline.run();
  }

  private boolean sendReplies() {
    long roomBytes = keepsRepliesBack() || awaitsSocket() ? 0 : MAX_UNSENT_BYTES - unsentBytes;
    ByteBuf replies = pipeline.takeReplies(channel.alloc(), roomBytes);
    if (replies == null) {
      return false;
    } else if (!early.trim(replies)) {
      channel.writeAndFlush(replies);
      close();
      return false;
    }
    send(replies, true);
    return true;
  }

  private boolean sendOpening() {
    if (unsentBytes > 0 || early.isOut()) {
      return false;
    }
    // A walk may end minutes after its first byte was taken, so that vouches for no later write.
    return sendEarly(hold.ask(), true) || (inputEnded && sendEarly(walks.ask(), false));
  }

  private boolean sendEarly(byte opening, boolean vouches) {
    if (opening == Call.NO_OPENING) {
      return false;
    }
    early.onSent(opening);
    send(channel.alloc().ioBuffer(1).writeByte(opening), vouches);
    return true;
  }

  /** Taking bytes that {@code vouch} shows that the client still waits for its writes. */
  private void send(ByteBuf replies, boolean vouch) {
    int bytes = replies.capacity();
    unsentBytes += bytes;
    stalls.write(channel, replies).addListener(write -> onSent(bytes, vouch, write.isSuccess()));
  }

  private void onSent(int bytes, boolean vouch, boolean success) {
    unsentBytes -= bytes;
    if (vouch) {
      presence.onSent();
    }
    linger.onTraffic();
    stalls.moved(bytes);
    ticket.progressed();
    stopStuckTimer();
    deaf = false;
    if (!success) {
      close();
    } else if (!closed) {
      prepareNextTurn();
    }
  }

  private void prepareNextTurn() {
    if (leaving && refusal == null && isAtAPause()) {
      session.end();
    }
    if (session.hasEnded()) {
      intake.clear();
    }
    boolean ending = session.hasEnded() || inputEnded;
    if (ending && !intake.hasRequests() && pipeline.isEmpty() && unsentBytes == 0) {
      closeAfterReplies();
      return;
    }
    if (refusesBatch()) {
      if (unsentBytes == 0 && batchEnd == null) {
        awaitEndOfBatch(BATCH_END_CHECKS);
      }
    } else if (!intake.hasRequests()) {
      refusal = null;
    }
    countMemory();
    if (refusal == null && !closed) {
      ticket.queue(intake.queuedBytes(), !waitsForReader());
    }
    if (closed) {
      return;
    }
    if (canProceed()) {
      wake();
    }
    boolean reading = wantsInput();
    channel.config().setAutoRead(reading);
    if (reading && !ending) {
      stopStuckTimer();
    } else if (stuck == null && unsentBytes > 0) {
      stuck = loop.schedule(deaf ? MAX_STUCK_NANOS : DEAF_NANOS, this::onStuck);
    }
    stalls.watch(awaitsClient());
  }

  private boolean isAtAPause() {
    return intake.isBetweenRequests() && pipeline.isEmpty() && !session.isInTransaction();
  }

  private boolean refusesBatch() {
    return UNREAD.equals(refusal) || STOPPING.equals(refusal);
  }

  private boolean keepsRepliesBack() {
    return refusesBatch() && !repliesOverdue;
  }

  /**
   * The client has begun to read, but the last of its batch may still be in the sockets. Its
   * replies are held back until that has been refused too, so that it sends nothing new meanwhile.
   */
  private void awaitEndOfBatch(int checksLeft) {
    long before = reads;
    Runnable check =
        () -> {
          if (intake.hasRequests() || (reads != before && checksLeft > 0)) {
            awaitEndOfBatch(checksLeft - 1);
          } else {
            batchEnd = null;
            refusal = null;
            if (pipeline.isStopping() && session.isInTransaction()) {
              loop.schedule(GRACE_NANOS, this::refuseTheRest);
            } else if (pipeline.isStopping()) {
              session.end();
            }
            wake();
          }
        };
    batchEnd = loop.schedule(DEAF_NANOS, check);
  }

  private void onStuck() {
    stuck = null;
    if (deaf) {
      evict("it has read no reply for 30 s");
    } else {
      deaf = true;
      wake();
    }
  }

  private boolean canProceed() {
    if (pipeline.canStart() || (refusal != null && intake.hasRequests())) {
      return true;
    }
    boolean canAdmit = intake.hasRequests() && pipeline.hasRoom() && !ticket.mustRepay();
    return !isStuck()
        && !keepsRepliesBack()
        && ((pipeline.hasReplies() && !awaitsSocket())
            || (!ticket.isWaiting() && (canAdmit || pipeline.headWaits())));
  }

  /** While it waits for a turn it reads ahead, so that what has waited too long is at hand. */
  private boolean wantsInput() {
    if (!intake.hasRequests() || (deaf && !session.isAnonymous())) {
      return true;
    }
    return (!ticket.awaitsMuchMemory() && intake.queuedBytes() < MAX_BACKLOG_BYTES)
        || (hold.needsInput() && ticket.maySeekAClose(intake.queuedBytes()));
  }

  /** Whether its input piles up because the client does not read. */
  private boolean waitsForReader() {
    return deaf || isStuck() || (unsentBytes > 0 && ticket.mustRepay());
  }

  private boolean awaitsClient() {
    return unsentBytes > 0 || (intake.grantedBytes() > 0 && !intake.hasRequests());
  }

  /** Packed replies would take far more memory in the socket's queue. */
  private boolean awaitsSocket() {
    return unsentBytes > 0 && pipeline.hasLongRunNext();
  }

  private boolean isStuck() {
    return unsentBytes >= MAX_UNSENT_BYTES;
  }

  private void stopStuckTimer() {
    if (stuck != null) {
      stuck.cancel();
      stuck = null;
    }
  }

  private void closeAfterReplies() {
    if (inputEnded) {
      close();
    } else {
      release();
      linger.start();
    }
  }

  private void close() {
    release();
    channel.close();
  }

  private void release() {
    if (closed) {
      return;
    }
    closed = true;
    stopStuckTimer();
    intake.clear();
    pipeline.abandon();
    stalls.watch(false);
    ticket.close();
  }
}
