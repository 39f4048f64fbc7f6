package io.steadytail.sim.model.plain;

import io.steadytail.core.Version;

/** One version of the model's only key. Each put has a value of its own. */
record Copy(Version version, int value, boolean expires) {
  static final int NO_VALUE = 0;
  static final Copy ABSENT = tombstone(Version.ABSENT);

  static Copy tombstone(Version version) {
    return new Copy(version, NO_VALUE, false);
  }

  boolean isAbsent() {
    return version.equals(Version.ABSENT);
  }

  boolean isTombstone() {
    return value == NO_VALUE && !isAbsent();
  }
}
