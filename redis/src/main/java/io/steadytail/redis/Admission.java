package io.steadytail.redis;

import io.steadytail.core.Loop;
import io.steadytail.redis.pipeline.Room;
import io.steadytail.transport.BufferBudget;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds what one loop's connections have in progress. A command starts only with room for its work
 * and its memory. Until then its connection waits in line, and if that takes too long, it refuses
 * all that it has received. So overload costs the loop only the parsing of what it refuses, and
 * what it does start runs as fast as ever.
 *
 * <p>Half-read commands could fill the memory and wait for each other. So one connection at a time
 * may overdraw. It then takes no further command until it has sent all its replies, and passes the
 * right on. The hard limit, which closes connections, leaves space for the largest command.
 */
final class Admission {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

  /** A connection that holds no more than this passes those that wait for memory. */
  static final int SMALL_BYTES = 64 << 10;

  /** Every connection may hold this much of each kind, which spares most turns the books. */
  static final int UNCOUNTED_BYTES = 4 << 10;

  /** 4,096 small keys, for a loop that waits for distant nodes or slow disks. */
  private static final long WORK_BYTES = 16 << 20;

  private static final long MEMORY_BYTES = 24 << 20;

  /** The part of the memory that may be set aside for values that have yet to be seen. */
  private static final long ASIDE_BYTES = 20 << 20;

  /** The part of the memory that the values under read-only scripts may take. */
  private static final long SCRIPT_BYTES = 8 << 20;

  /** The part of the memory that may be kept for scripts' long replies. */
  private static final long LONG_REPLY_BYTES = 12 << 20;

  /** Scripts' messages that are on their way, beside the memory that holds them packed. */
  private static final long MESSAGE_BYTES = 8 << 20;

  private static final long RESERVE_FOR_SMALL_BYTES = 16 << 20;
  private static final long HARD_LIMIT_BYTES = 96 << 20;
  private static final long INPUT_BYTES = 64 << 20;

  /** Having started this much, a connection goes to the back of the line. */
  private static final long TURN_BYTES = 2 << 20;

  /**
   * For each {@link #SMALL_BYTES} that a connection needs. Much less, and clients that retry at
   * once would spend the loop on refusals.
   */
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** How often a wait to set memory aside is extended, unless those ahead only fail. */
  private static final int MAX_EXTENSIONS = 15;

  private static final long QUIET_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Loop loop;
  private final Runnable onFull;
  private final WorkShare share;
  private final Line work;

  /** Writes that wait for slow disks leave half of the work to reads. */
  private final Line writes;

  /** Most of what is set aside is never used, so nobody else should have to wait behind it. */
  private final Line aside;

  /** A script can wait a second for Lua, which must not make other commands wait for memory. */
  private final Line scripts;

  /** Each of these takes megabytes, so other scripts must not wait behind them either. */
  private final Line longReplies;

  private final Line memory;
  private final long reserveForSmallBytes;
  private final BufferBudget buffers = new BufferBudget(HARD_LIMIT_BYTES);
  private final BufferBudget input;
  private @Nullable Ticket overdrawn;
  private long quietUntilNanos;
  private long patienceNanos = PATIENCE_NANOS;
  private long messageBytes;
  private long asideServed;
  private long asideFailures;

  /** Whether the last command to give back what it had set aside was refused or uncertain. */
  private boolean asideFailed;

  /** What a connection does when it is told to. Each may be called from another's turn. */
  interface Holder {
    /** Takes a turn soon. */
    void wake();

    /** Starts to refuse its queued input, and frees some of it at once. */
    void shedInput();

    void evict(String why);
  }

  Admission(Loop loop, Runnable onFull) {
    this(loop, onFull, 1);
  }

  /** For a test. The hard limit stays, since it must leave space for the largest command. */
  Admission(Loop loop, Runnable onFull, int timesSmaller) {
    this.loop = loop;
    this.onFull = onFull;
    quietUntilNanos = loop.nowNanos();
    share = new WorkShare(loop, WORK_BYTES / timesSmaller);
    work = new Line(WORK_BYTES / timesSmaller);
    writes = new Line(WORK_BYTES / 2 / timesSmaller);
    aside = new Line(ASIDE_BYTES / timesSmaller);
    scripts = new Line(SCRIPT_BYTES / timesSmaller);
    longReplies = new Line(LONG_REPLY_BYTES / timesSmaller);
    memory = new Line(MEMORY_BYTES / timesSmaller);
    reserveForSmallBytes = RESERVE_FOR_SMALL_BYTES / timesSmaller;
    input = new BufferBudget(INPUT_BYTES / timesSmaller);
  }

  /** For a test of whether the lines move, which must not depend on how fast they do. */
  void setPatience(Duration patience) {
    patienceNanos = patience.toNanos();
  }

  Ticket open(Holder holder) {
    return new Ticket(holder);
  }

  long heldBytes() {
    return memory.heldBytes() + input.heldBytes();
  }

  long workBytes() {
    return work.heldBytes();
  }

  /** Whether nothing is counted anywhere, and nobody waits. */
  boolean isIdle() {
    return overdrawn == null
        && buffers.heldBytes() + input.heldBytes() + messageBytes == 0
        && Stream.of(work, writes, aside, scripts, longReplies, memory)
            .allMatch(line -> line.heldBytes() == 0 && line.waiters() == 0);
  }

  private boolean hasRoom(Line line) {
    return line.freeBytes() > 0 && (!isForWork(line) || share.allowsMoreIn(line));
  }

  private boolean isForWork(@Nullable Line line) {
    return line == work || line == writes;
  }

  private void beforeRefusing(String awaited) {
    onFull.run();
    if (loop.nowNanos() - quietUntilNanos >= 0) {
      quietUntilNanos = loop.nowNanos() + QUIET_NANOS;
      LOG.warn("Refusing Redis commands that wait too long for {}", awaited);
    }
  }

  /**
   * One connection's part. It waits in one line at most.
   *
   * <p>Invariant: it leaves a line only in its own turn, which then sees to the next. Between
   * turns, its place and its patience are all that will ever wake it.
   */
  final class Ticket implements Room, Runnable {
    private final Holder holder;
    private final BufferBudget.Account buffered;
    private BufferBudget.Account queued = input.open(this::shed);
    private long heldBytes;
    private long asideBytes;
    private boolean awaitsClient;
    private boolean tookCommand;
    private boolean closed;

    private @Nullable Line line;
    private Loop.@Nullable Timer patience;
    private long wantedBytes;
    private long servedBytes;
    private boolean inTurn;

    /** Its line has moved since its turn began, maybe by that turn, which no wake prolongs. */
    private boolean called;

    private boolean stoppedThisTurn;
    private boolean overdue;

    /** What {@code asideServed} was when its patience last ran out with none served, or -1. */
    private long stalledAt = -1;

    /** What {@code asideFailures} was when it began to wait. Older ones say nothing of its wait. */
    private long failuresBefore;

    private Ticket(Holder holder) {
      this.holder = holder;
      buffered = buffers.open(this::evict);
    }

    /** It is next in its line, where something has changed. */
    @Override
    public void run() {
      if (line != null && (line == memory ? mayTake(wantedBytes) : hasRoom(line))) {
        called = true;
        holder.wake();
      }
    }

    /** Whether a command may set memory aside, or else waits in line. It asks this first. */
    boolean maySetAside() {
      if (line == aside && waitedForFailures()) {
        overdue = true;
        return await(aside, 0);
      }
      boolean hadTurn = line != null && line != aside;
      return (aside.freeBytes() > 0 && (hadTurn || aside.isNext(this))) || await(aside, 0);
    }

    @Override
    public void setAside(int bytes) {
      holdAside(bytes);
    }

    @Override
    public void endAside(int bytes, boolean served) {
      asideServed += served ? 1 : 0;
      asideFailures += served ? 0 : 1;
      asideFailed = !served;
      holdAside(-bytes);
    }

    private void holdAside(long moreBytes) {
      if (!closed) {
        asideBytes += moreBytes;
        aside.hold(moreBytes);
      }
    }

    /**
     * Whether a command may start, or else waits in line. One that is {@code alone} on its
     * connection passes the pipelines.
     *
     * <p>The lines come in the order aside, writes, work, memory. One who waits in a later line has
     * had its turn in the earlier ones. Otherwise their heads would send each other to the back for
     * ever.
     */
    @Override
    public boolean mayWork(boolean writing, boolean alone) {
      boolean pastWork = line == memory;
      return (!writing || mayEnter(writes, pastWork || line == work, alone))
          && mayEnter(work, pastWork, alone);
    }

    private boolean mayEnter(Line next, boolean hadTurn, boolean alone) {
      return (hasRoom(next) && (hadTurn || next.isNext(this)))
          || (alone && line == null && next.isHeldUnder(2))
          || (overdue && next.freeBytes() > 0 && !share.isFlooded())
          || await(next, 0);
    }

    @Override
    public void work(boolean writing, int moreBytes) {
      if (moreBytes < 0) {
        share.onFinished(-moreBytes);
      }
      work.hold(moreBytes);
      if (writing) {
        writes.hold(moreBytes);
      }
      served(moreBytes);
    }

    @Override
    public boolean hasRoomForScript() {
      return scripts.freeBytes() > 0 && scripts.waiters() == 0;
    }

    @Override
    public boolean mayHoldForScript(int bytes) {
      return mayHoldIn(scripts, line == longReplies || line == memory, bytes);
    }

    /** As in {@link #mayWork}, with the order scripts, long replies, memory. */
    private boolean mayHoldIn(Line part, boolean hadTurn, int bytes) {
      return (part.freeBytes() > 0 && (hadTurn || part.isNext(this))) || await(part, bytes);
    }

    @Override
    public void holdForScript(int moreBytes) {
      scripts.hold(moreBytes);
      served(moreBytes > 0 ? TURN_BYTES : 0);
    }

    @Override
    public boolean mayHoldForLongReply(int bytes) {
      return mayHoldIn(longReplies, line == memory, bytes);
    }

    @Override
    public void holdForLongReply(int moreBytes) {
      longReplies.hold(moreBytes);
    }

    @Override
    public boolean hasRoomForMessage() {
      return messageBytes < MESSAGE_BYTES;
    }

    @Override
    public void holdForMessage(int moreBytes) {
      messageBytes += moreBytes;
    }

    @Override
    public boolean take(long bytes) {
      boolean free =
          overdrawn == this
              || (bytes <= SMALL_BYTES && hasReserve(bytes))
              || (memory.waiters() == 0 && bytes <= memory.freeBytes());
      if (free) {
        charge(heldBytes + bytes);
      }
      return free;
    }

    @Override
    public boolean takeOrQueue(long bytes) {
      if (closed) {
        return false;
      }
      if (!isSmall(bytes) && overdrawn != this) {
        if (!memory.isNext(this) || !mayTake(bytes)) {
          return await(memory, bytes);
        } else if (bytes > memory.freeBytes()) {
          overdrawn = this;
        }
      }
      charge(heldBytes + bytes);
      served(bytes > SMALL_BYTES ? TURN_BYTES : 0);
      return !closed;
    }

    private boolean isSmall(long bytes) {
      return heldBytes + bytes <= SMALL_BYTES && hasReserve(bytes);
    }

    private boolean hasReserve(long bytes) {
      long overdraft = overdrawn == null ? 0 : overdrawn.heldBytes;
      return bytes <= memory.freeBytes() + overdraft + reserveForSmallBytes;
    }

    private boolean mayTake(long bytes) {
      return overdrawn == null || bytes <= memory.freeBytes();
    }

    /** Always false. A connection that changes lines keeps its deadline. */
    private boolean await(Line next, long bytes) {
      if (line != next) {
        leaveLine();
        line = next;
        next.join(this);
      }
      wantedBytes = bytes;
      stoppedThisTurn = true;
      if (patience == null) {
        failuresBefore = asideFailures;
        long shares =
            next == memory || next == scripts || next == longReplies
                ? Math.ceilDiv(heldBytes + bytes, SMALL_BYTES)
                : 1;
        bePatient(patienceNanos * Math.clamp(shares, 1, 64), next == aside ? MAX_EXTENSIONS : 0);
      }
      return false;
    }

    private void bePatient(long nanos, int extensions) {
      long servedBefore = asideServed;
      Runnable expire =
          () -> {
            stalledAt = asideServed == servedBefore ? asideServed : -1;
            if (extensions > 0 && !waitedForFailures()) {
              bePatient(nanos, extensions - 1);
            } else {
              overdue = true;
              holder.wake();
            }
          };
      patience = loop.schedule(nanos, expire);
    }

    /** Until one fails, those ahead may only be stalled, and then all are served a little late. */
    private boolean waitedForFailures() {
      return asideFailed && asideFailures > failuresBefore && stalledAt == asideServed;
    }

    /** Earlier commands take room between turns too, but not the room that it waits for. */
    private void served(long bytes) {
      if (inTurn && line != null && bytes > 0 && !stoppedThisTurn) {
        servedBytes += bytes;
        if (servedBytes >= TURN_BYTES) {
          stopWaiting();
        }
      }
    }

    void beginTurn() {
      inTurn = true;
      called = false;
    }

    /** Whether it has asked for something in this turn, and must wait. */
    boolean isStopped() {
      return stoppedThisTurn;
    }

    /** Whether it has waited too long, and must now refuse what waits. */
    boolean endTurn() {
      boolean refuse = stoppedThisTurn && overdue;
      if (refuse && isForWork(line)) {
        share.onRefusal(patienceNanos);
      }
      if (refuse) {
        beforeRefusing(
            line == memory
                ? "memory"
                : line == writes || line == aside ? "other writes" : "other commands");
      }
      if (refuse || !stoppedThisTurn) {
        stopWaiting();
      }
      inTurn = false;
      stoppedThisTurn = false;
      return refuse;
    }

    private void stopWaiting() {
      leaveLine();
      servedBytes = 0;
      overdue = false;
      stalledAt = -1;
      if (patience != null) {
        patience.cancel();
        patience = null;
      }
    }

    private void leaveLine() {
      Line left = line;
      line = null;
      if (left != null) {
        left.leave(this);
      }
    }

    boolean isWaiting() {
      return line != null && !called;
    }

    boolean awaitsMuchMemory() {
      return (line == memory || line == longReplies) && wantedBytes > SMALL_BYTES;
    }

    boolean nearsTheHardLimit() {
      return memory.heldBytes() > HARD_LIMIT_BYTES / 2;
    }

    boolean othersWaitForMemory() {
      return othersWaitIn(memory);
    }

    boolean othersWaitForItsAside() {
      return asideBytes > 0 && othersWaitIn(aside);
    }

    private boolean othersWaitIn(Line some) {
      return some.waiters() > (line == some ? 1 : 0);
    }

    /** Whether it must send its replies before it takes another command. */
    boolean mustRepay() {
      return tookCommand;
    }

    void tookCommand() {
      tookCommand = overdrawn == this;
    }

    void progressed() {
      buffered.progressed();
      queued.progressed();
    }

    /** Says whether it is up to the client to free its memory. No other is to blame for it. */
    void setAwaitsClient(boolean awaits) {
      if (awaits && !awaitsClient) {
        buffered.progressed();
      }
      awaitsClient = awaits;
    }

    /** Says what it holds now: a large command that has yet to start, and all that came before. */
    void hold(long commandBytes, long earlierBytes) {
      if (overdrawn == this && earlierBytes == 0 && (commandBytes == 0 || tookCommand)) {
        overdrawn = null;
        tookCommand = false;
        memory.callNext();
      }
      charge(commandBytes + earlierBytes);
      if (line == memory && isSmall(wantedBytes)) {
        holder.wake();
      }
    }

    /** Says how much input has no room yet. Those who {@code readReplies} are the last to shed. */
    void queue(long bytes, boolean readReplies) {
      queued.hold(counted(bytes), readReplies);
    }

    private void evict() {
      onFull.run();
      holder.evict("buffers are full, and it has stalled longest");
    }

    private void shed() {
      beforeRefusing("room to queue their input");
      queued = input.open(this::shed);
      holder.shedInput();
    }

    void close() {
      holdAside(-asideBytes);
      closed = true;
      stopWaiting();
      hold(0, 0);
      queue(0, true);
    }

    private void charge(long totalBytes) {
      long more = (closed ? 0 : totalBytes) - heldBytes;
      heldBytes += more;
      memory.hold(more);
      buffered.hold(counted(heldBytes), !awaitsClient);
    }

    private static long counted(long bytes) {
      return bytes > UNCOUNTED_BYTES ? bytes : 0;
    }
  }
}
