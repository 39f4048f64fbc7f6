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
import io.steadytail.redis.pipeline.Window;
import io.steadytail.redis.pipeline.WriteGuard;
import io.steadytail.transport.ClientSocket;
import io.steadytail.transport.ReadSizes;
import java.io.IOException;
import java.net.InetSocketAddress;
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
    implements Admission.Holder, Instance.Buffers, Output.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private static final int MAX_BACKLOG_BYTES = 256 << 10;

  private final Channel channel;
  private final Loop loop;
  private final Session session;
  private final Admission.Ticket ticket;
  private final InputPace.Place pace;
  private final StallWatch stalls;
  private final Linger linger;
  private final Pipeline pipeline;
  private final Window window;
  private final Intake intake;
  private final Output output;
  private final Refusals refusals;
  private final StaleWrites staleWrites;
  private final WalkWatch walks;
  private final Runnable turn = this::turn;

  private boolean turnDue;
  private boolean inputEnded;
  private boolean closed;

  Connection(
      Channel channel,
      Loop loop,
      Operations operations,
      MapSource maps,
      Session session,
      Admission admission,
      InputPace inputPace,
      Pulse pulse,
      Runnable beat) {
    this.channel = channel;
    this.loop = loop;
    this.session = session;
    this.ticket = admission.open(this);
    this.pace = inputPace.open(this::onCalled);
    this.stalls = new StallWatch(loop, this::onStall);
    this.linger = new Linger(channel, loop);
    var socket = new ClientSocket(channel);
    var guard = new WriteGuard(pulse, socket::hasClosed, socket.receiveBufferBytes());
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
    this.window = pipeline.window();
    this.intake = new Intake(session, pipeline, ticket, new OutageWatch(maps, operations));
    this.output = new Output(channel, loop, pipeline, session, ticket, stalls, this);
    session.onMessages(this::wake);
    pipeline.publishBy(session::publish);
    this.refusals = new Refusals(loop, socket, session, intake, pipeline, output, pace, this);
    this.staleWrites =
        new StaleWrites(channel, loop, guard, pulse, beat, intake, pipeline, this::wake);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    ReadSizes.keepLeastWhile(channel, () -> pace.isCrowded() && intake.grantedBytes() == 0);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) { // Some clients send no FIN until their alert is answered.
      tls.sslCloseFuture().addListener(_ -> loop.execute(this::onInputEnded));
    }
  }

  /** Returns whether its writes are now cancelled. */
  boolean onStandstill(long lengthNanos) {
    return staleWrites.onStandstill(lengthNanos);
  }

  /** To its client, a long wait to refuse is no different from a standstill. */
  private void onCalled(long waitedNanos) {
    if (refusals.areOn() && waitedNanos > Pulse.STANDSTILL_NANOS) {
      onStandstill(waitedNanos);
    }
    refuseBetweenTurns();
    wake();
  }

  /** Call it just before its first input. */
  void onArrival() {
    staleWrites.onArrival();
  }

  /** Closes once every command that has arrived is answered. */
  void leave(String why, long sinceNanos) {
    refusals.leave(why, sinceNanos);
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
    return output.unsentBytes();
  }

  @Override
  public long totalBytes() {
    return intake.queuedBytes() + intake.grantedBytes() + window.heldBytes() + output.unsentBytes();
  }

  @Override
  public void shedInput() {
    refusals.begin(waitsForReader());
    refuseBetweenTurns();
    wake();
  }

  /** Every other socket may be read before its next turn, so the answers count at once. */
  private void refuseBetweenTurns() {
    try {
      refusals.refuseInputAtOnce();
    } catch (RuntimeException bug) {
      closeFor(bug);
    }
    countMemory();
  }

  private void countMemory() {
    ticket.setAwaitsClient(awaitsClient() || window.isOverfull());
    ticket.hold(intake.grantedBytes(), window.heldBytes() + output.unsentBytes());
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
      staleWrites.onInput(bytes.readableBytes());
      intake.add(bytes);
      pipeline.onInput();
      refusals.onInput();
      if (pace.isCrowded() && intake.hasMuchToParse()) {
        pace.waitIfCrowded();
        channel.config().setAutoRead(false);
      }
      if (refusals.areOn()) {
        refuseBetweenTurns();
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
    staleWrites.beforeTurn();
    boolean wrote = sendReplies();
    try {
      startCommands();
      if (!wrote && output.isIdle()) {
        staleWrites.onNoOutput();
      }
    } catch (RuntimeException bug) {
      closeFor(bug);
    }
    wrote |= sendReplies();
    turnDue = false;
    if (inputEnded && walks.watch()) {
      output.noticeReset();
    }
    staleWrites.update(output.isIdle()); // Before the client can answer these replies.
    if (staleWrites.areCancelledForGood()) {
      leave(Failures.STOOD_STILL, loop.nowNanos());
    }
    if (wrote) {
      linger.onTraffic();
      output.flush();
    }
    if (wrote || !output.isIdle()) {
      staleWrites.onOutput();
    }
    if (!closed) {
      prepareNextTurn();
    }
  }

  private void startCommands() {
    ticket.beginTurn();
    if (!output.isStuck() && !refusals.keepRepliesBack()) {
      pipeline.resumeHead();
      if (!refusals.areOn() && !ticket.isStopped()) {
        intake.admit();
      }
    }
    if (ticket.endTurn()) {
      refusals.onWaitedTooLong();
    }
    refusals.refuseInput();
    pipeline.run();
  }

  private boolean sendReplies() {
    return !refusals.keepRepliesBack() && output.sendReplies();
  }

  @Override
  public void onSent() {
    linger.onTraffic();
    if (!closed) {
      prepareNextTurn();
    }
  }

  private void prepareNextTurn() {
    if (refusals.endAtThisPause()) {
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
    refusals.endIfDone();
    if (!refusals.areOn() && !intake.hasRequests()) {
      pace.leave();
    }
    countMemory();
    if (!refusals.areOn() && !closed) {
      ticket.queue(intake.queuedBytes(), !waitsForReader());
    }
    if (closed) {
      return;
    }
    if (canProceed()) {
      wake();
    }
    boolean reading = wantsInput();
    channel.config().setAutoRead(reading && !pace.waits());
    output.watchReader(!reading || (ending && session.isAnonymous()));
    stalls.watch(awaitsClient());
  }

  private boolean isDone() {
    return pipeline.isUnheard() ? !pipeline.hasWrites() : pipeline.isEmpty() && output.isIdle();
  }

  private boolean canProceed() {
    if (pipeline.canStart() || (refusals.areOn() && intake.hasRequests() && !pace.waits())) {
      return true;
    }
    boolean canAdmit = intake.hasRequests() && pipeline.hasRoom() && !ticket.mustRepay();
    return !output.isStuck()
        && !refusals.keepRepliesBack()
        && (output.canSend() || (!ticket.isWaiting() && (canAdmit || pipeline.headWaits())));
  }

  /** While it waits for a turn it reads ahead, so that what has waited too long is at hand. */
  private boolean wantsInput() {
    if (!intake.hasRequests() || (output.isDeaf() && !session.isAnonymous())) {
      return true;
    }
    return !ticket.awaitsMuchMemory() && intake.queuedBytes() < MAX_BACKLOG_BYTES;
  }

  /** Whether its input piles up because the client does not read. */
  private boolean waitsForReader() {
    return output.isDeaf() || output.isStuck() || (!output.isIdle() && ticket.mustRepay());
  }

  private boolean awaitsClient() {
    return !output.isIdle() || (intake.grantedBytes() > 0 && !intake.hasRequests());
  }

  private void closeAfterReplies() {
    if (inputEnded || pipeline.isUnheard()) {
      close();
    } else {
      release();
      linger.start();
    }
  }

  @Override
  public void close() {
    release();
    channel.close();
  }

  private void release() {
    if (closed) {
      return;
    }
    closed = true;
    intake.clear();
    pipeline.abandon();
    stalls.watch(false);
    output.stop();
    pace.leave();
    ticket.close();
  }
}
