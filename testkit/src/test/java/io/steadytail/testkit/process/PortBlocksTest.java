package io.steadytail.testkit.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortBlocksTest {
  /** The first ports of the clusters in {@code compat/releases}. They have no ports for shards. */
  private static final int[] RELEASED = {10_280, 10_290, 27_650, 27_660, 27_670, 27_680, 27_690};

  private static final int FIRST_EPHEMERAL = 32_768;

  @Test
  void noTwoBlocksShareAPortOfAnyKind() {
    IntStream dealt = PortBlocks.all().flatMap(base -> portsOf(base, PortBlocks.SHARDS));
    IntStream released = IntStream.of(RELEASED).flatMap(base -> portsOf(base, 0));

    assertThat(IntStream.concat(dealt, released))
        .doesNotHaveDuplicates()
        .allMatch(port -> port < FIRST_EPHEMERAL);
  }

  @Test
  void aBlockIsDealtOnceThoughNothingListensInIt() {
    assertThat(new TestCluster(Path.of("one")).port)
        .isNotEqualTo(new TestCluster(Path.of("another")).port);
  }

  private static IntStream portsOf(int base, int shards) {
    return IntStream.range(base, base + PortBlocks.SERVERS)
        .flatMap(
            own ->
                IntStream.concat(
                    IntStream.rangeClosed(0, shards)
                        .map(i -> own + i * TestCluster.SHARD_PORT_STEP),
                    IntStream.of(own + PortBlocks.HTTP_OFFSET)));
  }
}
