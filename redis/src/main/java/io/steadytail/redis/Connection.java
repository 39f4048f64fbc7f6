package io.steadytail.redis;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandler;
import io.steadytail.client.Operations;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.redis.command.Instance;
import io.steadytail.redis.command.Session;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.OutageWatch;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.pipeline.Pulse;
import io.steadytail.redis.pipeline.WriteGuard;
import io.steadytail.redis.resp.Resp;
import io.steadytail.transport.ClientSocket;
import io.steadytail.transport.LostClientWatch;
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
 *
 * <p>Commands that have arrived run even if the client has closed or reset the connection. Only the
 * {@link WriteGuard} cancels them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in onSent.
final class Connection extends ChannelInboundHandlerAdapter
    implements Admission.Holder, Instance.Buffers {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private static final int MAX_UNSENT_BYTES = 2 << 20;
  private static final int MAX_BACKLOG_BYTES = 256 << 10;
  private static final long DEAF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int BATCH_END_CHECKS = 20;
  private static final long MAX_STUCK_NANOS = TimeUnit.SECONDS.toNanos(30);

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
  private final ClientSocket socket;
  private final LostClientWatch lostClient;
  private final Pulse pulse;
  private final Runnable beat;
  private final WriteGuard guard;
  private final Pipeline pipeline;
  private final WalkWatch walks;
  private final CloseProbe probe;
  private final Departure departure;
  private final Intake intake;
  private final Runnable turn = this::turn;

  private long unsentBytes;
  private long reads;
  private boolean turnDue;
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
      Pulse pulse,
      Runnable beat) {
    this.channel = channel;
    this.loop = loop;
    this.session = session;
    this.ticket = admission.open(this);
    this.stalls = new StallWatch(loop, this::onStall);
    this.linger = new Linger(channel, loop);
    this.socket = new ClientSocket(channel);
    this.lostClient = new LostClientWatch(loop, socket, this::close);
    this.pulse = pulse;
    this.beat = beat;
    this.guard = new WriteGuard(pulse, socket::hasClosed);
    var client = (InetSocketAddress) channel.remoteAddress();
    this.pipeline =
        new Pipeline(
            loop,
            operations,
            ticket,
            session::speaksResp3,
            guard,
            this::wake,
            session.traffic(),
            slow -> session.logSlow(slow, client));
    this.walks = new WalkWatch(loop, pipeline, this::wake);
    this.probe = new CloseProbe(loop, socket, guard, pipeline, this::wake);
    this.departure = new Departure(loop, session, pipeline, error -> refusal = error, this::wake);
    this.intake = new Intake(session, pipeline, ticket, new OutageWatch(maps, operations));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) { // Some clients send no FIN until their alert is answered.
      tls.sslCloseFuture().addListener(_ -> loop.execute(this::onInputEnded));
    }
  }

  /**
   * Returns whether its writes are now cancelled. A connection with nothing to write, and nothing
   * unread, can hold no old command.
   */
  boolean onStandstill(long lengthNanos) {
    if (!intake.isBetweenRequests() || pipeline.hasWrites() || socket.mayHaveUnread()) {
      guard.onStandstill(lengthNanos, intake.queuedBytes());
      probe.onStandstill(intake.queuedBytes());
      wake();
    }
    return guard.isCancelled();
  }

  /** Call it just before its first input. */
  void onArrival() {
    if (guard.onArrival(socket::firstInputWaitNanos)) {
      loop.execute(() -> probe.onStandstill(intake.queuedBytes())); // Before its first turn.
    }
  }

  /** Closes once every command that has arrived is answered. */
  void leave(String why, long sinceNanos) {
    departure.begin(why, sinceNanos);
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
  public long queuedBytes() {
    return intake.queuedBytes();
  }

  @Override
  public long unsentBytes() {
    return unsentBytes;
  }

  @Override
  public long totalBytes() {
    return intake.queuedBytes() + intake.grantedBytes() + pipeline.heldBytes() + unsentBytes;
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
        session.end(); // The commands before are still answered.
        intake.clear();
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
   * A crowd can send more than the loop parses in seconds. A client that has closed may yet read,
   * so it is refused while that is cheap.
   */
  private boolean isNotWorthRefusing() {
    if (noticeReset()) {
      return true;
    } else if (departure.hasBegun()) {
      return departure.discardsInput();
    }
    return ticket.refusalsHoldUpTheLoop() && socket.hasClosed();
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
      stalls.moved(bytes.readableBytes());
      guard.onInput(bytes.readableBytes());
      intake.add(bytes);
      pipeline.onInput();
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
      onInputEnded();
    }
    context.fireUserEventTriggered(event);
  }

  private void onInputEnded() {
    inputEnded = true;
    pipeline.onInputEnded();
    if (closed) {
      channel.close();
    }
    wake();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close();
    context.fireChannelInactive();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      pipeline.onUnheard();
      onInputEnded();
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
    if (pulse.isOverdue()) {
      beat.run(); // Input can come before the timer, and no write may start unawares.
    }
    probe.check();
    boolean wrote = sendReplies();
    try {
      startCommands();
      if (probe.needsOutput() && !wrote && unsentBytes == 0) {
        // No part of a write's reply may go ahead of its outcome, so an error has to serve.
        pipeline.refuseHeldHead();
      }
    } catch (RuntimeException bug) {
      closeFor(bug);
    }
    wrote |= sendReplies();
    turnDue = false;
    if (inputEnded && walks.watch()) {
      noticeReset();
    }
    updateGuard(); // Before the client can answer these replies.
    if (wrote) {
      channel.flush();
    }
    if (wrote || unsentBytes > 0) {
      probe.onOutput();
    }
    if (!closed) {
      prepareNextTurn();
    }
  }

  private void updateGuard() {
    if (guard.isBehind() && awaitsNoWrite()) {
      guard.onProgress();
    }
    if (guard.isCancelledForGood()) {
      leave(Failures.STOOD_STILL, loop.nowNanos());
    } else if (guard.isCancelled() && isAtAPause() && !socket.mayHaveUnread()) {
      guard.onCaughtUp();
    }
  }

  /** Whatever is left waits for the client, or behind other commands. */
  private boolean awaitsNoWrite() {
    return !pipeline.isWriting()
        && !(probe.isOn() && pipeline.holdsHead() && unsentBytes == 0)
        && !(channel.config().isAutoRead() && socket.mayHaveUnread());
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
    } else if (pipeline.isUnheard()) {
      replies.release();
      ticket.progressed();
      return false;
    }
    send(replies);
    return true;
  }

  private boolean noticeReset() {
    if (socket.isReset()) {
      pipeline.onUnheard();
    }
    return pipeline.isUnheard();
  }

  private void send(ByteBuf replies) {
    int bytes = replies.capacity();
    unsentBytes += bytes;
    lostClient.onSending();
    stalls.write(channel, replies).addListener(write -> onSent(bytes, write.isSuccess()));
  }

  private void onSent(int bytes, boolean success) {
    unsentBytes -= bytes;
    linger.onTraffic();
    stalls.moved(bytes);
    ticket.progressed();
    stopStuckTimer();
    deaf = false;
    if (!success) {
      pipeline.onUnheard();
    }
    if (!closed) {
      prepareNextTurn();
    }
  }

  private void prepareNextTurn() {
    if (departure.hasBegun() && refusal == null && isAtAPause()) {
      session.end();
    }
    if (session.hasEnded()) {
      intake.clear();
    }
    boolean ending = session.hasEnded() || inputEnded;
    if (ending && !intake.hasRequests() && isDone()) {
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

  private boolean isDone() {
    return pipeline.isUnheard() ? !pipeline.hasWrites() : pipeline.isEmpty() && unsentBytes == 0;
  }

  private boolean isAtAPause() {
    return intake.isBetweenRequests() && pipeline.isEmpty() && !session.isInTransaction();
  }

  private boolean refusesBatch() {
    return UNREAD.equals(refusal) || departure.isFarewell(refusal);
  }

  private boolean keepsRepliesBack() {
    return refusesBatch() && !departure.repliesAreOverdue();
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
            departure.onBatchEnded();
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
    return !ticket.awaitsMuchMemory() && intake.queuedBytes() < MAX_BACKLOG_BYTES;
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
    if (inputEnded || pipeline.isUnheard()) {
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
    lostClient.stop();
    ticket.close();
  }
}
