package io.steadytail.replica.rounds;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.net.Wire;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.replica.peer.Eras;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Each coordinator's last applied request, so that none is applied twice (C6).
 *
 * <p>Invariant: an applied request has a receipt, or a later one of its coordinator has, or its
 * result is at or below {@code forgotten}. Its mark is always below its result.
 */
final class Receipts {
  /** Oldest first. */
  private final SequencedMap<Long, Receipt> byCoordinator = new LinkedHashMap<>();

  private Version forgotten = Version.ABSENT;

  record Receipt(long number, Version result, KeptAnswers answers) {}

  @Nullable Receipt of(long coordinator) {
    return byCoordinator.get(coordinator);
  }

  /**
   * Null unless it surely took effect. A lost entry may have switched the slot and so made the
   * request's proposal void, though a round has since closed it (S17).
   */
  @Nullable KeptAnswers answersTo(Request.Change request, Eras eras) {
    Receipt last = of(request.coordinator());
    boolean mayBeVoid = Stamp.suggestsALoss(eras.admission(), request.era());
    return last != null && last.number() == request.number() && !mayBeVoid ? last.answers() : null;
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

  int size() {
    return byCoordinator.size();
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
          receipt.answers().write(out);
        });
  }

  static Receipts read(ByteBuf in, Function<ByteBuf, KeptAnswers> answers) {
    Receipts receipts = new Receipts();
    receipts.forgotten = Wire.readVersion(in);
    for (int left = in.readInt(); left > 0; left--) {
      receipts.add(
          in.readLong(), new Receipt(in.readLong(), Wire.readVersion(in), answers.apply(in)));
    }
    return receipts;
  }
}
