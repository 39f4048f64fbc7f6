package io.steadytail.redis.pipeline;

import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.resp.Resp.Unsent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Sends a connection's messages in the order of their commands, and each only once the writes
 * before it have ended. So whoever hears "it has changed" finds that it has, whatever the slot.
 *
 * <p>Nothing further on refuses a script's messages, so they are bounded here. They stay packed in
 * their command's memory until the loop has room for them.
 */
final class PublishOrder {
  /** The objects of a message on its way, here and in the messenger. */
  private static final int POSTED_BYTES = 1024;

  private final Pipeline pipeline;
  private final Room room;
  private final BiConsumer<Unsent.Message, Consumer<Resp>> post;
  private final Map<Call, Resp> drafts = new HashMap<>();
  private final Set<Call> sent = new HashSet<>();
  private final ArrayDeque<Batch> due = new ArrayDeque<>(1);
  private final List<Batch> unendedOfScripts = new ArrayList<>(1);
  private long heldBytes;

  PublishOrder(Pipeline pipeline, Room room, BiConsumer<Unsent.Message, Consumer<Resp>> post) {
    this.pipeline = pipeline;
    this.room = room;
    this.post = post;
  }

  /** Whether a reply, or one of a transaction's, has messages to send. */
  static boolean isDraft(Resp reply) {
    return partsOf(reply).stream().anyMatch(Unsent.class::isInstance);
  }

  private static List<Resp> partsOf(Resp reply) {
    return reply instanceof Resp.Array(List<Resp> parts) ? parts : List.of(reply);
  }

  void add(Call call, Resp draft) {
    drafts.put(call, draft);
  }

  void sendWhatIsDue() {
    for (Call call : pipeline.window().calls()) {
      if (drafts.isEmpty()) {
        return;
      }
      Resp draft = drafts.remove(call);
      if (draft != null) {
        send(call, draft);
      } else if (call.reply == null && call.changesKeys() && !sent.contains(call)) {
        return;
      }
    }
  }

  private void send(Call call, Resp draft) {
    sent.add(call);
    List<Resp> replies = new ArrayList<>(partsOf(draft));
    int[] left = {1};
    Runnable countOne =
        () -> {
          if (--left[0] == 0) {
            sent.remove(call);
            pipeline.finish(
                call, draft instanceof Unsent ? replies.getFirst() : new Resp.Array(replies));
          }
        };
    for (int i = 0; i < replies.size(); i++) {
      int place = i;
      if (replies.get(i) instanceof Unsent part) {
        left[0]++;
        var batch =
            new Batch(part, count -> replies.set(place, replyTo(call, part, count)), countOne);
        due.add(batch);
        if (part.reply() != null) {
          replies.set(place, part.reply());
          unendedOfScripts.add(batch);
        }
      }
    }
    postWhatFits();
    countOne.run();
  }

  /** One message may always be on its way, so that none waits for other connections' brokers. */
  void postWhatFits() {
    while (!due.isEmpty()) {
      Batch batch = due.element();
      if (!batch.rest.hasNext()) {
        due.remove().countOne();
      } else if (!batch.isOfScript || heldBytes == 0 || room.hasRoomForMessage()) {
        batch.postNext();
      } else if (pipeline.repliesAreOverdue()) {
        due.remove().countOne();
      } else {
        return;
      }
    }
    if (pipeline.repliesAreOverdue()) {
      List.copyOf(unendedOfScripts).forEach(Batch::end); // Their messages have no deadline.
    }
  }

  private void hold(int moreBytes) {
    heldBytes += moreBytes;
    room.holdForMessage(moreBytes);
  }

  /** One command's messages. */
  private final class Batch {
    final Iterator<Unsent.Message> rest;
    final boolean isOfScript;
    private final Consumer<Resp> onCount;
    private final Runnable onEnd;

    /** Its messages on their way, and one more while it is due. */
    private int left = 1;

    private boolean hasEnded;

    Batch(Unsent part, Consumer<Resp> onCount, Runnable onEnd) {
      rest = part.messages().iterator();
      isOfScript = part.reply() != null;
      this.onCount = onCount;
      this.onEnd = onEnd;
    }

    void postNext() {
      Unsent.Message message = rest.next();
      int bytes = isOfScript ? POSTED_BYTES + message.bytes() : 0;
      left++;
      hold(bytes);
      post.accept(
          message,
          count -> {
            hold(-bytes);
            if (!hasEnded) {
              onCount.accept(count);
            }
            countOne();
            postWhatFits();
          });
    }

    void countOne() {
      if (--left == 0) {
        end();
      }
    }

    void end() {
      if (!hasEnded) {
        hasEnded = true;
        unendedOfScripts.remove(this);
        onEnd.run();
      }
    }
  }

  /** A script that may have written keeps its reply, or its caller would take it for refused. */
  private static Resp replyTo(Call call, Unsent part, Resp count) {
    Resp own = part.reply();
    boolean cannotPublish = count instanceof Resp.Problem && !Failures.isRefusedOrUncertain(count);
    return own == null || (cannotPublish && !call.writes) ? count : own;
  }

  /** Drops the messages that wait. Their memory is given back, and earlier writes may never end. */
  void abandon() {
    List.copyOf(drafts.keySet()).forEach(call -> pipeline.finish(call, Resp.OK));
    drafts.clear();
    while (!due.isEmpty()) {
      due.remove().countOne();
    }
  }
}
