package io.steadytail.replica.peer;

import java.util.List;

/**
 * What the last page of a pull says of a partition's chains (S9).
 *
 * @param claims only those from before the source's fence or epoch. Any later one is known to two
 *     replicas that have not lost their memory since
 */
public record SlotListing(List<Head> heads, List<OpenClaim> claims) {
  public static final SlotListing NONE = new SlotListing(List.of(), List.of());

  /**
   * A slot's durable position.
   *
   * @param receiptsFrom the entries from this position on have all their receipts here
   * @param receipts oldest first
   */
  public record Head(int slot, SlotMark mark, long receiptsFrom, List<Receipt.Kept> receipts) {}

  /** A position at which an entry may be decided, which may be {@code joint} (S7). */
  public record OpenClaim(int slot, long position, int era, boolean hasIntent, boolean joint) {}
}
