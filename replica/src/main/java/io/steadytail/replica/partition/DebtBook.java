package io.steadytail.replica.partition;

import io.steadytail.core.pace.Debt;
import io.steadytail.core.pace.Debt.Kind;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineStats;
import io.steadytail.engine.Store;
import io.steadytail.replica.ReplicaSettings;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Adds up the upkeep that a shard's partitions owe, and states it to the scheduler. */
public final class DebtBook {
  public static final List<Kind> KINDS = List.of(Kind.REPAIR, Kind.EXPIRY, Kind.PURGE);

  /** A seal lists so many pages in about three seconds. */
  private static final int MOST_PAGES_BEHIND = 4096;

  private static final double MOST_EXPIRED_SHARE = 0.2;
  private static final double MOST_INDEX_SHARE = 0.5;
  private static final int INDEX_BYTES_PER_KEY = 64;

  /** Below this many pages, a debt costs too little to refuse a write for. */
  private static final int LEAST_PAGES = 512;

  private static final int MOST_WIDENING = 12;

  /** One kind's figures by partition. They are arrays, since each object would be a cache miss. */
  private static final class Column {
    long[] sizes = {};
    long[] agesNanos = {};
    long[] held = {};
    double pressure;
  }

  private final Map<Kind, Column> columns = new EnumMap<>(Kind.class);
  private final Store store;
  private final Pacer pacer;
  private final ReplicaSettings settings;

  DebtBook(Store store, Pacer pacer, ReplicaSettings settings) {
    this.store = store;
    this.pacer = pacer;
    this.settings = settings;
  }

  /** Replaces what a partition owes. The figures are those of a {@link Debt}. */
  public void enter(Kind kind, int partition, long size, long ageNanos, long held) {
    Column column = column(kind);
    if (partition >= column.sizes.length) {
      int length = 2 * Integer.highestOneBit(partition | 1);
      column.sizes = Arrays.copyOf(column.sizes, length);
      column.agesNanos = Arrays.copyOf(column.agesNanos, length);
      column.held = Arrays.copyOf(column.held, length);
    }
    column.sizes[partition] = size;
    column.agesNanos[partition] = ageNanos;
    column.held[partition] = held;
  }

  /** Whether work that has been due for so long is later than it is on a node that keeps up. */
  public boolean isOverdue(Kind kind, long ageNanos) {
    return ageNanos > Debt.USUAL_SHARE * (double) mostNanos(kind);
  }

  /**
   * How much of some work to have under way at once. On a busy loop each of its steps waits for a
   * long turn, so a larger share of the loop helps only if more steps go together.
   */
  public int widen(Work work, int usual) {
    double pressure = 0;
    for (Kind kind : KINDS) {
      pressure = Math.max(pressure, kind.isPaidBy(work) ? column(kind).pressure : 0);
    }
    return (int) (usual * (1 + (MOST_WIDENING - 1) * pressure));
  }

  public void tick() {
    for (Kind kind : KINDS) {
      Column column = column(kind);
      long size = 0;
      long ageNanos = 0;
      long held = 0;
      for (int partition = 0; partition < column.sizes.length; partition++) {
        size += column.sizes[partition];
        ageNanos = Math.max(ageNanos, column.agesNanos[partition]);
        held += column.held[partition];
      }
      double sizeShare = size == 0 ? 0 : size / mostKeys(kind);
      var debt =
          new Debt(kind, size, ageNanos, sizeShare, (double) ageNanos / mostNanos(kind), held);
      column.pressure = debt.pressure();
      pacer.owe(debt);
    }
  }

  /**
   * A purge takes three steps within one era, or its tombstones outlast the four that are promised.
   * But even on a calm node a step may take three rounds of repair.
   */
  private long mostNanos(Kind kind) {
    long roundNanos = settings.repairInterval().toNanos();
    return kind == Kind.REPAIR
        ? 5 * roundNanos
        : Math.max(settings.eraInterval().toNanos() / 2, 6 * roundNanos);
  }

  private double mostKeys(Kind kind) {
    if (kind == Kind.REPAIR) {
      return (double) MOST_PAGES_BEHIND * settings.pageEntries();
    }
    EngineStats stats = store.stats();
    // An index that has just been emptied shows no budget.
    double budgetBytes = stats.indexBytes() == 0 ? 0 : stats.indexBytes() / stats.indexShare();
    double most =
        kind == Kind.EXPIRY
            ? MOST_EXPIRED_SHARE * (double) stats.values()
            : MOST_INDEX_SHARE * budgetBytes / INDEX_BYTES_PER_KEY;
    return Math.max(most, (double) LEAST_PAGES * settings.pageEntries());
  }

  private Column column(Kind kind) {
    return columns.computeIfAbsent(kind, _ -> new Column());
  }
}
