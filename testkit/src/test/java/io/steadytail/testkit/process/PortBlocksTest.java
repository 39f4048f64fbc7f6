package io.steadytail.testkit.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortBlocksTest {
  @Test
  void noClustersPortIsAnothersPortForHttp() {
    var ports =
        Stream.generate(() -> new TestCluster(Path.of("unused")))
            .limit(PortBlocks.HTTP_OFFSET / PortBlocks.SIZE + 1)
            .flatMapToInt(cluster -> IntStream.rangeClosed(cluster.port, cluster.sparePort))
            .flatMap(port -> IntStream.of(port, port + PortBlocks.HTTP_OFFSET));

    assertThat(ports).doesNotHaveDuplicates();
  }
}
