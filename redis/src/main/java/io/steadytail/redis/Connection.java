package io.steadytail.redis;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.steadytail.client.Operations;
import io.steadytail.core.Loop;
import io.steadytail.redis.command.Session;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.resp.Request;
import io.steadytail.redis.resp.RequestParser;
import io.steadytail.redis.resp.Resp;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one client's bytes through its parser and pipeline, one window and one flush a turn.
 *
 * <p>Backpressure runs backwards: unsent replies stop the pipeline, and a full pipeline stops the
 * reading. Many clients send a whole batch before they read any reply, so while replies are stuck
 * the backlog may grow further, or both sides would wait for ever.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private static final int MAX_UNSENT_BYTES = 2 << 20;
  private static final int MAX_BACKLOG_BYTES = 256 << 10;
  private static final int MAX_STUCK_BACKLOG_BYTES = 16 << 20;
  private static final long MAX_STUCK_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Channel channel;
  private final Loop loop;
  private final Session session;
  private final SharedMemory.Share memory;
  private final StallWatch stalls;
  private final Pipeline pipeline;
  private final RequestParser parser = new RequestParser();
  private final Unparsed backlog = new Unparsed();
  private final Runnable turn = this::turn;

  private long commandBytes;
  private long unsentBytes;
  private boolean turnDue;
  private boolean inputEnded;
  private boolean closed;
  private Loop.@Nullable Timer stuck;

  Connection(
      Channel channel, Loop loop, Operations operations, Session session, SharedMemory shared) {
    this.channel = channel;
    this.loop = loop;
    this.session = session;
    this.memory =
        shared.open(this::wake, () -> evict("buffers are full, and it has stalled longest"));
    this.stalls = new StallWatch(loop, this::onStall);
    this.pipeline = new Pipeline(loop, operations, memory, session::speaksResp3, this::wake);
  }

  /** Answers the commands that have begun, and closes. */
  void leave() {
    session.end();
    wake();
  }

  private void onStall() {
    if (memory.othersWait()) {
      evict("it has stalled for 2 s, and others wait for its buffers");
    }
  }

  private void evict(String why) {
    LOG.warn("Closing the Redis connection from {}: {}", channel.remoteAddress(), why);
    close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (closed || session.hasEnded()) {
      bytes.release();
    } else {
      backlog.add(bytes);

      stalls.moved(bytes.readableBytes());
      if (backlog.heldBytes() >= SharedMemory.SMALL_BYTES && memory.othersWait()) {
        channel.config().setAutoRead(false); // It may have to wait too, and should hold little.
      }
      wake();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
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

  private void wake() {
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
    if (!isStuck()) {
      try {
        admitRequests();
        pipeline.run();
      } catch (RuntimeException bug) {
        // Whatever a client's bytes provoke may cost its connection, but never the process.
        LOG.error("A Redis command failed unexpectedly", bug);
        close();
      }
      wrote |= sendReplies();
    }
    turnDue = false;
    memory.endTurn();
    if (wrote) {
      channel.flush();
    }
    if (!closed) {
      prepareNextTurn();
    }
  }

  private void admitRequests() {
    while (!backlog.isEmpty() && pipeline.hasRoom() && !session.hasEnded() && reserve()) {

      parser.setAnonymous(session.isAnonymous());
      Request request = backlog.feed(parser);
      if (request != null) {
        commandBytes = 0;
        memory.tookCommand();
        pipeline.add(plan(request));
      }
    }
  }

  /** Finds room for all of a value before reading on, so that a few finish, not many half. */
  private boolean reserve() {
    long more = parser.announcedBytes() - commandBytes;
    if (memory.mustRepay() || (more > 0 && !memory.takeOrQueue(more))) {
      return false;
    }
    commandBytes += Math.max(0, more);
    return !closed;
  }

  private Call plan(Request request) {
    return switch (request) {
      case Request.Words(byte[][] words) -> session.plan(words);
      case Request.TooLarge(String error) -> Call.answered(Resp.error(error));
      case Request.Malformed(String error) -> {
        session.end();
        yield Call.answered(Resp.error(error));
      }
    };
  }

  private boolean sendReplies() {
    ByteBuf replies = pipeline.takeReplies(channel.alloc(), MAX_UNSENT_BYTES - unsentBytes);
    if (replies == null) {
      return false;
    }
    int bytes = replies.capacity();
    unsentBytes += bytes;
    ChannelPromise sent =
        bytes > SharedMemory.SMALL_BYTES ? stalls.watchedWrite(channel) : channel.newPromise();
    channel.write(replies, sent).addListener(write -> onSent(bytes, write.isSuccess()));
    return true;
  }

  private void onSent(int bytes, boolean success) {
    unsentBytes -= bytes;
    stalls.moved(bytes);
    memory.progressed();
    stopStuckTimer();
    if (!success) {
      close();
    } else if (!closed) {
      prepareNextTurn();
    }
  }

  private void prepareNextTurn() {
    if (session.hasEnded()) {
      // Reading goes on, since closing over unread input could reset away the last replies.
      backlog.clear();
    }
    boolean moreRequests = !backlog.isEmpty();
    boolean ending = session.hasEnded() || inputEnded;
    if (ending && !moreRequests && pipeline.isEmpty() && unsentBytes == 0) {
      close();
      return;
    }
    long command = Math.max(commandBytes, parser.heldBytes());
    memory.hold(backlog.heldBytes(), command, pipeline.heldBytes() + unsentBytes);
    if (closed) {
      return;
    }
    boolean waiting = memory.isWaiting();
    boolean canAdmit = moreRequests && pipeline.hasRoom() && !waiting && !memory.mustRepay();
    if (!isStuck() && (canAdmit || pipeline.hasReplies() || (!waiting && pipeline.canStart()))) {
      wake();
    }
    int allowed = isStuck() && !session.isAnonymous() ? MAX_STUCK_BACKLOG_BYTES : MAX_BACKLOG_BYTES;
    boolean reading = waiting ? !moreRequests : backlog.heldBytes() < allowed;
    channel.config().setAutoRead(reading);
    if (stuck == null && unsentBytes > 0 && (ending || !reading)) {
      stuck = loop.schedule(MAX_STUCK_NANOS, () -> evict("it has read no reply for 30 s"));
    }
    boolean awaitsInput = command > SharedMemory.SMALL_BYTES && !moreRequests;
    stalls.watch(awaitsInput || unsentBytes > 0);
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

  private void close() {
    if (closed) {
      return;
    }
    closed = true;
    stopStuckTimer();
    backlog.clear();
    pipeline.abandon();
    stalls.watch(false);
    memory.close();
    channel.close();
  }
}
