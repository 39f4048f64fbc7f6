package io.steadytail.client.tally;

import io.steadytail.core.Invariant;
import io.steadytail.core.Version;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Time;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a linearizable read may return (R3), given replies to requests sent after it began: any
 * version whose value it has, from {@link #oldestAllowed} to {@link #newestAllowed}.
 *
 * <p>Later replies only widen that range. So however fast a key moves, the read ends once it has
 * two values that are not too old: the older of them is held by two replicas.
 */
public final class ReadTally {
  /** What the read lacks. */
  public enum Need {
    /** Two votes that combine. */
    VOTE,
    /** A value that is new enough, which the {@link #sources} have. */
    VALUE,
    /** A second replica that holds its value's version, or a third vote that makes it needless. */
    SETTLE,
    NOTHING
  }

  public static final int NOBODY = -1;

  private final Votes<Shown> votes = new Votes<>();
  private final boolean withValue;

  private Need need = Need.VOTE;
  private Version oldestAllowed = Version.ABSENT;
  private Version newestAllowed = Version.ABSENT;

  /** The voter whose answer is the oldest that is not too old, and so the first to be safe. */
  private int holder = NOBODY;

  private @Nullable Proxy proxy;

  public ReadTally(boolean withValue) {
    this.withValue = withValue;
  }

  /** Whether two voters' first replies end a read of the value, with the first as its answer. */
  public static boolean agree(Held withValue, Held other) {
    return (withValue.valueBytes() < 0 || withValue.value() != null)
        && withValue.stamp().combinesWith(other.stamp())
        && (other.role() == Held.Role.SECONDER
            ? withValue.role() == Held.Role.PROXY
            : withValue.version().equals(other.version()));
  }

  public void add(int voter, Held held) {
    if (held.role() == Held.Role.PROXY || held.role() == Held.Role.SECONDER) {
      proxy = proxy == null ? new Proxy() : proxy;
      proxy.add(voter, held);
    }
    if (held.role() != Held.Role.SECONDER) {
      boolean whole = !withValue || held.valueBytes() < 0 || held.value() != null;
      Shown earlier = votes.of(voter);
      votes.put(voter, earlier == null ? Shown.of(held, whole) : earlier.then(held, whole));
    }
    decide();
  }

  public boolean hasSealedVote() {
    for (int voter = 0; voter < 3; voter++) {
      if (votes.of(voter) != null && shown(voter).sealed() != null) {
        return true;
      }
    }
    return false;
  }

  /** The voter that has voted for its stopped partner too, or {@link #NOBODY}. */
  public int proxyVoter() {
    return proxy == null ? NOBODY : proxy.voter();
  }

  /** The voter that has seconded a proxy, or {@link #NOBODY}. */
  public int seconder() {
    return proxy == null ? NOBODY : proxy.seconder();
  }

  /** Keeps a voter's vote, and lets go of its value. */
  public void dropValue(int voter) {
    votes.put(voter, shown(voter).withAnswer(null));
    decide();
  }

  public Need need() {
    return need;
  }

  public Votes<?> votes() {
    return votes;
  }

  public Held answer() {
    Invariant.check(need == Need.NOTHING, "a read returns only what two replicas hold");
    return candidate();
  }

  /** What its votes say of the time, if they were all cast within a span. */
  public Time time(long spanNanos) {
    return proxy != null && votes.quorum() == 0
        ? proxy.time(spanNanos)
        : Times.of(votes, Shown::time, spanNanos);
  }

  /** Whether a value's time may have come, although no replica could yet expire it (R7). */
  public static boolean mayHaveExpired(Held answer, Time time) {
    return answer.expires() && answer.expiresAtMillis() <= time.millis();
  }

  /**
   * Whether the answer is a chain's result that one voter holds, and another has only passed by a
   * plain write. The rest of its transaction may then be on one disk (S13).
   */
  public boolean isALoneResult() {
    Version result = answer().version();
    if (votes.quorum() == 0 || result.step() < Version.STEPS_PER_RANGE) {
      return false;
    }
    for (int voter = 0; voter < 3; voter++) {
      if (voter != holder && inQuorum(voter)) {
        Version highest = shown(voter).highest();
        if (highest.equals(result) || highest.follows(result)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Whether the quorum is two voters that first showed different versions. */
  public boolean isSplit() {
    return Integer.bitCount(votes.quorum()) == 2
        && !votes.one().lowest().equals(votes.other().lowest());
  }

  /** The voters whose replies could be returned as they are. */
  public int answered() {
    int set = 0;
    for (int voter = 0; voter < 3; voter++) {
      set |= answerOf(voter) != null ? 1 << voter : 0;
    }
    return set;
  }

  /** The quorum's voters that hold a version that is new enough, other than the holder. */
  public int sources() {
    return reached(oldestAllowed) & ~(holder == NOBODY ? 0 : 1 << holder);
  }

  /** The sources that are not ahead of the others, so that their values need no settling. */
  public int settledSources() {
    return sources() & ~passed(newestAllowed);
  }

  /** Whether a version older than the holder's would do. */
  public boolean allowsOlder() {
    return holder != NOBODY && !oldestAllowed.isAtLeast(candidate().version());
  }

  /** The version that two replicas must hold before the read can end. */
  public Version unsettled() {
    return holder == NOBODY ? oldestAllowed : candidate().version();
  }

  /** The quorum's voters that hold a version or a newer one. */
  public int reached(Version version) {
    int set = 0;
    for (int voter = 0; voter < 3; voter++) {
      set |= inQuorum(voter) && shown(voter).highest().isAtLeast(version) ? 1 << voter : 0;
    }
    return set;
  }

  /** The highest version that two voters of the quorum first showed as held or reserved. */
  Version highestKnown() {
    Shown one = votes.one();
    Shown other = votes.other();
    return newer(newer(one.lowest(), one.reserved()), newer(other.lowest(), other.reserved()));
  }

  private int passed(Version version) {
    int set = 0;
    for (int voter = 0; voter < 3; voter++) {
      set |= inQuorum(voter) && !version.isAtLeast(shown(voter).highest()) ? 1 << voter : 0;
    }
    return set;
  }

  private void decide() {
    holder = NOBODY;
    if (votes.quorum() == 0) {
      if (proxy != null && proxy.voter() != NOBODY && proxy.allows(answerOf(proxy.voter()))) {
        holder = proxy.voter();
      }
      need = holder == NOBODY ? Need.VOTE : Need.NOTHING;
      return;
    }
    oldestAllowed = oldestAllowed();
    newestAllowed = newestAllowed();
    for (int voter = 0; voter < 3; voter++) {
      Held held = inQuorum(voter) ? answerOf(voter) : null;
      if (held != null
          && held.version().isAtLeast(oldestAllowed)
          && (holder == NOBODY || !held.version().isAtLeast(candidate().version()))) {
        holder = voter;
      }
    }
    if (holder == NOBODY) {
      need = Need.VALUE;
    } else {
      need = newestAllowed.isAtLeast(candidate().version()) ? Need.NOTHING : Need.SETTLE;
    }
  }

  /**
   * Two replicas held nothing newer after the read began, and one of them holds whatever was
   * acknowledged or returned before that. If one is sealed, it is that one.
   */
  private Version oldestAllowed() {
    Version oldest =
        votes.quorum() == Votes.ALL_THREE
            ? median(shown(0).lowest(), shown(1).lowest(), shown(2).lowest())
            : newer(votes.one().lowest(), votes.other().lowest());
    for (int voter = 0; voter < 3; voter++) {
      Version sealed = inQuorum(voter) ? shown(voter).sealed() : null;
      if (sealed != null) {
        oldest = older(oldest, sealed);
      }
    }
    for (int voter = 0; voter < 3; voter++) {
      Held held = answerOf(voter);
      if (held != null && mayHaveBeenRenewed(held.version())) {
        Version lapsed = held.version();
        oldest = newer(oldest, new Version(lapsed.counter(), lapsed.writer(), lapsed.step() + 1));
      }
    }
    return oldest;
  }

  /**
   * A replica that missed a renewal expires the old value later on. Its tombstone says that the key
   * was absent at some moment only if two replicas held nothing newer by then.
   */
  private boolean mayHaveBeenRenewed(Version version) {
    return version.step() % 2 == 1
        && passed(version) != 0
        && Integer.bitCount(reached(version) & ~passed(version)) < 2;
  }

  /** Two replicas hold it or a newer one, so no later read will go back on it. */
  private Version newestAllowed() {
    return votes.quorum() == Votes.ALL_THREE
        ? median(shown(0).highest(), shown(1).highest(), shown(2).highest())
        : older(votes.one().highest(), votes.other().highest());
  }

  private Held candidate() {
    return Objects.requireNonNull(answerOf(holder));
  }

  private @Nullable Held answerOf(int voter) {
    Shown shown = votes.of(voter);
    return shown == null ? null : shown.answer();
  }

  private boolean inQuorum(int voter) {
    return (votes.quorum() & 1 << voter) != 0;
  }

  private Shown shown(int voter) {
    return Objects.requireNonNull(votes.of(voter));
  }

  private static Version median(Version a, Version b, Version c) {
    return newer(older(a, b), older(newer(a, b), c));
  }

  private static Version newer(Version a, Version b) {
    return a.orNewer(b);
  }

  private static Version older(Version a, Version b) {
    return a.isAtLeast(b) ? b : a;
  }
}
