package io.steadytail.server.node;

import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.net.ForwardingLink;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The link to a client whose release knows only strings. It is never shown another type's bytes.
 */
record StringsOnlyLink(Link link) implements ForwardingLink {
  @Override
  public boolean send(Message message) {
    return link.send(withoutTypes(message));
  }

  private static Message withoutTypes(Message message) {
    return switch (message) {
      case Reply.Held held when held.type() != ValueType.STRING -> tooOld(held);
      case Reply.Changed changed when showATypedValue(changed.answers().recall(List.of())) ->
          tooOld(changed);
      // Long answers come this way, before they can apply.
      case Reply.Pending pending
          when pending.value() != null && showATypedValue(Answers.decode(pending.value())) ->
          tooOld(pending);
      case Reply.Keys page ->
          new Reply.Keys(
              page.id(),
              page.stamp(),
              page.keys().stream().map(StringsOnlyLink::untyped).toList(),
              page.next());
      default -> message;
    };
  }

  private static boolean showATypedValue(@Nullable List<Answer> answers) {
    return answers != null
        && answers.stream().anyMatch(answer -> answer.before().type() != ValueType.STRING);
  }

  private static Reply.Listed untyped(Reply.Listed key) {
    return new Reply.Listed(key.key(), key.place(), key.version(), key.state());
  }

  private static Reply tooOld(Reply reply) {
    return new Reply.Declined(reply.id(), Reply.Reason.TOO_OLD);
  }
}
