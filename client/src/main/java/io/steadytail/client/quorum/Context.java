package io.steadytail.client.quorum;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.tail.Budget;
import io.steadytail.client.tail.Counters;
import io.steadytail.client.tail.Patience;
import io.steadytail.client.tail.ReplicaChoice;
import io.steadytail.client.tail.Routes;
import io.steadytail.core.Invariant;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.net.Network;
import org.jspecify.annotations.Nullable;

/** What the operations of one coordinator share, and the bound on how many there are. */
public final class Context {
  private static final String CLOSED = "the client is closed";

  /** Of the values that unfinished reads keep. */
  private static final long MOST_HELD_BYTES = 32 << 20;

  final Loop loop;
  final CoordinatorSettings settings;
  final Counters counters = new Counters();
  final Patience patience = new Patience();
  final Flux flux = new Flux();
  final Routes routes;
  final ReplicaChoice choice;
  final Budget hedges;
  final Budget retries;
  final Budget accounts;
  final Overdue overdue;
  final Alarms alarms;
  final Entrance entrance;

  final KeptValues keptValues = new KeptValues(this);

  private final Pause.Queue computations = new Pause.Queue(this);
  private final BusySpell spell = new BusySpell();
  private long nextWriter;
  private int pending;
  private long pendingBytes;
  private long heldBytes;
  private boolean closed;

  public Context(Loop loop, Network network, MapSource maps, CoordinatorSettings settings) {
    this.loop = loop;
    this.settings = settings;
    routes = new Routes(loop, network, maps, patience, counters, settings.zone());
    choice = new ReplicaChoice(settings);
    hedges = Budget.forHedges(loop.nowNanos());
    retries = Budget.forRetries(loop.nowNanos());
    accounts = Budget.forAccounts(loop.nowNanos());
    overdue = new Overdue(settings.hedging(), patience, counters, hedges, retries);
    alarms = new Alarms(loop);
    entrance = new Entrance(loop);
  }

  /** A call that shares another's requests still earns its share of retries. */
  public void onShared(Count kind) {
    counters.add(kind);
    retries.earn(loop.nowNanos());
  }

  public Loop loop() {
    return loop;
  }

  public Routes routes() {
    return routes;
  }

  public Counters counters() {
    return counters;
  }

  /**
   * Fails what is in progress, and refuses what comes later. A callback that throws stops neither.
   */
  public void close() {
    closed = true;
    RuntimeException thrown = null;
    for (Alarmed operation = alarms.any(); operation != null; operation = alarms.any()) {
      try {
        operation.fail(Failure.REFUSED, CLOSED);
      } catch (RuntimeException ofCallback) {
        alarms.unlink(operation);
        thrown = ofCallback;
      }
    }
    routes.close();
    if (thrown != null) {
      throw thrown;
    }
  }

  /** Counts up from a random start, so that no two writes anywhere share a version (R1). */
  long newWriter() {
    if (nextWriter == 0) {
      nextWriter = loop.random().nextLong();
    }
    return nextWriter++ + routes.salt();
  }

  /**
   * Counts an operation in. Returns why it can't go ahead, if so; it leaves either way. Background
   * work gets only half of the room.
   */
  @Nullable String enter(int bytes, boolean background) {
    pending++;
    pendingBytes += bytes;
    if (closed) {
      return CLOSED;
    }
    int share = background ? 2 : 1;
    boolean full =
        pending > Math.ceilDiv(settings.maxPending(), share)
            || (bytes > 0
                && pendingBytes - bytes >= Math.ceilDiv(settings.maxPendingBytes(), share));
    return full ? "too many operations are in progress in this client" : null;
  }

  /** Whether nothing is counted as in progress. */
  public boolean isIdle() {
    return pending == 0 && pendingBytes == 0 && heldBytes == 0 && keptValues.heldBytes() == 0;
  }

  /** Runs a {@linkplain Loop#compute long computation}. Each turn goes to the most urgent one. */
  void compute(Pause pause, Runnable task) {
    computations.add(pause, task);
    loop.compute(
        () -> {
          if (!computations.isEmpty()) {
            computations.resumeFirst();
          }
        });
  }

  boolean hasRoomForRead() {
    return !closed && pending < settings.maxPending();
  }

  boolean tryHoldValue(int bytes) {
    boolean fits = heldBytes + bytes <= MOST_HELD_BYTES;
    heldBytes += fits ? bytes : 0;
    return fits;
  }

  void releaseValues(int bytes) {
    heldBytes -= bytes;
    Invariant.check(heldBytes >= 0, "a value is released once");
  }

  boolean mayWaitOutBusy(long now) {
    return spell.mayWait(pending, now);
  }

  void leave(int bytes) {
    pending--;
    pendingBytes -= bytes;
    Invariant.check(pending >= 0 && pendingBytes >= 0, "an operation leaves once");
    entrance.lookSoon();
  }
}
