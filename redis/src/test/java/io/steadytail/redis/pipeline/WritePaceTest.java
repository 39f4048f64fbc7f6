package io.steadytail.redis.pipeline;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deep pipelines of writes, in virtual time, on nodes that save them one after another. */
class WritePaceTest {
  private static final long MILLI = 1_000_000;

  private final SimWorld world = new SimWorld(1);
  private final SimLoop loop = world.newLoop();
  private final Nodes nodes = new Nodes();
  private final List<String> replies = new ArrayList<>();
  private int keys;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void slowNodesRefuseNoneOfIt(int connections) {
    nodes.nanosPerWrite = 4 * MILLI;
    send(connections, 6_000 / connections);

    assertThat(replies).containsOnly("+OK");
  }

  @Test
  void norDoNodesThatBecomeSlowByDegrees() {
    for (int second = 1; second <= 8; second++) {
      loop.schedule(second * 1000L * MILLI, () -> nodes.nanosPerWrite += MILLI / 2);
    }
    nodes.nanosPerWrite = MILLI / 2;
    send(1, 12_000);

    assertThat(replies).containsOnly("+OK");
  }

  @Test
  void farNodesSoonGetAWholeWindowAtOnce() {
    nodes.distanceNanos = 500 * MILLI;

    assertThat(send(1, 512 * 10)).isLessThanOrEqualTo(16 * 500 * MILLI);
    assertThat(replies).containsOnly("+OK");
  }

  @Test
  void anOutageHoldsUpAWindowfulOfErrorsForOnlyTwoTimeouts() {
    nodes.distanceNanos = 9_000 * MILLI;

    assertThat(send(1, 512)).isLessThan(3_100 * MILLI);
    assertThat(replies).allMatch(reply -> reply.startsWith("-REFUSED"));
  }

  /** Returns how long the replies took. */
  private long send(int connections, int each) {
    long beganNanos = world.nowNanos();
    for (int i = 0; i < connections; i++) {
      loop.execute(new Sender(each)::turn);
    }
    world.await(() -> replies.size() == connections * each);
    return world.nowNanos() - beganNanos;
  }

  private final class Sender {
    private final Pipeline pipeline =
        new AmpleRoom().newPipeline(loop, nodes, () -> loop.execute(this::turn));
    private int unsent;

    Sender(int commands) {
      unsent = commands;
    }

    void turn() {
      ByteBuf out = pipeline.takeReplies(UnpooledByteBufAllocator.DEFAULT, Long.MAX_VALUE);
      if (out != null) {
        replies.addAll(out.toString(US_ASCII).lines().toList());
        out.release();
      }
      for (; unsent > 0 && pipeline.hasRoom(); unsent--) {
        byte[][] key = {("key" + keys++).getBytes(US_ASCII)};
        pipeline.add(WriteCall.set(key, key, Expiry.NEVER));
      }
      pipeline.run();
    }
  }

  private final class Nodes implements Operations {
    long nanosPerWrite;
    long distanceNanos;
    private long freeAtNanos;

    @Override
    public void readWithTime(byte[] key, long deadlineNanos, Outcome<Timed> outcome) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void watch(byte[] key, boolean withValue, long deadlineNanos, Outcome<Watched> outcome) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void put(
        byte[] key, byte[] value, Expiry expiry, long deadline, Outcome<Boolean> outcome) {
      long now = loop.nowNanos();
      long savedNanos = Math.max(freeAtNanos, now) + nanosPerWrite;
      if (savedNanos + distanceNanos > deadline) {
        loop.schedule(deadline - now, () -> outcome.failed(Failure.REFUSED, "too late"));
      } else {
        freeAtNanos = savedNanos;
        loop.schedule(savedNanos + distanceNanos - now, () -> outcome.succeeded(false));
      }
    }

    @Override
    public void read(byte[] key, boolean withValue, long deadline, Outcome<Found> outcome) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void delete(byte[] key, long deadline, Outcome<Boolean> outcome) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void change(
        byte[] key, List<Command> commands, long deadline, Outcome<List<Answer>> outcome) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void scan(
        long cursor, int count, boolean toDelete, long deadline, Outcome<ScanPage> outcome) {
      throw new UnsupportedOperationException();
    }
  }
}
