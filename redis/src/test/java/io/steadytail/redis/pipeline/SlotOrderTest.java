package io.steadytail.redis.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlotOrderTest {
  private static final byte[][] KEYS =
      IntStream.range(0, 12_000).mapToObj(i -> ("k" + i).getBytes(UTF_8)).toArray(byte[][]::new);

  @Test
  void anIdleConnectionKeepsNothingOfItsWidestCommand() {
    long before = liveBytes();
    List<SlotOrder> idle = Stream.generate(SlotOrderTest::afterAWideWrite).limit(500).toList();

    assertThat((liveBytes() - before) / idle.size()).isLessThan(32 << 10);
    assertThat(idle).noneMatch(SlotOrder::hasWriters);
  }

  private static SlotOrder afterAWideWrite() {
    var order = new SlotOrder();
    var write = WriteCall.delete(KEYS);
    order.enter(write);
    order.leave(write, _ -> {});
    return order;
  }

  private static long liveBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
