package io.steadytail.client.quorum;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The operations that wait for room in the same windows, oldest first. */
final class Line {
  final SequencedSet<Operation<?>> operations = new LinkedHashSet<>();

  private long movedNanos;
  private long movingSinceNanos;

  Line(long now) {
    movedNanos = now;
    movingSinceNanos = now;
  }

  /** Hears that an operation was let in. A gap of {@code spanNanos} was a stall. */
  void noteMoved(long spanNanos, long now) {
    movingSinceNanos = now - movedNanos > spanNanos ? now : movingSinceNanos;
    movedNanos = now;
  }

  /** For how long operations have been let in with no such gap. */
  long movingNanos(long spanNanos, long now) {
    return now - movedNanos <= spanNanos ? now - movingSinceNanos : 0;
  }
}
