package io.steadytail.replica.catchup;

import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Intent;
import io.steadytail.replica.peer.SlotListing;
import io.steadytail.replica.peer.SlotListing.OpenClaim;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Takes what the last page of a {@link Pull} says of the chains (S9). Intents are fetched one by
 * one, since each may fill a frame. There are seldom any.
 */
final class SlotPull {
  private final Partition partition;
  private final int source;
  private final SlotListing listing;
  private final Queue<OpenClaim> unfetched;
  private final Map<OpenClaim, Intent> intents = new HashMap<>();

  SlotPull(Partition partition, int source, SlotListing listing) {
    this.partition = partition;
    this.source = source;
    this.listing = listing;
    unfetched =
        new ArrayDeque<>(
            listing.claims().stream()
                .filter(claim -> claim.hasIntent() && partition.slots.isOpen(claim))
                .toList());
  }

  /**
   * @param done gets false if an intent could not be had. If its claim has been closed meanwhile,
   *     only a new listing shows with what
   */
  void fetchIntents(Consumer<Boolean> done) {
    OpenClaim claim = unfetched.poll();
    if (claim == null) {
      done.accept(true);
      return;
    }
    partition.call(
        source,
        new Body.FetchIntent(claim),
        answer -> {
          if (answer != null && answer.body() instanceof Body.FoundIntent(Intent intent)) {
            intents.put(claim, intent);
            fetchIntents(done);
          } else {
            done.accept(false);
          }
        });
  }

  /**
   * @param hasItems whether all that was listed is in the log, or has only been noted as missing
   */
  void finish(boolean hasItems) {
    if (hasItems) {
      partition.slots.take(listing.heads());
    } else {
      partition.slots.noteListed(listing.heads());
    }
    listing.claims().forEach(claim -> partition.slots.inherit(claim, intents.get(claim)));
  }
}
