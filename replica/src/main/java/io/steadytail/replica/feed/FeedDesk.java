package io.steadytail.replica.feed;

import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.FeedMessage.Answers;
import io.steadytail.protocol.feed.FeedMessage.Ask;
import io.steadytail.protocol.feed.FeedMessage.GateStates;
import io.steadytail.protocol.feed.FeedMessage.Held;
import io.steadytail.protocol.feed.FeedMessage.Hold;
import io.steadytail.protocol.feed.FeedMessage.RaiseGates;
import io.steadytail.protocol.feed.FeedMessage.Reason;
import io.steadytail.protocol.feed.FeedMessage.Refused;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Rights;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.serve.Desk.Partitions;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes consumers' requests for one shard, and bounds the memory of those that are under way. */
public final class FeedDesk {
  private static final int ROOM_BYTES = 24 << 20;

  /** About what a question, a check or a hold takes on the heap. */
  private static final int BYTES_PER_PART = 128;

  public final Holds holds;
  private final ShardContext shard;
  private long takenBytes;

  public FeedDesk(ShardContext shard) {
    this.shard = shard;
    holds = new Holds(shard);
  }

  /** {@code held} is null until the shard has a map. */
  public void onMessage(Link link, FeedMessage message, @Nullable Partitions held) {
    switch (message) {
      case Answers _, Held _, GateStates _, Refused _ -> {}
      case RaiseGates raise
          when !raise.gate().equals(WriteGate.FIRST) && !link.rights().include(Rights.ADMIN) ->
          link.send(new Refused(raise.id(), Reason.FORBIDDEN));
      case Hold hold when !link.rights().include(Rights.WRITE) ->
          link.send(new Refused(hold.id(), Reason.FORBIDDEN));
      // It only asks whether the shard is alive.
      case Ask ask when ask.questions().isEmpty() -> link.send(new Answers(ask.id(), List.of()));
      case Ask ask when held != null -> {
        long parts = ask.questions().stream().mapToLong(each -> 1L + each.checks().size()).sum();
        admit(link, ask, ask.bytes(), parts, done -> new Answering(shard, held, ask, done).start());
      }
      case Hold hold when held != null ->
          admit(link, hold, 0, 1L + hold.partitions().size(), done -> holds.take(held, hold, done));
      case RaiseGates raise when held != null ->
          admit(
              link,
              raise,
              0,
              1L + raise.partitions().size(),
              new GateRaising(shard, held, raise)::start);
      case Ask _, Hold _, RaiseGates _ -> link.send(new Refused(message.id(), Reason.BUSY));
    }
  }

  private void admit(
      Link link,
      FeedMessage request,
      int replyBytes,
      long parts,
      Consumer<Consumer<FeedMessage>> work) {
    var busy = new Refused(request.id(), Reason.BUSY);
    long bytes = replyBytes + parts * BYTES_PER_PART;
    if (takenBytes > 0 && takenBytes + bytes > ROOM_BYTES) {
      link.send(busy);
      return;
    }
    takenBytes += bytes;
    work.accept(
        reply -> {
          takenBytes -= bytes;
          link.send(link.hasRoomFor(replyBytes) ? reply : busy);
        });
  }
}
