package io.steadytail.bench.load;

import io.steadytail.bench.check.Values;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** The mix of traffic. The defaults are the standard mix. */
public final class Workload {
  /** How keys are drawn. */
  public enum Spread {
    ZIPF,
    UNIFORM
  }

  @Option(
      names = "--keys",
      description = "Size of the key space (default: 2,000,000, or the rig's).")
  public int keys;

  @Option(names = "--distribution", description = "zipf (0.99, scrambled; default) or uniform.")
  public Spread spread = Spread.ZIPF;

  @Option(
      names = "--uniform-writes",
      description = "Draw written keys uniformly, whatever reads do.")
  public boolean uniformWrites;

  @Option(names = "--write-share", description = "Share of operations that write (default: 1/6).")
  public double writeShare = 1.0 / 6;

  @Option(
      names = "--value-bytes",
      split = ",",
      description = "Value sizes, each SIZE or SIZE:WEIGHT (default: 1024).")
  public List<String> valueBytes = List.of("1024");

  @Option(
      names = "--lookup-share",
      description = "Share of read keys that go in multi-key lookups.")
  public double lookupShare;

  @Option(names = "--lookup-keys", description = "Keys in a lookup (default: 30).")
  public int lookupKeys = 30;

  @Option(names = "--missing-share", description = "Share of reads of keys never written.")
  public double missingShare;

  @Option(names = "--delete-share", description = "Share of writes that delete.")
  public double deleteShare;

  @Option(names = "--expiring-share", description = "Share of writes that expire.")
  public double expiringShare;

  @Option(names = "--ttl-millis", description = "Life of an expiring value (default: 30000).")
  public long ttlMillis = 30_000;

  @Option(names = "--hot-share", description = "Share of all operations that go to one key.")
  public double hotShare;

  @Option(names = "--move-every", description = "Seconds after which other keys become popular.")
  public int moveEverySeconds;

  @Option(names = "--burst", description = "Factor on the rate in one second of every ten.")
  public double burst = 1;

  @Option(names = "--generators", description = "How many generators share the keys and the rate.")
  public int generators = 1;

  @Option(names = "--generator", description = "Which of them this is, from 0.")
  public int generator;

  @Option(
      names = "--seed",
      description = "Default: a new one. Generators that share keys need the same.")
  public long seed = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);

  /** How many loads have run on this data. Repeating their draws would flatter the caches. */
  int loadsSoFar;

  /** Fills in the key count, and rejects what makes no sense. */
  public void complete(int defaultKeys) {
    keys = keys == 0 ? defaultKeys : keys;
    require(keys > 0 && keys <= 1 << 30, "--keys must be from 1 to 2^30");
    require(generator >= 0 && generator < generators, "--generator must be below --generators");
    require(lookupKeys > 0 && ttlMillis > 0 && burst > 0, "sizes and times must be positive");
    for (double share :
        List.of(writeShare, lookupShare, missingShare, deleteShare, expiringShare, hotShare)) {
      require(share >= 0 && share <= 1, "a share must be from 0 to 1, not " + share);
    }
    for (Size size : sizes()) {
      require(
          size.bytes() >= Values.MIN_BYTES && size.bytes() <= Values.MAX_BYTES && size.weight() > 0,
          "--value-bytes takes sizes from 16 to 4194304, with positive weights");
    }
  }

  /** A value size, and how often it is drawn. */
  record Size(int bytes, double weight) {}

  List<Size> sizes() {
    return valueBytes.stream()
        .map(text -> text.split(":", 2))
        .map(
            parts ->
                new Size(
                    Integer.parseInt(parts[0]),
                    parts.length > 1 ? Double.parseDouble(parts[1]) : 1))
        .toList();
  }

  public double meanValueBytes() {
    return sizes().stream().mapToDouble(size -> size.bytes() * size.weight()).sum()
        / sizes().stream().mapToDouble(Size::weight).sum();
  }

  boolean writesHere(int key) {
    return key % generators == generator;
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new IllegalArgumentException(message);
    }
  }
}
