package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PacedFlushTest {
  private static final int LINKS = 60;
  private static final int REQUESTS = 300;

  @AutoClose private final NettyLoop loop = new NettyLoop("client", Throwable::printStackTrace);
  private final Gathering gathering = Gathering.on(loop, 1);
  private final NettyNetwork network =
      new NettyNetwork(loop, List.of(Note.CODEC), ClusterId.unknown(), Access.PLAIN)
          .gatheredBy(gathering);

  @Test
  void onAQuickNetworkOnlySomeOfABurstGoesByDatagram() throws Exception {
    assertThat(byDatagram(100_000)).isBetween(1L, REQUESTS / 2L);
  }

  @Test
  void onANetworkShortOfPacketsAllOfItDoes() throws Exception {
    assertThat(byDatagram(20_000_000)).isEqualTo(REQUESTS);
  }

  private long byDatagram(long queueingNanos) throws Exception {
    return Rig.on(
        loop,
        () -> {
          gathering.onQueueing(LongStream.generate(() -> queueingNanos).limit(LINKS).toArray());
          gathering.opens(LINKS);
          return IntStream.range(0, REQUESTS).filter(_ -> network.mayAskByDatagram()).count();
        });
  }
}
