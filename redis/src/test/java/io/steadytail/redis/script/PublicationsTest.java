package io.steadytail.redis.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.resp.Resp.Unsent;
import java.util.List;
import org.junit.jupiter.api.Test;

class PublicationsTest {
  @Test
  void aScriptsMessagesWaitForRoomSinceItsReplyCannotTellOfARefusal() {
    var message = new Unsent.Message(new Topic(Topic.Kind.CHANNEL, new byte[1]), new byte[1]);
    Resp reply = Publications.detach(Publications.attach(List.of(message), new byte[1]), Resp::of);
    assertThat(((Unsent) reply).messages()).singleElement().matches(Unsent.Message::isPatient);
  }

  @Test
  void aScriptsMessagesAreKeptPacked() {
    var message = new Unsent.Message(new Topic(Topic.Kind.CHANNEL, new byte[1]), new byte[] {7});
    byte[] attached = Publications.attach(List.of(message, message), new byte[1]);
    var messages = ((Unsent) Publications.detach(attached, Resp::of)).messages();
    assertThat(messages).hasSize(2).allMatch(each -> each.payload()[0] == 7);
    assertThat(messages.iterator().next()).isNotSameAs(messages.iterator().next());
  }
}
