package io.steadytail.protocol.feed;

import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Whose writes a partition admits (R16). Each replica keeps the highest gate that it has heard of.
 *
 * <p>A command first <i>claims</i> a new term in every partition. Only then may it change the role,
 * which begins a generation. So a change outranks all that an interrupted command left behind, and
 * every claim that a mirror may yet make under the old role.
 *
 * @param term its holder's requests are admitted, unless the role is primary
 * @param source the cluster that a standby follows. In another role it names none
 * @param sourcesLoss stands for the accepted losses there that it may follow
 * @param lastStandby the last generation in which the cluster was a standby, or zero if none is
 *     known
 */
public record WriteGate(
    long generation, long term, Role role, UUID source, long sourcesLoss, long lastStandby) {
  /** What applications write under. */
  public static final long NO_TERM = 0;

  private static final UUID NO_SOURCE = new UUID(0, 0);

  public static final WriteGate FIRST = new WriteGate(0, NO_TERM, Role.PRIMARY, NO_SOURCE, 0, 0);

  private static final int MOST_CHANGES_PER_CLAIM = 2;

  private static final long CLAIM_SPAN = 1L << 28;

  /** Room for 32,768 claims while one command stalls, and for over 170,000 generations. */
  private static final long GENERATION_SPAN = 1L << 44;

  private static final long OPENING_LEAP = GENERATION_SPAN + GENERATION_SPAN / 2;

  private static final Comparator<WriteGate> BY_AGE =
      Comparator.comparingLong(WriteGate::generation)
          .thenComparingLong(WriteGate::term)
          .thenComparing(WriteGate::role)
          .thenComparing(WriteGate::source)
          .thenComparingLong(WriteGate::sourcesLoss);

  /** A role travels, and is saved, as its place in this list. */
  public enum Role {
    PRIMARY,
    CLOSED,
    STANDBY
  }

  /**
   * The random part keeps apart two claims that start from one gate. A change of role hides any
   * higher claim of the generation before, so the first claim after it leaps over those.
   */
  public WriteGate claimed(RandomGenerator random) {
    return claimedAbove(Math.max(term, generation + GENERATION_SPAN), random);
  }

  /** A claim to open a standby. It leaps further, so that every claim above it shows it too. */
  public WriteGate claimedToOpen(RandomGenerator random) {
    return claimedAbove(Math.max(term, generation + OPENING_LEAP), random);
  }

  /** Whether an opening may be on its way. Tens of thousands of mirrors' claims look the same. */
  public boolean isClaimedToOpen() {
    return term > generation + OPENING_LEAP;
  }

  private WriteGate claimedAbove(long floor, RandomGenerator random) {
    long next = floor + MOST_CHANGES_PER_CLAIM + 1 + random.nextLong(CLAIM_SPAN);
    return new WriteGate(generation, next, role, source, sourcesLoss, lastStandby);
  }

  public WriteGate opened() {
    return new WriteGate(term + 1, term + 1, Role.PRIMARY, NO_SOURCE, 0, lastStandby);
  }

  public WriteGate closed() {
    return closedIn(term + 1);
  }

  /** Without a claim, it outranks all that a command begun in this generation or before can do. */
  public WriteGate fenced() {
    return closedIn(generation + 2 * GENERATION_SPAN);
  }

  /**
   * What to go on with after a loss that may have taken a later gate. No disk can show that another
   * cluster has not become the primary since, so it admits no application until an operator opens
   * it. Any real change outranks it.
   */
  public WriteGate afterLoss() {
    return role == Role.PRIMARY ? closed() : this;
  }

  private WriteGate closedIn(long next) {
    return new WriteGate(next, next, Role.CLOSED, NO_SOURCE, 0, lastStandby);
  }

  public WriteGate following(UUID cluster, long itsLoss) {
    return new WriteGate(term + 1, term + 1, Role.STANDBY, cluster, itsLoss, term + 1);
  }

  public boolean follows(UUID cluster) {
    return role == Role.STANDBY && source.equals(cluster);
  }

  /** Whether a write may begin under that term. */
  public boolean admits(long writersTerm) {
    return writersTerm == (role == Role.PRIMARY ? NO_TERM : term);
  }

  /** Closing lets the plain writes that have their versions end, so that none is left uncertain. */
  public boolean admitsStore(long writersTerm) {
    return writersTerm == (role == Role.STANDBY ? term : NO_TERM);
  }

  public boolean isAtLeast(WriteGate other) {
    return equals(other) || BY_AGE.compare(this, other) >= 0;
  }

  /** A gate that arrives late may replace a standby's of which its command knows nothing. */
  public WriteGate orLater(WriteGate other) {
    WriteGate later = isAtLeast(other) ? this : other;
    long last = Math.max(lastStandby, other.lastStandby);
    return last == later.lastStandby
        ? later
        : new WriteGate(
            later.generation, later.term, later.role, later.source, later.sourcesLoss, last);
  }

  /** The same in every process, which an enum's is not. It is part of a partition's sum. */
  @Override
  public int hashCode() {
    return Long.hashCode(31 * generation + term);
  }

  /** Each role needs only one of the last two components, so they share a place. */
  public void write(ByteBuf out) {
    out.writeLong(generation).writeLong(term).writeByte(role.ordinal());
    out.writeLong(source.getMostSignificantBits()).writeLong(source.getLeastSignificantBits());
    out.writeLong(role == Role.STANDBY ? sourcesLoss : lastStandby);
  }

  public static WriteGate read(ByteBuf in) {
    long generation = in.readLong();
    long term = in.readLong();
    int role = in.readUnsignedByte();
    if (generation < 0 || term < generation || term > 1L << 62 || role >= Role.values().length) {
      throw new IllegalArgumentException("impossible write gate");
    }
    var source = new UUID(in.readLong(), in.readLong());
    return Role.values()[role] == Role.STANDBY
        ? new WriteGate(generation, term, Role.STANDBY, source, in.readLong(), generation)
        : new WriteGate(
            generation, term, Role.values()[role], source, 0, Math.min(in.readLong(), generation));
  }
}
