package io.steadytail.replica.chain;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.collection.Paging;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.replica.paged.PageReader;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.Eras;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One key as a draft found it, and what that makes of the key's next item. */
final class Basis {
  /** No plain write has a lower writer, so none ranks between the floor and the result (C9). */
  private static final long LOWEST_WRITER = Long.MIN_VALUE;

  final Item item;

  private final Content found;
  private final Paging paging;
  private final boolean expired;
  private final Eras eras;
  private final Stamp stamp;

  /** {@code agreedMillis} has surely come. It is zero where no life may end. */
  Basis(PageReader.Base base, long agreedMillis, Partition partition) {
    item = base.item();
    eras = partition.state.eras();
    stamp = partition.stamp();
    paging = partition.shard.settings().paging().forKey(item.key());
    found = base.content().inPagesIfWorth(paging);
    expired = found.expires() && item.expiresAtMillis() <= agreedMillis;
  }

  Content content() {
    return expired ? Content.ABSENT : found;
  }

  /** Whether what commands do to that content may rest on the time, beyond the base's life. */
  boolean needsTheTime(List<Command> commands, Content content) {
    for (Command command : commands) {
      Life.Kind kind = command.life().kind();
      if (command instanceof Command.Script
          || kind == Life.Kind.AFTER
          || kind == Life.Kind.AT
          || (command instanceof Command.Look && content.expires())) {
        return true;
      }
    }
    return content.expires() && content.expiresAtMillis() != item.expiresAtMillis();
  }

  boolean isStill(Watch watch) {
    return watch.isStill(version(), content().exists(), eras.admission(), List.of(stamp.loss()));
  }

  /**
   * What the second must check.
   *
   * @param joint whether its draft has other keys, so that it may rank below no plain write
   * @param limitMillis the least {@link DraftTime#limitFor} of the draft's timed requests
   */
  ChainMessage.Base toCheck(
      boolean pastBar, boolean joint, long limitMillis, @Nullable Version record) {
    boolean mortal = found.expires() || item.version().isExpiry();
    return new ChainMessage.Base(
        item.key(),
        version(),
        pastBar,
        mortal || joint,
        content().expiresAtMillis(),
        limitMillis == Long.MAX_VALUE ? 0 : limitMillis,
        record);
  }

  /** The key's next item. No plain write can rank between it and the base (C2, C9). */
  Item resultOf(Content left, boolean changed) {
    Version from = version();
    boolean mayBePurged = (expired || item.value() == null) && from.counter() <= eras.settled();
    if (!changed && !expired && !mayBePurged && !from.isExpiry()) {
      return item;
    }
    return left.toItem(
        item.key(),
        mayBePurged
            ? new Version(eras.settled() + 1, LOWEST_WRITER, stepAfter(Version.ABSENT))
            : new Version(from.counter(), from.writer(), stepAfter(from)),
        content(),
        paging);
  }

  /** For a request that only reads: what any read writes back, or null if the key has nothing. */
  @Nullable Item writeBack() {
    if (expired) {
      return Item.tombstone(item.key(), version());
    }
    return item.version().equals(Version.ABSENT) ? null : item;
  }

  /**
   * A lost entry's result may come back with an old disk, so no later result may have its version.
   * Each leap of the eras therefore opens a higher range of steps, and rounds keep the lowest
   * (S17).
   */
  private long stepAfter(Version base) {
    long least = (1 + eras.admission() / (Stamp.LEAST_LEAP / 2)) * Version.STEPS_PER_RANGE;
    return Math.max(base.expired().step() + 1, least);
  }

  private Version version() {
    return expired ? item.version().expired() : item.version();
  }
}
