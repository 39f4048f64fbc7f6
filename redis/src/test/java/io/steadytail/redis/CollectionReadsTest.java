package io.steadytail.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.redis.pipeline.AmpleRoom;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.pipeline.ReadCall;
import io.steadytail.redis.pipeline.ReadingScriptCall;
import io.steadytail.redis.resp.Resp;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How often, and how many at a stretch, a pipeline works out replies from collections. */
class CollectionReadsTest {
  private static final int READS = 100;

  private final SimWorld world = new SimWorld(1);
  private final SimLoop loop = world.newLoop();
  private final MemoryOperations store = new MemoryOperations(loop);
  private final AmpleRoom room = new AmpleRoom();
  private final Pipeline pipeline = room.newPipeline(loop, store, () -> {});
  private int worked;

  @ParameterizedTest
  @CsvSource({"10, 3000000", "650000, 1800000", "650000, 10"})
  void largeRepliesAreWorkedOutOnceAndOneATurn(int valueBytes, int replyBytes) {
    send(valueBytes, replyBytes);

    assertThat(mostInATurn(replyBytes)).isEqualTo(1);
    assertThat(worked).as("one may find that the window is full").isBetween(READS, READS + 1);
  }

  @Test
  void smallRepliesShareATurn() {
    send(100, 100);

    assertThat(mostInATurn(100)).isEqualTo(READS);
  }

  @Test
  void aReplyThatMustQueueForMemoryIsWorkedOutAtMostTwice() {
    room.memoryIsFree = false;
    send(10, 1_000_000);

    assertThat(mostInATurn(1_000_000)).isEqualTo(1);
    assertThat(worked).isLessThanOrEqualTo(2 * READS);
  }

  @Test
  void nothingIsWorkedOutForAClientThatHasGone() {
    send(10, 1_000_000);
    pipeline.run();
    pipeline.abandon();
    turn();
    turn();

    assertThat(worked).isZero();
  }

  @Test
  void scriptsThatOnlyReadHoldNoMoreValuesThanFitInTheWindow() {
    store.values.put("k", new byte[1 << 20]);
    byte[] reply = "+OK\r\n".getBytes(US_ASCII);
    int[] mostWaiting = {0};
    var waiting = new AtomicInteger();
    Interpreter slow =
        (job, _, then) -> {
          mostWaiting[0] = Math.max(mostWaiting[0], waiting.incrementAndGet());
          var ran =
              job.apply(
                  (_, found, now) -> new Answer(Answer.Status.SKIPPED, found, found, now, reply));
          loop.schedule(
              50_000_000,
              () -> {
                waiting.decrementAndGet();
                then.accept(ran);
              });
        };
    Atom script = Atom.of(new Command.Script(new byte[0], reply.length, false, 0));
    for (int i = 0; i < READS; i++) {
      pipeline.add(
          new ReadingScriptCall(new byte[][] {"k".getBytes(US_ASCII)}, script, slow, loop));
    }

    mostInATurn(reply.length);
    assertThat(mostWaiting[0]).isBetween(1, 9);
  }

  private void send(int valueBytes, int replyBytes) {
    store.values.put("k", new byte[valueBytes]);
    var reply = new Resp.Encoded(new byte[replyBytes]);
    for (int i = 0; i < READS; i++) {
      pipeline.add(
          ReadCall.working(
              "k".getBytes(US_ASCII),
              new Atom(new Command.Look(true), _ -> reply),
              _ -> {
                worked++;
                return reply;
              }));
    }
  }

  /** Takes every reply, and returns the most that were worked out at a stretch. */
  private int mostInATurn(int replyBytes) {
    int most = 0;
    long bytes = 0;
    for (int turns = 0; turns < 10 * READS && !pipeline.isEmpty(); turns++) {
      int before = worked;
      turn();
      most = Math.max(most, worked - before);
      ByteBuf out = pipeline.takeReplies(UnpooledByteBufAllocator.DEFAULT, Long.MAX_VALUE);
      if (out != null) {
        bytes += out.readableBytes();
        out.release();
      }
    }
    assertThat(bytes).isEqualTo((long) READS * replyBytes);
    assertThat(pipeline.window().heldBytes()).isZero();
    return most;
  }

  private void turn() {
    pipeline.resumeHead();
    pipeline.run();
    boolean[] valuesHaveCome = {false};
    loop.schedule(100_000_000, () -> valuesHaveCome[0] = true);
    world.await(() -> valuesHaveCome[0]);
  }
}
