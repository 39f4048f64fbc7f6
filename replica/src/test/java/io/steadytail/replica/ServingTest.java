package io.steadytail.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.engine.WritableStore;
import io.steadytail.protocol.quorum.QuorumCodec;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Request.Want;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a request may cost. These are counts, which no compiler or load can raise. */
class ServingTest {
  private static final int KEYS = 320;
  private static final int BATCH = 32;

  private long lookups;

  @Test
  void aLentValueArrivesAsAnyOther() {
    ServingRig shard = started(new ServingRig());
    shard.serve(new Request[] {ServingRig.read(7, Want.VALUE)}, 1);

    var held = (Reply.Held) new QuorumCodec().decode(shard.replies.readByte(), shard.replies);
    assertThat(held.value()).isEqualTo(ServingRig.item(7, 1).value());
    assertThat(shard.replies.isReadable()).isFalse();
  }

  @Test
  void aRequestLeavesLittleGarbageBesidesItsReplyAndNoCopyOfAValue() {
    ServingRig shard = started(new ServingRig());

    assertThat(bytesEach(shard, key -> ServingRig.read(key, Want.VERSION))).isLessThan(200);
    assertThat(bytesEach(shard, key -> ServingRig.read(key, Want.TO_WRITE))).isLessThan(200);
    assertThat(bytesEach(shard, key -> ServingRig.read(key, Want.VALUE))).isLessThan(450);
  }

  @Test
  void aReadLooksItsKeyUpOnceAndABatchReadsEachClockOnce() {
    ServingRig shard =
        started(
            new ServingRig() {
              @Override
              public WritableStore store(WritableStore real) {
                return countingLookups(real);
              }
            });
    // The first batch of a millisecond also checks the lease.
    shard.serve(requests(key -> ServingRig.read(key, Want.VERSION)), BATCH);
    for (Want want : Want.values()) {
      lookups = 0;
      shard.clockReadings = 0;
      shard.serve(requests(key -> ServingRig.read(key, want)), BATCH);

      assertThat(lookups).as("%s", want).isEqualTo(KEYS);
      // A write's first step also tells the time, by both clocks.
      int forTheTime = want == Want.TO_WRITE || want == Want.TO_DELETE ? 2 * KEYS : 0;
      assertThat(shard.clockReadings).as("%s", want).isEqualTo(2 * KEYS / BATCH + forTheTime);
    }
  }

  private WritableStore countingLookups(WritableStore real) {
    return (WritableStore)
        Proxy.newProxyInstance(
            WritableStore.class.getClassLoader(),
            new Class<?>[] {WritableStore.class},
            (_, method, arguments) -> {
              lookups += Arrays.asList(method.getParameterTypes()).contains(byte[].class) ? 1 : 0;
              return method.invoke(real, arguments);
            });
  }

  private static ServingRig started(ServingRig shard) {
    shard.start(4, KEYS);
    return shard;
  }

  /** The first pass loads classes. */
  private static long bytesEach(ServingRig shard, IntFunction<Request> request) {
    Request[] requests = requests(request);
    shard.serve(requests, BATCH);
    shard.votes = 0;
    long least = Long.MAX_VALUE;
    for (int pass = 0; pass < 3; pass++) {
      long before = ServingRig.THREAD.getCurrentThreadAllocatedBytes();
      shard.serve(requests, BATCH);
      least = Math.min(least, ServingRig.THREAD.getCurrentThreadAllocatedBytes() - before);
    }
    assertThat(shard.votes).isEqualTo(3 * KEYS);
    return least / KEYS;
  }

  private static Request[] requests(IntFunction<Request> request) {
    return IntStream.range(0, KEYS).mapToObj(request).toArray(Request[]::new);
  }
}
