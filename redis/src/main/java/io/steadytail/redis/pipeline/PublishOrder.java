package io.steadytail.redis.pipeline;

import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.resp.Resp.Unsent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Sends a connection's messages in the order of their commands, and each only once the writes
 * before it have ended. So whoever hears "it has changed" finds that it has, whatever the slot.
 */
final class PublishOrder {
  private final Pipeline pipeline;
  private final BiConsumer<Unsent.Message, Consumer<Resp>> post;
  private final Map<Call, Resp> drafts = new HashMap<>();
  private final Set<Call> sent = new HashSet<>();

  PublishOrder(Pipeline pipeline, BiConsumer<Unsent.Message, Consumer<Resp>> post) {
    this.pipeline = pipeline;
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
        for (Unsent.Message message : part.messages()) {
          left[0]++;
          post.accept(
              message,
              count -> {
                replies.set(place, replyTo(call, part, count));
                countOne.run();
              });
        }
      }
    }
    countOne.run();
  }

  /** A script that may have written keeps its reply, or its caller would take it for refused. */
  private static Resp replyTo(Call call, Unsent part, Resp count) {
    Resp own = part.reply();
    boolean cannotPublish = count instanceof Resp.Problem && !Failures.isRefusedOrUncertain(count);
    return own == null || (cannotPublish && !call.writes) ? count : own;
  }

  /** The writes before them may never end, so their messages are dropped. */
  void abandon() {
    List.copyOf(drafts.keySet()).forEach(call -> pipeline.finish(call, Resp.OK));
    drafts.clear();
  }
}
