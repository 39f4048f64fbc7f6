package io.steadytail.client.quorum;

import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Peer;
import io.steadytail.core.Loop;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One request for a part of a large collection, to one replica. */
final class PartCall implements Call.Caller {
  /** A replica that takes longer over one part is given up for another. */
  private static final long PATIENCE_NANOS = 5_000_000_000L;

  private static final long BUSY_PAUSE_NANOS = 5_000_000;

  private final Context context;
  private final Peer peer;
  private final LongFunction<Request> request;
  private final long deadlineNanos;
  private final Consumer<@Nullable Reply> done;
  private Loop.@Nullable Timer timer;

  /** {@code done} hears once, later. It gets null if no reply came in time. */
  PartCall(
      Context context,
      Peer peer,
      LongFunction<Request> request,
      long deadlineNanos,
      Consumer<@Nullable Reply> done) {
    this.context = context;
    this.peer = peer;
    this.request = request;
    this.deadlineNanos = deadlineNanos;
    this.done = done;
  }

  void send() {
    long now = context.loop.nowNanos();
    long left = Math.min(deadlineNanos - now, PATIENCE_NANOS);
    Call call =
        left <= 0 ? null : peer.send(request.apply(peer.nextId()), Call.Kind.UNTIMED, this, now);
    timer =
        context.loop.schedule(
            call == null ? 0 : left,
            () -> {
              if (call != null) {
                call.abandon();
              }
              done.accept(null);
            });
  }

  @Override
  public void answered(Call call, Reply reply, long now) {
    if (reply instanceof Reply.Declined declined && declined.reason() == Reply.Reason.BUSY) {
      then(() -> context.loop.schedule(BUSY_PAUSE_NANOS, this::send));
    } else {
      then(() -> done.accept(reply));
    }
  }

  @Override
  public void dropped(Call call, long now) {
    then(() -> done.accept(null));
  }

  private void then(Runnable next) {
    if (timer != null) {
      timer.cancel();
    }
    context.loop.execute(next);
  }
}
