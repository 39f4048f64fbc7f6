package io.steadytail.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.pipeline.PublishCall;
import io.steadytail.redis.pipeline.Pulse;
import io.steadytail.redis.pipeline.Traffic;
import io.steadytail.redis.pipeline.WriteGuard;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.resp.Resp.Unsent;
import io.steadytail.redis.script.Publications;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nothing refuses a script's messages, so a loop lets only so many be on their way. */
class ScriptMessagesTest {
  private static final int MOST_ON_THEIR_WAY = 8192;
  private static final List<String> MANY =
      IntStream.range(0, 20_000).mapToObj(i -> "" + i).toList();

  private final SimLoop loop = new SimWorld(1).newLoop();
  private final Admission admission = new Admission(loop, () -> {});

  @Test
  void theyLeaveAsEarlierOnesAreAnsweredAndKeepTheirPlace() {
    var client = new Client();
    client.runScript(MANY);
    client.run(new Unsent(List.of(message("plain")), null));
    client.runScript(List.of("last"));

    while (!client.unanswered.isEmpty()) {
      assertThat(client.unanswered.size()).isLessThanOrEqualTo(MOST_ON_THEIR_WAY);
      assertThat(client.pipeline.hasWrites()).isTrue();
      client.answerOne();
    }

    assertThat(client.posted).startsWith(MANY.toArray(String[]::new)).endsWith("plain", "last");
    assertThat(client.pipeline.hasWrites()).isFalse();
    assertThat(admission.isIdle()).isTrue();
  }

  @Test
  void whileOthersFillTheRoomAScriptSendsOneAtATimeAndPlainMessagesDoNotWait() {
    new Client().runScript(MANY);
    var client = new Client();
    client.run(new Unsent(List.of(message("a")), null));
    client.run(new Unsent(List.of(message("b")), null));
    client.runScript(List.of("c", "d"));
    assertThat(client.posted).containsExactly("a", "b", "c");

    client.answerAll();
    assertThat(client.posted).endsWith("d");
    assertThat(client.pipeline.hasWrites()).isFalse();
  }

  @Test
  void thoseOfAClosedConnectionKeepTheirRoomAndNoMoreFollow() {
    var closed = new Client();
    closed.runScript(MANY);
    closed.pipeline.abandon();
    closed.ticket.close();
    var next = new Client();
    next.runScript(MANY);
    assertThat(next.posted).hasSize(1);

    closed.answerAll();
    next.answerAll();
    assertThat(closed.posted.size()).isLessThanOrEqualTo(MOST_ON_THEIR_WAY);
    assertThat(next.posted).isEqualTo(MANY);
    assertThat(admission.isIdle()).isTrue();
  }

  /** Or its client would take the script for not applied, and send it again. */
  @Test
  void aStopWaitsOnlySoLongForThemBeforeItSendsTheScriptsReplies() {
    var client = new Client();
    client.runScript(MANY);
    client.runScript(List.of("second"));
    client.pipeline.stop("it is stopping");
    assertThat(client.pipeline.hasWrites()).isTrue();

    client.pipeline.onRepliesOverdue();

    assertThat(client.pipeline.hasWrites()).isFalse();
    assertThat(client.replies()).isEqualTo("$1\r\n\0\r\n".repeat(2));
    client.answerAll();
    assertThat(client.posted.size()).isLessThanOrEqualTo(MOST_ON_THEIR_WAY);
    assertThat(admission.isIdle()).isTrue();
  }

  private static Unsent.Message message(String text) {
    return new Unsent.Message(new Topic(Topic.Kind.CHANNEL, new byte[1]), text.getBytes(UTF_8));
  }

  private final class Client implements Admission.Holder {
    final List<String> posted = new ArrayList<>();
    final Queue<Consumer<Resp>> unanswered = new ArrayDeque<>();
    final Admission.Ticket ticket = admission.open(this);
    final Pipeline pipeline =
        new Pipeline(
            loop,
            new MemoryOperations(loop),
            ticket,
            () -> false,
            new WriteGuard(new Pulse(() -> 0), () -> false, 128 << 10),
            () -> {},
            new Traffic(),
            _ -> {});

    Client() {
      pipeline.publishBy(
          (message, reply) -> {
            posted.add(new String(message.payload(), UTF_8));
            unanswered.add(reply);
          });
    }

    void runScript(List<String> texts) {
      List<Unsent.Message> messages = texts.stream().map(ScriptMessagesTest::message).toList();
      run(Publications.detach(Publications.attach(messages, new byte[1]), Resp::of));
    }

    void run(Resp draft) {
      pipeline.add(new PublishCall(draft));
      pipeline.run();
    }

    String replies() {
      ByteBuf out = pipeline.takeReplies(UnpooledByteBufAllocator.DEFAULT, Long.MAX_VALUE);
      String text = out.toString(UTF_8);
      out.release();
      return text;
    }

    void answerOne() {
      unanswered.remove().accept(Resp.of(1));
    }

    void answerAll() {
      while (!unanswered.isEmpty()) {
        answerOne();
      }
    }

    @Override
    public void wake() {}

    @Override
    public void shedInput() {}

    @Override
    public void evict(String why) {}
  }
}
