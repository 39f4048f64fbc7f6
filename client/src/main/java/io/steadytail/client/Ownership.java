package io.steadytail.client;

import java.util.concurrent.CompletionStage;

/**
 * A right to write that another process can take over, such as a lock that is kept in a key.
 *
 * <p>A write asks for it after the replicas have fixed its place among its key's writes, and goes
 * no further without a yes. That place is then from before any takeover. So the replicas rank the
 * write below all that begin after a takeover, however late it arrives, and no clock takes part.
 */
public interface Ownership {
  /** Why a write is forbidden after a no. */
  String LOST = "another process has taken over the right to write";

  /**
   * Must not block. It may say yes only on evidence from after this call, such as a read that it
   * begins. If it fails, the write is refused.
   */
  CompletionStage<Boolean> isStillHeld();
}
