package io.steadytail.sim.model.plain;

import io.steadytail.core.Version;

/** Any reply of a replica, with its disk as it chose to show it. */
record Answer(int from, Disk shown) {
  Version version() {
    return shown.copy.version();
  }

  /** Whether either knows of a later start of the other (R5). */
  boolean isFencedFrom(Answer other) {
    return shown.starts[from] < other.shown.starts[from]
        || other.shown.starts[other.from] < shown.starts[other.from];
  }
}
