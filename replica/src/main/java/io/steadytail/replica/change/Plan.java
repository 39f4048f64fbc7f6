package io.steadytail.replica.change;

import io.steadytail.core.Version;
import io.steadytail.protocol.change.Seen;
import io.steadytail.replica.peer.Body;
import java.util.List;
import java.util.Optional;

/** What a round does once it has two promises. */
sealed interface Plan {
  /**
   * Takes each step in turn, and only then answers.
   *
   * @param answers one for each request of the batch; empty for one that is refused
   */
  record Steps(List<Body.Step> steps, List<Optional<Seen>> answers) implements Plan {}

  /** The base is an expiry tombstone that was not known before the prepare (C8). */
  record PrepareAgain(Version tombstone) implements Plan {}

  /** Nothing can be proposed on this base. */
  record Refuse() implements Plan {}
}
