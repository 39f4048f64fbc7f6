package io.steadytail.bench.check;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows the oldest answer that each key may still give, in 8 bytes a key. Thread-safe.
 *
 * <p>Only one generator writes a key, and it stamps each write with a rising clock. Writes overlap,
 * so a store may order them differently from their stamps. A write's <em>horizon</em> is therefore
 * the stamp of the key's oldest write that was unfinished when it began: all below were over by
 * then. Once the write is acknowledged, or any read has seen it, the horizon becomes the key's
 * <em>floor</em>, and a read that begins later must not return anything below. Values carry their
 * horizon, so generators also check the keys that others write.
 *
 * <p>A write whose outcome is unknown may take effect at any time, and is exempt.
 */
public final class Ledger {
  private static final int STRIPES = 4096;
  private static final long EXPIRING_BIT = 1;

  /** What a write does. */
  public enum Change {
    PUT,
    PUT_EXPIRING,
    DELETE
  }

  /**
   * What may be assumed.
   *
   * @param writesHere which keys this generator writes
   * @param preloaded whether every key existed at the start, with no expiry
   * @param erasing whether any generator now deletes keys or lets them expire
   * @param ttlMillis the life that an expiring put now gets
   * @param monotonicReads whether the store promises that a read never undoes an earlier read
   */
  public record Terms(
      int keys,
      IntPredicate writesHere,
      boolean preloaded,
      BooleanSupplier erasing,
      LongSupplier ttlMillis,
      boolean monotonicReads) {}

  /** A write that has begun. */
  public record Write(int key, Change change, long stamp, long horizon, long publicHorizon) {}

  /** A read that has begun. */
  public record Read(int key, long floor, long beganMicros) {}

  private static final class Stripe {
    final ArrayDeque<Write> unfinished = new ArrayDeque<>(2);
    final Map<Integer, TreeSet<Long>> uncertain = new HashMap<>();
    volatile long lastStamp;
  }

  private final Terms terms;
  private final LongSupplier unixMicros;
  private final long startMicros;
  private final Values values = new Values();
  private final Stripe[] stripes = new Stripe[STRIPES];
  private final AtomicLongArray floors;

  /** Made when it is first needed, since it takes 24 more bytes a key. */
  private volatile @Nullable Erasures erasures;

  public Ledger(Terms terms, LongSupplier unixMicros) {
    this.terms = terms;
    this.unixMicros = unixMicros;
    startMicros = unixMicros.getAsLong();
    floors = new AtomicLongArray(terms.keys());
    for (int i = 0; i < STRIPES; i++) {
      stripes[i] = new Stripe();
      stripes[i].lastStamp = startMicros;
    }
  }

  public Write begin(int key, Change change) {
    Stripe stripe = stripe(key);
    long now = unixMicros.getAsLong();
    synchronized (stripe) {
      long stamp = Math.max(now, stripe.lastStamp + 2) & ~EXPIRING_BIT;
      if (change == Change.PUT_EXPIRING) {
        stamp |= EXPIRING_BIT;
        erasures().noteExpiring(key, stamp, terms.ttlMillis().getAsLong());
      } else if (change == Change.DELETE) {
        erasures().noteDelete(key, stamp);
      }
      stripe.lastStamp = stamp;
      long horizon = stamp;
      for (Write earlier : stripe.unfinished) {
        if (earlier.key() == key) {
          horizon = earlier.stamp();
          break;
        }
      }
      // Other generators don't know which writes are exempt, so they are told a horizon below them.
      TreeSet<Long> exempt = stripe.uncertain.isEmpty() ? null : stripe.uncertain.get(key);
      long told = exempt == null ? horizon : Math.min(horizon, exempt.first());
      Write write = new Write(key, change, stamp, horizon, told);
      stripe.unfinished.addLast(write);
      return write;
    }
  }

  public byte[] value(Write write, int bytes) {
    return values.make(write.key(), write.stamp(), write.publicHorizon(), bytes);
  }

  public void acknowledged(Write write) {
    if (write.change() == Change.PUT_EXPIRING) {
      erasures().noteSaved(write.key(), unixMicros.getAsLong());
    }
    raiseFloor(write.key(), write.horizon());
    Stripe stripe = stripe(write.key());
    synchronized (stripe) {
      stripe.unfinished.remove(write);
    }
  }

  /** Ends a write that failed. One that was certainly refused gets no exemption. */
  public void failed(Write write, boolean mayApply) {
    if (mayApply && write.change() != Change.PUT) {
      erasures().noteUncertain(write.key());
    }
    Stripe stripe = stripe(write.key());
    synchronized (stripe) {
      stripe.unfinished.remove(write);
      if (mayApply) {
        stripe.uncertain.computeIfAbsent(write.key(), _ -> new TreeSet<>()).add(write.stamp());
      }
    }
  }

  /** To be taken before a read is sent, and handed to {@link #fault}. */
  public Read beginRead(int key) {
    return new Read(key, floor(key), unixMicros.getAsLong());
  }

  public long floor(int key) {
    return key < terms.keys() ? floors.get(key) : 0;
  }

  /** What is wrong with an answer, or null. Keys past the last were never written. */
  public @Nullable String fault(Read read, byte @Nullable [] value) {
    int key = read.key();
    long floor = read.floor();
    if (value == null) {
      return key >= terms.keys() || mayBeAbsent(key, floor) ? null : "absent, but it was written";
    }
    if (key >= terms.keys() || !values.isIntact(key, value)) {
      return "a value of " + value.length + " bytes that was never written";
    }
    long stamp = Values.stamp(value);
    // No floor is above the last stamp, which other threads keep writing and so is slow to read.
    if (stamp > floor && terms.writesHere().test(key) && stamp > stripe(key).lastStamp) {
      return "stamp " + stamp + ", which was never issued";
    }
    if (stamp < floor && !isExempt(key, stamp)) {
      return "stamp " + stamp + ", which had been replaced by " + floor + " or later";
    }
    if ((stamp & EXPIRING_BIT) != 0 && stamp > startMicros && hadExpired(stamp, read)) {
      return "stamp " + stamp + ", which had expired";
    }
    if (terms.monotonicReads() && Values.horizon(value) > floor) {
      raiseFloor(key, Values.horizon(value));
    }
    return null;
  }

  /** A life starts at some moment of its write. It asks again, since that may have just ended. */
  private boolean hadExpired(long stamp, Read read) {
    return erasures().hadExpired(read.key(), stamp, read.beganMicros())
        && !isUnfinished(read.key(), stamp)
        && !isExempt(read.key(), stamp)
        && erasures().hadExpired(read.key(), stamp, read.beganMicros());
  }

  private boolean isUnfinished(int key, long stamp) {
    Stripe stripe = stripe(key);
    synchronized (stripe) {
      return stripe.unfinished.stream().anyMatch(write -> write.stamp() == stamp);
    }
  }

  private boolean mayBeAbsent(int key, long floor) {
    if (erasures == null && !terms.erasing().getAsBoolean()) {
      return floor == 0 && !terms.preloaded();
    }
    return (floor < startMicros && !terms.preloaded())
        || !terms.writesHere().test(key)
        || erasures().mayHaveErased(key, floor, unixMicros.getAsLong());
  }

  private Erasures erasures() {
    Erasures made = erasures;
    return made != null ? made : makeErasures();
  }

  private synchronized Erasures makeErasures() {
    if (erasures == null) {
      erasures = new Erasures(terms.keys(), startMicros, terms.ttlMillis().getAsLong());
    }
    return erasures;
  }

  private boolean isExempt(int key, long stamp) {
    Stripe stripe = stripe(key);
    synchronized (stripe) {
      TreeSet<Long> exempt = stripe.uncertain.get(key);
      return exempt != null && exempt.contains(stamp);
    }
  }

  private void raiseFloor(int key, long horizon) {
    floors.accumulateAndGet(key, horizon, Math::max);
  }

  private Stripe stripe(int key) {
    return stripes[key % STRIPES];
  }
}
