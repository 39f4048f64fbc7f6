package io.steadytail.replica.change;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.ChangeWire;
import io.steadytail.protocol.change.Seen;
import io.steadytail.protocol.net.Wire;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Each coordinator's last applied request, so that none is applied twice (C6).
 *
 * <p>Invariant: an applied request has a receipt, or a later one of its coordinator has, or its
 * result is at or below {@code forgotten}. Its mark is always below its result.
 */
final class Receipts {
  /** Receipts are written again with every round, so earlier rounds' values get little room. */
  private static final int EARLIER_VALUE_BYTES = 256 << 10;

  /** Longer than requests usually wait. A wrong clock costs only room, or an uncertain answer. */
  private static final long VALUE_MILLIS = 10_000;

  /** Oldest first. */
  private final SequencedMap<Long, Receipt> byCoordinator = new LinkedHashMap<>();

  private Version forgotten = Version.ABSENT;

  record Receipt(long number, Version result, Seen seen) {}

  @Nullable Receipt of(long coordinator) {
    return byCoordinator.get(coordinator);
  }

  /** Whether a request with this mark may have been applied, though no receipt says so. */
  boolean mayHaveForgotten(Version mark) {
    return !mark.isAtLeast(forgotten);
  }

  void add(long coordinator, Receipt receipt) {
    byCoordinator.putLast(coordinator, receipt);
  }

  /** Drops the oldest, but none of the round that has this result. */
  void trim(int most, Version result) {
    while (byCoordinator.size() > most
        && !byCoordinator.firstEntry().getValue().result().isAtLeast(result)) {
      forgotten = byCoordinator.pollFirstEntry().getValue().result();
    }
  }

  /** Keeps the newest large values that repeats may need, and only a digest of the others. */
  void shedValues(Version result, long nowMillis) {
    long keptBytes = 0;
    for (var each : byCoordinator.reversed().entrySet()) {
      Receipt receipt = each.getValue();
      Seen seen = receipt.seen();
      int room =
          receipt.result().equals(result) ? Limits.MAX_CHANGED_VALUE_BYTES : EARLIER_VALUE_BYTES;
      if ((keptBytes == 0 || keptBytes + seen.largeBytes() <= room)
          && nowMillis - seen.nowMillis() < VALUE_MILLIS) {
        keptBytes += seen.largeBytes();
      } else if (seen.largeBytes() > 0) {
        each.setValue(new Receipt(receipt.number(), receipt.result(), seen.forReceipt()));
      }
    }
  }

  Receipts copy() {
    Receipts copy = new Receipts();
    copy.byCoordinator.putAll(byCoordinator);
    copy.forgotten = forgotten;
    return copy;
  }

  void write(ByteBuf out) {
    Wire.writeVersion(out, forgotten);
    out.writeInt(byCoordinator.size());
    byCoordinator.forEach(
        (coordinator, receipt) -> {
          out.writeLong(coordinator).writeLong(receipt.number());
          Wire.writeVersion(out, receipt.result());
          ChangeWire.writeSeen(out, receipt.seen());
        });
  }

  static Receipts read(ByteBuf in) {
    Receipts receipts = new Receipts();
    receipts.forgotten = Wire.readVersion(in);
    for (int left = in.readInt(); left > 0; left--) {
      receipts.add(
          in.readLong(), new Receipt(in.readLong(), Wire.readVersion(in), ChangeWire.readSeen(in)));
    }
    return receipts;
  }
}
