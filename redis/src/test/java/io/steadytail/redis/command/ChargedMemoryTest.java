package io.steadytail.redis.command;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.ChangeCall;
import io.steadytail.redis.resp.Resp;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A loop's limit on memory is worth only as much as what its calls are charged. */
class ChargedMemoryTest {
  private static final String LONG = "k".repeat(1000);

  @Test
  void aPatternHoldsAboutWhatItIsCharged() {
    assertCharged(3000, () -> ReadCommands.scan(words("SCAN", "0", "MATCH", LONG)));
  }

  @Test
  void soDoesATransactionOfReads() {
    Supplier<Atom> read = () -> ReadCommands.timeLeft(words("TTL", LONG), 1000).asAtom();
    assertCharged(
        50,
        () ->
            ChangeCall.of(
                LONG.getBytes(US_ASCII),
                Stream.generate(read).limit(1000).toList(),
                Resp.Array::new));
  }

  private static void assertCharged(int count, Supplier<Call> plan) {
    long before = liveBytes();
    List<Call> calls = Stream.generate(plan).limit(count).toList();
    long held = liveBytes() - before;
    assertThat(held).isLessThan(2 * calls.stream().mapToLong(Call::heldBytes).sum());
  }

  private static long liveBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  private static Arguments words(String... words) {
    return new Arguments(
        Arrays.stream(words).map(word -> word.getBytes(US_ASCII)).toArray(byte[][]::new));
  }
}
