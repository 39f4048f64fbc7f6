package io.steadytail.cli.rehearsal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The keys and values of a rehearsal. The first of each are drawn most, so requests meet. */
enum Samples {
  STRING(4096),
  COUNTER(512),
  HASH(512),
  SET(32),
  RANKING(32),
  CELL(8),
  FIELD(10),
  TEXT(100),
  VALUE(List.of(new byte[1024], new byte[1000], new byte[100], new byte[16]));

  @SuppressWarnings("ImmutableEnumChecker") // Nothing writes to them.
  private final List<byte[]> all;

  Samples(int count) {
    all =
        IntStream.range(0, count)
            .mapToObj(i -> ("rehearsal:" + name() + ":" + i).getBytes(US_ASCII))
            .toList();
  }

  Samples(List<byte[]> all) {
    this.all = all;
  }

  byte[] any() {
    double even = ThreadLocalRandom.current().nextDouble();
    return all.get((int) (all.size() * even * even * even));
  }
}
