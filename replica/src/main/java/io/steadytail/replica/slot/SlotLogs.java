package io.steadytail.replica.slot;

import com.google.protobuf.InvalidProtocolBufferException;
import io.steadytail.core.Version;
import io.steadytail.engine.Records;
import io.steadytail.engine.Store;
import io.steadytail.protocol.map.Slots;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainProtos;
import io.steadytail.replica.peer.Intent;
import io.steadytail.replica.peer.Level;
import io.steadytail.replica.peer.Receipt;
import io.steadytail.replica.peer.SlotListing;
import io.steadytail.replica.peer.SlotListing.Head;
import io.steadytail.replica.peer.SlotListing.OpenClaim;
import io.steadytail.replica.peer.SlotMark;
import io.steadytail.replica.peer.Unshared;
import io.steadytail.replica.proto.ChainProto;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The chains of one partition's slots, and what pulls, seals and purges need to know of them. */
public final class SlotLogs {
  /** Hears of changes to a slot's position. */
  public interface Listener {
    default void applied(ChainEntry entry) {}

    /** A pull has passed entries, or the disk has forgotten its position. */
    default void skipped(int slot) {}

    default void durable(int slot) {}
  }

  private static final int MOST_LISTED_RECEIPT_BYTES = 1 << 20;

  public final RightOfWay rightOfWay;

  final Partition partition;
  Listener listener = new Listener() {};

  private final Set<SlotLog> claimed = new LinkedHashSet<>();

  /** By the low bits of the slot, which tell a partition's slots apart once it is long enough. */
  private @Nullable SlotLog[] logs = new SlotLog[1];

  private Runnable pull = () -> {};
  private boolean awaitsOnlyClaims;

  public SlotLogs(Partition partition) {
    this.partition = partition;
    rightOfWay = new RightOfWay(partition.shard);
    savedIn(partition.shard.store(), partition.id)
        .forEach((slot, mark) -> put(new SlotLog(this, slot, mark)));
  }

  /** A partition's durable marks, by slot. */
  public static Map<Integer, SlotMark> savedIn(Store store, int partition) {
    int first = firstStateOf(partition);
    Map<Integer, SlotMark> marks = new TreeMap<>();
    store
        .replication()
        .states(first, first + Slots.COUNT)
        .forEach((number, state) -> marks.put(number - first, decode(state)));
    return marks;
  }

  public Listener listener() {
    return listener;
  }

  public void listen(Listener only) {
    listener = only;
  }

  public void pullWith(Runnable hurry) {
    pull = hurry;
  }

  /** Asks for a pull from the peers that begins after now. */
  public void pullSoon() {
    pull.run();
  }

  public SlotLog of(int slot) {
    SlotLog log = find(slot);
    return log != null ? log : put(new SlotLog(this, slot, SlotMark.NONE));
  }

  private @Nullable SlotLog find(int slot) {
    SlotLog log = logs[slot & (logs.length - 1)];
    return log != null && log.slot() == slot ? log : null;
  }

  private SlotLog put(SlotLog log) {
    while (logs[log.slot() & (logs.length - 1)] != null) {
      List<SlotLog> held = all();
      logs = new SlotLog[2 * logs.length];
      held.forEach(each -> logs[each.slot() & (logs.length - 1)] = each);
    }
    logs[log.slot() & (logs.length - 1)] = log;
    return log;
  }

  private List<SlotLog> all() {
    return Arrays.stream(logs).filter(Objects::nonNull).toList();
  }

  public boolean hasBegun(int slot) {
    SlotLog log = find(slot);
    return log != null && log.hasBegun();
  }

  public boolean haveBegun() {
    return all().stream().anyMatch(log -> log.position() > 0 || log.hasBegun());
  }

  /** S8. It is cheap while nothing is claimed. */
  public boolean isClaimed(byte[] key) {
    SlotLog log = claimed.isEmpty() ? null : find(Slots.of(key));
    return log != null && log.isClaimed(key);
  }

  /** S7: a claim that must end before a read may be shown that version of the key. */
  public @Nullable Claim holdingUpRead(byte[] key, Version version, long arrivedNanos) {
    List<Claim> claims = claimsOn(key);
    for (int i = 0; i < claims.size(); i++) {
      Claim claim = claims.get(i);
      if (claim.holdsUpRead(key, arrivedNanos) || claim.isOvertakenBy(key, version)) {
        return claim;
      }
    }
    return null;
  }

  /**
   * S13: whether a listed transaction on the key may be on one disk alone. If this replica showed a
   * later plain write, a read could return that disk's result without copying it.
   */
  public boolean mayPassALoneResult(byte[] key) {
    SlotLog log = partition.lacks(key, null) ? find(Slots.of(key)) : null;
    return log != null && log.lacksAListedTransaction();
  }

  /** S7: a claim that must end before a plain write of that version is acknowledged. */
  public @Nullable Claim holdingUpWrite(byte[] key, Version version) {
    List<Claim> claims = claimsOn(key);
    for (int i = 0; i < claims.size(); i++) {
      Claim claim = claims.get(i);
      if (claim.isOvertakenBy(key, version)) {
        return claim;
      }
    }
    return null;
  }

  /** Every plain request asks, so callers make no iterator. */
  private List<Claim> claimsOn(byte[] key) {
    SlotLog log = claimed.isEmpty() ? null : find(Slots.of(key));
    return log == null ? List.of() : log.claims;
  }

  /** S7: those that a scan must leave to a read. */
  public Stream<byte[]> keysOfTransactions() {
    return claimed.stream()
        .flatMap(log -> log.claims.stream())
        .map(claim -> claim.entry)
        .flatMap(entry -> entry != null && entry.joint() ? entry.keys().stream() : Stream.empty());
  }

  /** S13: by slot. */
  public SequencedMap<Integer, Unshared> unshared() {
    return unsharedIn(Arrays.stream(logs));
  }

  /** The same, in the slots of some keys. */
  public SequencedMap<Integer, Unshared> unshared(List<byte[]> keys) {
    return unsharedIn(keys.stream().map(key -> find(Slots.of(key))));
  }

  private static SequencedMap<Integer, Unshared> unsharedIn(Stream<@Nullable SlotLog> some) {
    SequencedMap<Integer, Unshared> found = new TreeMap<>();
    some.forEach(
        log -> {
          if (log != null && log.unshared != null) {
            found.put(log.slot(), log.unshared);
          }
        });
    return found;
  }

  /** The keys that a claimed entry may yet create, or null while an inherited claim names none. */
  public @Nullable List<byte[]> claimedKeys() {
    List<byte[]> keys = new ArrayList<>();
    for (SlotLog log : claimed) {
      for (Claim claim : log.claims) {
        if (claim.entry == null) {
          return null;
        }
        keys.addAll(claim.entry.keys());
      }
    }
    return keys;
  }

  public boolean hasClaims() {
    return !claimed.isEmpty();
  }

  /** The slots that need an offer, since a claim is old, or has lasted so long. */
  public List<SlotLog> toClose(long ageNanos) {
    List<SlotLog> due = new ArrayList<>();
    for (SlotLog log : claimed) {
      if (log.claims.stream()
          .filter(claim -> claim.position > log.position())
          .anyMatch(
              claim -> claim.isOld() || partition.shard.now() - claim.sinceNanos >= ageNanos)) {
        due.add(log);
      }
    }
    return due;
  }

  /**
   * Those from an earlier fence or epoch, whose other holder may have lost its memory. While there
   * are any, the replica becomes neither whole nor sealed (S10).
   */
  public List<OpenClaim> oldClaims() {
    return claimed.stream()
        .flatMap(
            log ->
                log.claims.stream()
                    .filter(Claim::isOld)
                    .map(
                        claim ->
                            new OpenClaim(
                                log.slot(),
                                claim.position,
                                claim.era,
                                claim.accepted != null,
                                claim.joint)))
        .distinct()
        .toList();
  }

  /**
   * For one of a pair that has pulled its partner's log. No entry of theirs was decided without it,
   * so it needs no second. Returns false if one found no room.
   */
  public boolean closeClaimsAlone() {
    return List.copyOf(claimed).stream().allMatch(SlotLog::closeAlone);
  }

  /** Catch-up has all else. A rebuilt disk must now help, since it may have only one peer left. */
  public void awaitOnlyClaims() {
    awaitsOnlyClaims = true;
  }

  /** Catch-up has ended, or starts over. */
  public void endCatchUp() {
    awaitsOnlyClaims = false;
    all().forEach(SlotLog::forgetListed);
  }

  /**
   * R7: the most that the replica may show of a purge's steps. A purge then waits for the claims
   * from before it, and for no later one.
   */
  public Level holdBack(Level level) {
    Level least = level;
    for (SlotLog log : claimed) {
      for (Claim claim : log.claims) {
        least = least.min(new Level(Long.MAX_VALUE, claim.era, claim.settled));
      }
    }
    return least;
  }

  /** Differs if the durable positions do, nearly always. It is zero before any entry. */
  public long sum() {
    long sum = 0;
    for (SlotLog log : logs) {
      sum += log == null ? 0 : log.durablePosition() * (2L * log.slot() + 1) * 0x9e3779b97f4a7c15L;
    }
    return sum;
  }

  /** For the last page of a listing. */
  public SlotListing listing(boolean withReceipts) {
    List<Head> heads = new ArrayList<>();
    long bytesLeft = withReceipts ? MOST_LISTED_RECEIPT_BYTES : 0;
    for (SlotLog log : all()) {
      if (log.durablePosition() > 0) {
        Head head = log.head(bytesLeft);
        heads.add(head);
        bytesLeft -=
            head.receipts().stream().map(Receipt.Kept::receipt).mapToLong(Receipt::bytes).sum();
      }
    }
    return new SlotListing(heads, oldClaims());
  }

  public @Nullable Intent intentAt(OpenClaim claim) {
    SlotLog log = find(claim.slot());
    return log == null ? null : log.intentAt(claim.position());
  }

  public boolean isOpen(OpenClaim claim) {
    return claim.position() > of(claim.slot()).durablePosition();
  }

  /** For a replica that will vote before it has fetched what was listed (S9). */
  public void noteListed(List<Head> heads) {
    heads.forEach(head -> of(head.slot()).noteListed(head.mark()));
  }

  /** Call it only once all that the source had listed with them is in the log (S9). */
  public void take(List<Head> heads) {
    heads.forEach(head -> of(head.slot()).take(head));
  }

  public void inherit(OpenClaim claim, @Nullable Intent intent) {
    of(claim.slot()).inherit(claim, intent);
  }

  /**
   * S17: an intent from before this fence may have lost to an entry that is gone, but whose results
   * are not. So none is adopted. Call it only once every member has been listed under the fence.
   */
  public void voidIntentsBefore(long fenceRank) {
    var first = new Ballot(fenceRank, 0, 0);
    List.copyOf(claimed).forEach(log -> log.outrankIntents(first));
  }

  /**
   * For a disk that is known bad. It may lack items from before its positions, or hold positions
   * from a history that an accepted loss has ended. Its next pulls bring the right ones.
   */
  public void forget() {
    List<SlotLog> dropped = all();
    logs = new SlotLog[1];
    awaitsOnlyClaims = false;
    for (SlotLog log : dropped) {
      log.endClaims(_ -> true);
      if (log.position() > 0 || log.unshared != null) {
        partition.shard.store().replication().putState(stateNumber(log.slot()), null);
      }
    }
    claimed.clear();
    dropped.forEach(log -> listener.skipped(log.slot()));
  }

  /** A newcomer never does: a crash would leave it an entry's results without their position. */
  boolean takesPart() {
    return partition.votes()
        || (awaitsOnlyClaims && partition.isVoter() && partition.shard.peers().lease().holds());
  }

  boolean holds(SlotLog log) {
    return log.equals(find(log.slot()));
  }

  void noteClaims(SlotLog log) {
    if (holds(log) && log.claims.isEmpty()) {
      claimed.remove(log);
    } else if (holds(log)) {
      claimed.add(log);
    }
  }

  /** Names a slot's mark among the store's states. */
  int stateNumber(int slot) {
    return firstStateOf(partition.id) + slot;
  }

  private static int firstStateOf(int partition) {
    return Records.END + partition * Slots.COUNT;
  }

  private static SlotMark decode(byte[] state) {
    try {
      return ChainProtos.read(ChainProto.SlotMark.parseFrom(state));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
