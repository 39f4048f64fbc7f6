package io.steadytail.redis;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.steadytail.core.Loop;
import io.steadytail.redis.command.Session;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.pubsub.Subscriptions;
import io.steadytail.transport.ClientSocket;
import io.steadytail.transport.LostClientWatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Hands one connection's replies to its socket, no faster than the client reads them. */
final class Output {
  /** A client that reads nothing for so long has stopped, perhaps until it has sent more. */
  static final long DEAF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MAX_UNSENT_BYTES = 2 << 20;
  private static final long MAX_STUCK_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Channel channel;
  private final Loop loop;
  private final Pipeline pipeline;
  private final Session session;
  private final Admission.Ticket ticket;
  private final StallWatch stalls;
  private final Owner owner;
  private final ClientSocket socket;
  private final LostClientWatch lostClient;
  private final boolean plain;

  /** Most turns have one batch of replies, with nothing unsent before it. It is not queued. */
  private @Nullable ByteBuf onlyBatch;

  private long unsentBytes;
  private boolean deaf;
  private boolean stopped;
  private Loop.@Nullable Timer stuck;

  /** The connection. */
  interface Owner {
    /** Some replies have left, or failed to. */
    void onSent();

    void wake();

    void evict(String why);

    void close();
  }

  Output(
      Channel channel,
      Loop loop,
      Pipeline pipeline,
      Session session,
      Admission.Ticket ticket,
      StallWatch stalls,
      Owner owner) {
    this.channel = channel;
    this.loop = loop;
    this.pipeline = pipeline;
    this.session = session;
    this.ticket = ticket;
    this.stalls = stalls;
    this.owner = owner;
    socket = new ClientSocket(channel);
    plain = channel.pipeline().get(SslHandler.class) == null;
    lostClient = new LostClientWatch(loop, socket, owner::close);
  }

  /** Returns whether this turn must end in a {@link #flush}. */
  boolean sendReplies() {
    Subscriptions messages = session.subscriptions();
    if (messages == null) {
      return send(takeReplies());
    } else if (stopped) {
      return false;
    }
    String ending =
        session.hasLostItsUser() && messages.hasNews() ? "its user has changed" : messages.ending();
    if (ending != null) {
      owner.evict(ending);
      return false;
    }
    boolean wrote = !messages.isMidMessage() && send(takeReplies());
    if (canSendMessages(messages)) {
      wrote |= send(messages.take(channel.alloc(), session.speaksResp3(), !session.hasEnded()));
    }
    return wrote;
  }

  private @Nullable ByteBuf takeReplies() {
    long roomBytes = awaitsSocket() ? 0 : MAX_UNSENT_BYTES - unsentBytes;
    return pipeline.takeReplies(channel.alloc(), roomBytes);
  }

  /** They wait in their inbox, where they take none of the memory that commands need. */
  private boolean canSendMessages(Subscriptions messages) {
    return unsentBytes < Subscriptions.SLICE_BYTES
        && (messages.isMidMessage() || !pipeline.window().hasReplies())
        && messages.hasNews();
  }

  private boolean send(@Nullable ByteBuf replies) {
    if (replies == null) {
      return false;
    } else if (pipeline.isUnheard()) {
      replies.release();
      ticket.progressed();
      return false;
    }
    int bytes = replies.capacity();
    unsentBytes += bytes;
    lostClient.onSending();
    if (plain && unsentBytes == bytes) {
      onlyBatch = replies;
    } else {
      queueOnlyBatch();
      queue(replies);
    }
    return true;
  }

  void flush() {
    ByteBuf replies = onlyBatch;
    if (replies != null && socket.sendAtOnce(replies)) {
      onlyBatch = null;
      int bytes = replies.capacity();
      replies.release();
      countAsSent(bytes);
    } else {
      queueOnlyBatch();
      channel.flush();
    }
  }

  private void queueOnlyBatch() {
    ByteBuf replies = onlyBatch;
    if (replies != null) {
      onlyBatch = null;
      queue(replies);
    }
  }

  private void queue(ByteBuf replies) {
    int bytes = replies.capacity();
    var _ = stalls.write(channel, replies).addListener(write -> onSent(bytes, write.isSuccess()));
  }

  private void countAsSent(int bytes) {
    unsentBytes -= bytes;
    stalls.moved(bytes);
    ticket.progressed();
    watchReader(false);
    deaf = false;
  }

  private void onSent(int bytes, boolean success) {
    countAsSent(bytes);
    if (!success) {
      pipeline.onUnheard();
    }
    owner.onSent();
  }

  boolean canSend() {
    Subscriptions messages = session.subscriptions();
    if (messages != null && (messages.isMidMessage() || canSendMessages(messages))) {
      return canSendMessages(messages);
    }
    return pipeline.window().hasReplies() && !awaitsSocket();
  }

  /** Packed replies would take far more memory in the socket's queue. */
  private boolean awaitsSocket() {
    return unsentBytes > 0 && pipeline.window().hasLongRunNext();
  }

  /** Asks the kernel, and returns whether no reply can reach the client any more. */
  boolean noticeReset() {
    if (socket.isReset()) {
      pipeline.onUnheard();
    }
    return pipeline.isUnheard();
  }

  long unsentBytes() {
    return unsentBytes;
  }

  boolean isIdle() {
    return unsentBytes == 0;
  }

  boolean isStuck() {
    return unsentBytes >= MAX_UNSENT_BYTES;
  }

  boolean isDeaf() {
    return deaf;
  }

  /**
   * Says whether the connection can get no further unless the client reads. A deaf client that has
   * signed in is read on, so only one that has not is watched until it is closed.
   */
  void watchReader(boolean on) {
    if (on && stuck == null && unsentBytes > 0) {
      stuck = loop.schedule(deaf ? MAX_STUCK_NANOS : DEAF_NANOS, this::onStuck);
    } else if (!on && stuck != null) {
      stuck.cancel();
      stuck = null;
    }
  }

  private void onStuck() {
    stuck = null;
    if (deaf) {
      owner.evict("it has read no reply for 30 s");
    } else {
      deaf = true;
      owner.wake();
    }
  }

  void stop() {
    watchReader(false);
    lostClient.stop();
    stopped = true;
    Subscriptions messages = session.subscriptions();
    if (messages != null) {
      messages.close();
    }
  }
}
