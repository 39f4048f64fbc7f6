package io.steadytail.bench.load;

import io.steadytail.bench.check.Ledger.Change;
import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** One thread's random choices of keys, sizes and changes. */
final class Draws {
  static final int HOT_KEY = 0;

  /** A prime above any key count, so that multiplying by it permutes the keys. */
  private static final long SCRAMBLE = 2_654_435_761L;

  private final Workload workload;
  private final SplittableRandom random;
  private final DiscreteSampler ranks;
  private final DiscreteSampler sizeIndexes;
  private final int[] sizes;
  private double hotShare;

  Draws(Workload workload, SplittableRandom random) {
    this.workload = workload;
    this.random = random;
    hotShare = workload.hotShare;
    ranks = RejectionInversionZipfSampler.of(random::nextLong, workload.keys, 0.99);
    sizes = workload.sizes().stream().mapToInt(Workload.Size::bytes).toArray();
    double[] weights = workload.sizes().stream().mapToDouble(Workload.Size::weight).toArray();
    sizeIndexes = AliasMethodDiscreteSampler.of(random::nextLong, weights);
  }

  void setHotShare(double share) {
    hotShare = share;
  }

  int readKey(int second) {
    return chance(workload.missingShare)
        ? workload.keys + random.nextInt(workload.keys)
        : key(second, false);
  }

  int writeKey(int second) {
    return key(second, workload.uniformWrites);
  }

  Change change() {
    double draw = random.nextDouble();
    if (draw < workload.deleteShare) {
      return Change.DELETE;
    }
    return draw < workload.deleteShare + workload.expiringShare ? Change.PUT_EXPIRING : Change.PUT;
  }

  int valueBytes() {
    return sizes[sizeIndexes.sample()];
  }

  boolean chance(double share) {
    return share > 0 && random.nextDouble() < share;
  }

  /** The gap to the next arrival of a Poisson process. */
  double gapNanos(double perSecond) {
    return random.nextExponential() * 1e9 / perSecond;
  }

  private int key(int second, boolean uniform) {
    if (chance(hotShare)) {
      return HOT_KEY;
    }
    if (uniform || workload.spread == Workload.Spread.UNIFORM) {
      return random.nextInt(workload.keys);
    }
    long moves = workload.moveEverySeconds == 0 ? 0 : second / workload.moveEverySeconds;
    long shift = ((workload.seed + moves) * 0x9E3779B97F4A7C15L) >>> 34;
    return (int) ((ranks.sample() * SCRAMBLE + shift) % workload.keys);
  }
}
