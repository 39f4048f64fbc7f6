package io.steadytail.transport;

import io.steadytail.core.Invariant;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The cluster that a process belongs to. Once known it never changes. Any thread may use it. */
public final class ClusterId {
  private final AtomicReference<@Nullable UUID> id = new AtomicReference<>();
  private final boolean learns;

  private ClusterId(boolean learns) {
    this.learns = learns;
  }

  /** For a client, which belongs to the first cluster that it meets. */
  public static ClusterId learned() {
    return new ClusterId(true);
  }

  /** For a node, which takes no peer's word for it. */
  public static ClusterId unknown() {
    return new ClusterId(false);
  }

  public void set(UUID known) {
    id.compareAndSet(null, known);
    Invariant.check(known.equals(id.get()), "a process stays in one cluster");
  }

  public @Nullable UUID get() {
    return id.get();
  }

  /** Why this process can't talk to a peer of that cluster, or null if it can. */
  @Nullable String objectionTo(@Nullable UUID peer) {
    if (peer != null && learns) {
      id.compareAndSet(null, peer);
    }
    UUID own = id.get();
    return own == null || peer == null || own.equals(peer)
        ? null
        : "the two ends belong to different clusters, " + own + " and " + peer;
  }
}
