package io.steadytail.replica.chain;

import io.steadytail.core.Item;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.ChainMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The time that one draft goes by: the home's clock put a little ahead, unless a second that agrees
 * with it has shown more (S16).
 */
final class DraftTime {
  enum Verdict {
    RUN,
    ASK_PEERS,
    TRY_ANOTHER_PAIR
  }

  /** Unknown where no life may end. */
  final Time time;

  /** It has surely come. It is zero where no life may end. */
  final long agreedMillis;

  /** When the home's own clock reaches the time. */
  final long reachedNanos;

  private final Time own;
  private final long takenNanos;

  DraftTime(Home home, List<Pending> batch) {
    Partition partition = home.partition;
    boolean endsLives = partition.endsLives();
    long leadMillis = endsLives ? home.habits.leadMillis() : 0;
    own = endsLives ? partition.time.shown() : Time.UNKNOWN;
    takenNanos = partition.shard.now();
    reachedNanos = takenNanos + leadMillis * 1_000_000;
    long millis = own.millis() + leadMillis;
    for (Pending pending : batch) {
      Time heard = pending.secondsTime;
      millis = heard != null && heard.settled() ? Math.max(millis, heard.millis()) : millis;
    }
    time = endsLives ? new Time(millis, own.settled()) : Time.UNKNOWN;
    agreedMillis = endsLives ? partition.time.agreedMillis() : 0;
  }

  /**
   * Whether the time is known well enough for a request. If a second's clock is in the way, another
   * pair's clocks may agree.
   *
   * @param isInDoubt whether the outcome is open if the time may be as late as the one given
   */
  Verdict judge(Pending pending, List<Command> commands, long nowMillis, LongPredicate isInDoubt) {
    if (nowMillis == 0 && Commands.countFromNow(commands)) {
      return Verdict.TRY_ANOTHER_PAIR;
    } else if (isInDoubt.test(time.millis())) {
      return Verdict.ASK_PEERS;
    }
    Time heard = pending.secondsTime;
    return heard != null && isInDoubt.test(heard.millis()) ? Verdict.TRY_ANOTHER_PAIR : Verdict.RUN;
  }

  /** Whether one of the commands sets a time that may or may not have come for the next (C8). */
  boolean isInDoubtFor(List<Command> commands, long latestMillis) {
    for (int i = 0; i < commands.size() - 1; i++) {
      Life life = commands.get(i).life();
      if (life.endsBy(latestMillis) && !life.endsBy(agreedMillis)) {
        return true;
      }
    }
    return false;
  }

  static boolean mayEnd(Content content, long latestMillis) {
    return content.expires() && content.expiresAtMillis() <= latestMillis;
  }

  /** The commands, given the time that has surely come. */
  List<Command> asOfNow(List<Command> commands) {
    List<Command> now = new ArrayList<>(commands.size());
    commands.forEach(each -> now.add(Commands.asOf(agreedMillis, each)));
    return now;
  }

  /** The most that a second's clock may show for a timed request, or no limit if one has spoken. */
  long limitFor(Pending timed, long nowNanos) {
    return timed.secondsTime != null || time.equals(Time.UNKNOWN)
        ? Long.MAX_VALUE
        : time.millis() + (nowNanos - timed.arrivedNanos) / 1_000_000;
  }

  /** What the two clocks say together, once a second has objected to such a base. */
  void hear(Pending pending, ChainMessage.Base base, Time seconds, long nowNanos) {
    if (base.nowMillis() != 0 || base.liveUntilMillis() != Item.NEVER) {
      pending.secondsTime = own.and(seconds, nowNanos - takenNanos);
    }
  }
}
