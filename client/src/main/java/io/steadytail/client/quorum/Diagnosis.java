package io.steadytail.client.quorum;

import io.steadytail.client.tail.Call.Kind;
import io.steadytail.protocol.quorum.Load;
import io.steadytail.protocol.quorum.Reply.Reason;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Says what each voter did, for the message of a failure or the account of a slow operation. */
final class Diagnosis {
  private static final long NOTABLE_NANOS = 1_000_000;

  private Diagnosis() {}

  /** What an operation's last step has waited for. */
  static String ofWait(@Nullable Seats seats, long oversleptNanos, long now) {
    var text = new StringJoiner(", ");
    if (oversleptNanos >= NOTABLE_NANOS) {
      text.add("the coordinating loop ran " + millis(oversleptNanos) + " late");
    }
    if (seats == null) {
      return text.add("there is no cluster map yet").toString();
    }
    for (Seat seat : seats.all) {
      String name = seats.operation.context.routes.nameOf(seat.peer.nodeId());
      text.add(name + " " + waitOf(seats, seat, now) + ownWords(seat.peer.condition.load(now)));
    }
    return text.toString();
  }

  private static String waitOf(Seats seats, Seat seat, long now) {
    if (seat.call != null) {
      long nanos = now - seat.call.sentNanos();
      return "has owed " + of(seat.call.kind()) + " for " + millis(nanos);
    }
    if (seat.declined != null || seat.asks == 0 || seat.unanswered > 0) {
      return of(seats, seat, now);
    }
    String rounds = seat.asks > 1 ? " and was asked " + seat.asks + " times" : "";
    return "took " + millis(seat.longestNanos) + " over " + of(seat.longestKind) + rounds;
  }

  private static String ownWords(Load load) {
    var text = new StringJoiner(", ", " [", "]").setEmptyValue("");
    if (1000L * load.diskMicros() >= NOTABLE_NANOS) {
      text.add("its disk takes " + millis(1000L * load.diskMicros()));
    }
    if (1000L * load.loopMicros() >= NOTABLE_NANOS) {
      text.add("its loop runs " + millis(1000L * load.loopMicros()) + " late");
    }
    return text.toString();
  }

  private static String of(Kind kind) {
    return switch (kind) {
      case VERSION -> "the version";
      case VALUE -> "the value";
      case UNTIMED -> "a sync or a listing";
    };
  }

  private static String millis(long nanos) {
    return nanos / 1_000_000 + "." + nanos / 100_000 % 10 + " ms";
  }

  static String of(@Nullable Seats seats, long now) {
    if (seats == null) {
      return "it was too near, or there is no cluster map yet";
    }
    var text = new StringJoiner(", ").setEmptyValue("the key has no replica left");
    for (Seat seat : seats.all) {
      text.add(
          seats.operation.context.routes.nameOf(seat.peer.nodeId()) + " " + of(seats, seat, now));
    }
    return text.toString();
  }

  private static String of(Seats seats, Seat seat, long now) {
    if (seat.declined != null) {
      return of(seat.declined);
    }
    if (!seat.peer.isUp()) {
      return "is not connected";
    }
    if (seat.call != null || seat.peer.condition.isSilent(now)) {
      return "has not answered";
    }
    if ((seats.operation.votes().voted() & seat.bit()) != 0) {
      return "answered";
    }
    return seat.asks > 0 ? "has not answered" : "was not asked";
  }

  private static String of(Reason reason) {
    return switch (reason) {
      case NOT_VOTER -> "does not hold the key now";
      case CATCHING_UP -> "is catching up";
      case ABSTAINS -> "can't vouch for the key";
      case BUSY -> "is busy";
      case DISK_FULL -> "has a full disk";
      case INDEX_FULL -> "has no memory for more keys";
      case OLD_ERA -> "found the write too old";
      case BAD_VERSION -> "found the version implausible";
      case UNRESERVED -> "has changed its fence";
      case NOT_UPGRADED ->
          "takes no hashes, sets, scripts or WATCH until 'steadytail upgrade finish' has run";
      case TOO_OLD -> "has an answer that this client is too old for: upgrade the client";
      case READ_ONLY -> "is read-only (a standby, or closed)";
      case RELEASED -> "has handed the request back";
      case FORBIDDEN -> "forbids it";
    };
  }
}
