package io.steadytail.bench.driver;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A lookup that is sent key by key, since a cluster client never mixes slots in one command. */
final class SplitLookup {
  private final byte[] @Nullable [] values;
  private final Target.Answer<List<byte @Nullable []>> answer;
  private final AtomicInteger missing;
  private final AtomicBoolean failed = new AtomicBoolean();

  private SplitLookup(int keys, Target.Answer<List<byte @Nullable []>> answer) {
    values = new byte[keys][];
    missing = new AtomicInteger(keys);
    this.answer = answer;
  }

  static void start(
      Target target, List<byte[]> keys, Target.Answer<List<byte @Nullable []>> answer) {
    var lookup = new SplitLookup(keys.size(), answer);
    for (int i = 0; i < keys.size(); i++) {
      target.get(keys.get(i), lookup.partAt(i));
    }
  }

  private Target.Answer<byte @Nullable []> partAt(int index) {
    return new Target.Answer<byte @Nullable []>() {
      @Override
      public void succeeded(byte @Nullable [] value) {
        values[index] = value;
        if (missing.decrementAndGet() == 0) {
          answer.succeeded(Arrays.<byte @Nullable []>asList(values));
        }
      }

      @Override
      public void failed(String reason, boolean mayApply) {
        if (!failed.getAndSet(true)) {
          answer.failed(reason, mayApply);
        }
      }
    };
  }
}
