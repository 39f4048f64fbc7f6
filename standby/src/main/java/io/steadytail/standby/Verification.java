package io.steadytail.standby;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.map.Slots;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares a standby's keys, types, values and expiry times with its source's, while both serve.
 *
 * <p>It lists both, a range of slots at a time. A key that differs may only have been written
 * meanwhile. So it counts only if it still differs once the mirror has passed that moment, and the
 * source's version has stayed the same.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
public final class Verification {
  private static final int KEYS_PER_RANGE = 500_000;
  private static final int MOST_SUSPECTS = 100_000;
  private static final int READS_AT_ONCE = 256;
  private static final int MOST_EXAMPLES = 20;

  /** Each cluster expires a key by its own clocks. */
  private static final long EXPIRING_MILLIS = 1000;

  private static final int INTERVALS_PER_LOOK = 5;
  private static final int MOST_IDLE_LOOKS = 20;

  /**
   * What was found.
   *
   * @param changing how many keys were written or expired meanwhile, and so could not be compared
   * @param mirrored false if no mirror was seen to catch up, so that differences may be its lag
   */
  public record Report(
      long keys, long different, long changing, List<byte[]> examples, boolean mirrored) {}

  /** A key's state, without its value's bytes. */
  private record Digest(ValueType type, long expiresAtMillis, long hash) {}

  private record Seen(Version version, @Nullable Digest digest, boolean expiring) {}

  private final Site source;
  private final Site standby;
  private final Predicate<byte[]> isData;
  private final MessageDigest sha;
  private final List<byte[]> suspects = new ArrayList<>();
  private final List<byte[]> examples = new ArrayList<>();
  private int slotsPerRange = Slots.COUNT / 128;
  private long keys;
  private long different;
  private long changing;
  private boolean mirrored = true;

  public Verification(Site source, Site standby) {
    Roles.require(!source.id().equals(standby.id()), "both sides are the same cluster");
    this.source = source;
    this.standby = standby;
    isData = Checkpoint.isData(source.id(), standby.id()).and(ReservedKeys::mayBeCopied);
    try {
      sha = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError("every JDK has it", impossible);
    }
  }

  public CompletableFuture<Report> run() {
    return compareFrom(0);
  }

  private CompletableFuture<Report> compareFrom(int first) {
    if (suspects.size() >= MOST_SUSPECTS || (first == Slots.COUNT && !suspects.isEmpty())) {
      return recheck().thenCompose(done -> compareFrom(first));
    } else if (first == Slots.COUNT) {
      return completedFuture(new Report(keys, different, changing, examples, mirrored));
    }
    int last = Math.min(first + slotsPerRange, Slots.COUNT) - 1;
    return list(source, first, last)
        .thenAcceptBoth(list(standby, first, last), this::compare)
        .thenCompose(done -> compareFrom(last + 1));
  }

  private void compare(Map<ByteBuffer, Digest> ofSource, Map<ByteBuffer, Digest> ofStandby) {
    keys += ofSource.size();
    if (2 * Math.max(ofSource.size(), ofStandby.size()) < KEYS_PER_RANGE) {
      slotsPerRange *= 2;
    }
    ofSource.forEach(
        (key, digest) -> {
          if (!digest.equals(ofStandby.remove(key))) {
            suspects.add(key.array());
          }
        });
    ofStandby.keySet().forEach(key -> suspects.add(key.array()));
    // The futures of earlier ranges last until the end.
    ofSource.clear();
    ofStandby.clear();
  }

  private CompletableFuture<?> recheck() {
    List<Seen> before = new ArrayList<>();
    List<Seen> copies = new ArrayList<>();
    List<Seen> after = new ArrayList<>();
    return readSuspects(source, before)
        .thenCompose(done -> source.gates.look())
        .thenCompose(now -> awaitMirror(now.nowMillis(), 0, 0))
        .thenCompose(done -> readSuspects(standby, copies))
        .thenCompose(done -> readSuspects(source, after))
        .thenRun(
            () -> {
              for (int i = 0; i < suspects.size(); i++) {
                judge(suspects.get(i), before.get(i), copies.get(i), after.get(i));
              }
              suspects.clear();
            });
  }

  private void judge(byte[] key, Seen before, Seen copy, Seen after) {
    if (Objects.equals(copy.digest, before.digest) || Objects.equals(copy.digest, after.digest)) {
      return;
    }
    if (!before.version.equals(after.version) || after.expiring) {
      changing++;
    } else if (different++ < MOST_EXAMPLES) {
      examples.add(key);
    }
  }

  private CompletableFuture<Boolean> awaitMirror(long millis, long lastMillis, int idleLooks) {
    mirrored &= idleLooks < MOST_IDLE_LOOKS;
    if (!mirrored || lastMillis > millis) {
      return completedFuture(true);
    }
    return standby
        .pause(standby.interval.multipliedBy(INTERVALS_PER_LOOK))
        .thenCompose(over -> standby.checkpoint())
        .thenApply(Checkpoint::asOfMillis)
        .thenCompose(asOf -> awaitMirror(millis, asOf, asOf == lastMillis ? idleLooks + 1 : 0));
  }

  private CompletableFuture<Boolean> readSuspects(Site site, List<Seen> into) {
    if (into.size() == suspects.size()) {
      return completedFuture(true);
    }
    List<CompletableFuture<Seen>> reads =
        suspects.subList(into.size(), suspects.size()).stream()
            .limit(READS_AT_ONCE)
            .map(key -> site.watch(key).thenApply(this::seen))
            .toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> reads.forEach(read -> into.add(read.join())))
        .thenCompose(done -> readSuspects(site, into));
  }

  private Seen seen(Watched read) {
    Found found = read.found();
    return found == null
        ? new Seen(read.watch().version(), null, false)
        : new Seen(
            read.watch().version(),
            digest(found.type(), found.expiresAtMillis(), requireNonNull(found.value())),
            found.expiresAtMillis() != Item.NEVER && found.ttlMillis() < EXPIRING_MILLIS);
  }

  private Digest digest(ValueType type, long expiresAtMillis, byte[] value) {
    return new Digest(type, expiresAtMillis, ByteBuffer.wrap(sha.digest(value)).getLong());
  }

  private CompletableFuture<Map<ByteBuffer, Digest>> list(Site site, int firstSlot, int lastSlot) {
    Map<ByteBuffer, Digest> found = new LinkedHashMap<>();
    Predicate<byte[]> isWanted =
        isData.and(key -> Slots.of(key) >= firstSlot && Slots.of(key) <= lastSlot);
    Consumer<FeedEvent> note =
        event -> {
          if (event instanceof FeedEvent.Put put && isWanted.test(put.key())) {
            found.put(
                ByteBuffer.wrap(put.key()), digest(put.type(), put.expiresAtMillis(), put.value()));
          } else if (event instanceof FeedEvent.Delete delete) {
            found.remove(ByteBuffer.wrap(delete.key()));
          } else if (event instanceof FeedEvent.Relist relist
              && relist.cause() != FeedEvent.Cause.START) {
            found
                .keySet()
                .removeIf(key -> site.map().partitionOf(key.array()) == relist.partition());
          }
        };
    int first = site.partitionOfSlot(firstSlot);
    int last = site.partitionOfSlot(lastSlot);
    return site.readFeed(null, each -> each >= first && each <= last, note)
        .thenApply(done -> found);
  }
}
