package io.steadytail.client.quorum;

import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Peer;
import io.steadytail.client.tail.Route;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.collection.Paging;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a collection that no message can hold (P7). Each replica stages its pages, which changes
 * nothing. Once two have them all, a plain write of a small head makes them the value at once.
 */
public final class Upload {
  /** Without the last parts, it would have to copy them all from a peer. */
  private static final long WAIT_FOR_THE_THIRD_NANOS = 1_000_000_000;

  private final Context context;
  private final byte[] key;
  private final ValueType type;
  private final Expiry expiry;
  private final boolean background;
  private final long deadlineNanos;
  private final Outcome<Boolean> outcome;
  private final long name;
  private final Patch whole;
  private final List<byte[]> parts;
  private int underWay;
  private int staged;
  private boolean hasConcluded;
  private Reply.@Nullable Reason refusal;

  public Upload(
      Context context,
      byte[] key,
      byte[] value,
      ValueType type,
      Expiry expiry,
      boolean background,
      long deadlineNanos,
      Outcome<Boolean> outcome) {
    this.context = context;
    this.key = key;
    this.type = type.paged();
    this.expiry = expiry;
    this.background = background;
    this.deadlineNanos = deadlineNanos;
    this.outcome = outcome;
    name = context.newWriter();
    whole = Paging.DEFAULT.forKey(key).wholePatchOf(type, value);
    parts = whole.encodeInParts(Paging.DEFAULT.partBytes());
  }

  public void start() {
    Route route = context.routes.ofSlot(Slots.of(key), context.loop.nowNanos());
    if (route == null || context.routes.clusterVersion() < ClusterVersion.RELEASE_0_6) {
      outcome.failed(Failure.REFUSED, "a collection of over 1 MiB needs cluster version 5");
      return;
    }
    underWay = route.size();
    for (int index = 0; index < route.size(); index++) {
      send(route.voter(index), 0);
    }
  }

  private void send(Peer peer, int part) {
    new PartCall(
            context,
            peer,
            id -> new Request.Stage(id, key, name, type, parts.get(part), background),
            deadlineNanos,
            reply -> {
              refusal = reply instanceof Reply.Declined declined ? declined.reason() : refusal;
              if (reply instanceof Reply.Stored && part + 1 < parts.size() && !hasConcluded) {
                send(peer, part + 1);
              } else {
                end(reply instanceof Reply.Stored);
              }
            })
        .send();
  }

  private void end(boolean hasAll) {
    staged += hasAll ? 1 : 0;
    if (--underWay == 0) {
      conclude();
    } else if (hasAll && staged == 2) {
      context.loop.schedule(WAIT_FOR_THE_THIRD_NANOS, this::conclude);
    }
  }

  private void conclude() {
    if (hasConcluded) {
      return;
    }
    hasConcluded = true;
    if (staged >= 2) {
      byte[] head =
          Patch.stubOf(new Version(0, name, 0), whole.pageCount(), whole.length(), whole.head());
      Write.start(context, key, head, type, expiry, background, deadlineNanos, outcome);
    } else {
      outcome.failed(
          refusal == Reply.Reason.FORBIDDEN ? Failure.FORBIDDEN : Failure.REFUSED,
          "two replicas did not take all parts of a large collection"
              + (refusal == null ? " in time" : ": " + refusal));
    }
  }
}
