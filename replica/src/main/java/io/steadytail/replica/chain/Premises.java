package io.steadytail.replica.chain;

import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.replica.partition.Partition;

/** What a draft rests on, besides its bases. */
record Premises(int attempt, long fence, int flushes, int era, long settled, WriteGate gate) {
  static Premises of(Home home) {
    Partition partition = home.partition;
    var eras = partition.state.eras();
    return new Premises(
        partition.attempt(),
        partition.stamp().fence(),
        home.flushes.count(),
        eras.admission(),
        eras.settled(),
        partition.gate());
  }
}
