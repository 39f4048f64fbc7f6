package io.steadytail.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.internal.PlatformDependent;
import io.steadytail.core.Loop;
import io.steadytail.linux.BootClock;
import io.steadytail.linux.ClockSettings;
import io.steadytail.linux.ShortSlices;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A loop on a thread of its own. Each turn reads the sockets, runs due timers, runs deferred tasks,
 * and then flushes, so that all that a turn says to one peer costs one system call.
 *
 * <p>A busy shard flushes as soon as it has answered its input, so that reads don't wait for
 * commits and background work. What those say leaves with the next turn's answers, or before any
 * sleep.
 */
public final class NettyLoop implements Loop, AutoCloseable {
  /** Tasks that keep deferring more tasks get this long before the sockets have their turn. */
  private static final long TASK_QUANTUM_NANOS = 200_000;

  private static final long FULL_HEAP_PAUSE_NANOS = 10_000_000;

  private static final long BUFFER_BUDGET_BYTES = 64 << 20;

  /** Calls that follow one another more closely are left to the loop, which sends them together. */
  private static final long BURST_NANOS = 20_000;

  /** Several times what a call needs of a borrower's stack. */
  private static final int BORROWER_STACK_KIB = 16;

  private static final ThreadLocal<BootClock> BOOT_CLOCKS = ThreadLocal.withInitial(BootClock::new);

  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final BufferBudget buffers = new BufferBudget(BUFFER_BUDGET_BYTES);
  private final ValueRoom valueRoom = new ValueRoom(this, buffers);
  private final Computations computations = new Computations(this);
  private final Consumer<Throwable> onFatal;
  private final @Nullable Loan loan;
  private final Turns turns;
  private long lentNanos = System.nanoTime() - BURST_NANOS;
  private @Nullable Datagrams datagrams;
  private @Nullable TurnSpacing spacing;
  private long turnBeganNanos;
  private long turn;
  private long drainedNanos = System.nanoTime();
  private volatile boolean abandoned;
  private Gate gate = ignored -> true;

  /** May hold a turn's flushes over, and must then see to it that another turn comes. */
  interface Gate {
    boolean opens(int packets);
  }

  /** {@code onFatal} hears of whatever a task, a timer or a receiver throws. */
  public NettyLoop(String threadName, Consumer<Throwable> onFatal) {
    this(threadName, onFatal, null);
  }

  private NettyLoop(String threadName, Consumer<Throwable> onFatal, @Nullable Loan loan) {
    this.onFatal = onFatal;
    this.loan = loan;
    turns = new Turns(threadName);
    // Netty starts the thread at its first task, and ships epoll for the processors that this
    // knows.
    turns.execute(Epoll.isAvailable() ? ShortSlices::request : () -> {});
    turns.addShutdownHook(turns.callbacks::end);
    if (loan != null) {
      turns.execute(() -> loan.start(turns));
    }
  }

  /** A client's loop, which its callers may {@link Gathering#tryRunHere borrow}. */
  public static NettyLoop forCallers(String threadName, Consumer<Throwable> onFatal) {
    return new NettyLoop(threadName, onFatal, Epoll.isAvailable() ? new Loan() : null);
  }

  @Override
  public long nowNanos() {
    return System.nanoTime();
  }

  @Override
  public long bootNanos() {
    return Epoll.isAvailable() ? BOOT_CLOCKS.get().nowNanos() : nowNanos();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long clockSettings() {
    return Epoll.isAvailable() ? WallClock.SETTINGS.count() : 0;
  }

  /** Loaded at its first use, which a client never makes. */
  private static final class WallClock {
    static final ClockSettings SETTINGS = new ClockSettings();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    turns.defer(task);
  }

  @Override
  public void afterInput(Runnable task) {
    if (turns.answersFirst) {
      turns.answers.add(task);
    } else {
      execute(task);
    }
  }

  @Override
  public void compute(Runnable task) {
    computations.add(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    if (turns.isShuttingDown()) {
      return () -> {};
    }
    Runnable safely = () -> guarded(task);
    Timer own = loan != null && isBorrowedHere() ? loan.trySchedule(delayNanos, safely) : null;
    if (own != null) {
      return own;
    }
    Future<?> timer = turns.schedule(safely, delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public long inputReadNanos() {
    return turns.flushedEarly ? turns.answeredNanos : nowNanos();
  }

  @Override
  public long workedNanos() {
    return Math.max(0, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
  }

  /** Whatever it reads came after it last found all its sockets empty. */
  @Override
  public boolean keepsUp() {
    return System.nanoTime() - drainedNanos < KEEPS_UP_NANOS;
  }

  /** Like {@link #execute}, but a loop that sleeps is left asleep. */
  void executeInNextTurn(Runnable task) {
    turns.tasks.add(task);
  }

  void wake() {
    turns.wake();
  }

  /** For a shard's loop. See {@link TurnSpacing}. Any thread may call it. */
  void spaceTurns() {
    execute(() -> spacing = new TurnSpacing());
  }

  /** Only those of clients. A Redis command that passes between nodes would wait at every hop. */
  void countMessage() {
    if (spacing != null) {
      spacing.onMessage();
    }
  }

  /** Call it on the loop. */
  void gateFlushes(Gate newGate) {
    gate = newGate;
  }

  /**
   * Runs a small call on this thread, as a turn of the loop, if the loop is asleep. Its datagrams
   * then leave without waking the loop.
   */
  boolean tryRunHere(Runnable call) {
    if (loan == null || turns.inEventLoop() || !loan.tryBorrow()) {
      return false;
    }
    try {
      if (!turns.flushes.isEmpty()
          || turns.isShuttingDown()
          || System.nanoTime() - lentNanos < BURST_NANOS
          || !StackRoom.has(BORROWER_STACK_KIB)) {
        return false;
      }
      guarded(call);
      turns.flushDatagramsOrWake();
      lentNanos = System.nanoTime();
      return true;
    } finally {
      loan.giveBack();
    }
  }

  /** An unbounded queue that any thread may add to, and that one loop empties. */
  public static <T> Queue<T> newQueue() {
    return PlatformDependent.newMpscQueue();
  }

  /** Runs a flush once, after this turn's input, timers and tasks. Call it on the loop. */
  public void atEndOfTurn(Runnable flush) {
    turns.flushes.add(flush);
  }

  public EventLoop eventLoop() {
    return turns;
  }

  public boolean inLoop() {
    return turns.inEventLoop() || isBorrowedHere();
  }

  /** Whether the loop could not end while this thread waited for it. */
  public boolean needsThisThread() {
    return inLoop() || turns.isOwnThread();
  }

  /**
   * Runs an application's code, which may block, before this turn's flush. It does not run {@link
   * #inLoop in the loop}. Call it on the loop.
   */
  public void callBack(Runnable callback) {
    turns.callbacks.add(callback);
    if (!turns.inEventLoop()) {
      execute(() -> {});
    }
  }

  /** Runs an application's code, which may block, without any loop. */
  public static void callBackAside(Runnable callback) {
    SideThreads.CALLBACKS.execute(callback);
  }

  /** A caller's timeout, which a callback that blocks must not use up. Call it on the loop. */
  public void expectOutcomeWithin(long timeoutNanos) {
    turns.callbacks.expect(timeoutNanos);
  }

  private boolean isBorrowedHere() {
    return loan != null && loan.isHeldHere() && !turns.isOwnThread();
  }

  public BufferBudget buffers() {
    return buffers;
  }

  ValueRoom valueRoom() {
    return valueRoom;
  }

  /** Reports a failure after which the loop's state can't be trusted. */
  public void fail(Throwable cause) {
    onFatal.accept(cause);
  }

  /**
   * Runs no more tasks, timers, callbacks or flushes, so that nothing comes of a broken state. It
   * must still be closed. Any thread may call it, even with a full heap.
   */
  public void abandon() {
    abandoned = true;
  }

  public boolean isAbandoned() {
    return abandoned;
  }

  /** Closes the loop's connections and ends its thread. Other threads wait for that. */
  @Override
  public void close() {
    var ended = turns.shutdownGracefully(0, 2, TimeUnit.SECONDS);
    // The listeners of any loop's end run on the thread that would announce this one's.
    if (!needsThisThread() && !GlobalEventExecutor.INSTANCE.inEventLoop()) {
      ended.awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  /** While a stand-in turns the loop, its own thread has the loan's lock, so nobody borrows. */
  private void endLoan() {
    if (loan != null && !turns.callbacks.isStoodInFor()) {
      loan.takeBack();
    }
  }

  /** Rises with each flush. */
  long turn() {
    return turn;
  }

  Datagrams datagrams() {
    if (datagrams == null) {
      datagrams = new Datagrams(this);
    }
    return datagrams;
  }

  /** Runs a task now, on the loop, and reports what it throws. */
  public void guarded(Runnable task) {
    if (abandoned) {
      return;
    }
    try {
      task.run();
    } catch (Throwable cause) {
      fail(cause);
    }
  }

  /**
   * Keeps tasks out of Netty's own queue, which runs them for up to a second without looking at a
   * socket, and only logs what they throw.
   */
  private final class Turns extends SingleThreadIoEventLoop implements Callbacks.Turning {
    private final Queue<Runnable> tasks = newTaskQueue(Integer.MAX_VALUE);
    private final Queue<Runnable> flushes = new ArrayDeque<>();
    private final Queue<Runnable> answers = new ArrayDeque<>();
    private final Callbacks callbacks = new Callbacks(this);

    /** Only while a busy shard reads its sockets. */
    private boolean answersFirst;

    private boolean flushedEarly;
    private long answeredNanos;

    Turns(String name) {
      super(
          null,
          new DefaultThreadFactory(name, true),
          Sockets.ioHandlers(
              loan == null
                  ? socket -> socket
                  : socket -> loan.guard(socket, NettyLoop.this::endLoan)));
    }

    @Override
    public boolean inEventLoop(Thread thread) {
      return callbacks.holds(thread, super.inEventLoop(thread));
    }

    boolean isOwnThread() {
      return super.inEventLoop(Thread.currentThread());
    }

    @Override
    public boolean turn() {
      try {
        runIo();
        runAllTasks(TASK_QUANTUM_NANOS);
      } catch (Error cause) {
        fail(cause);
      }
      return !isShuttingDown() || hasTasks();
    }

    /** Netty would end the thread unnoticed, and with a full heap leave its sockets open. */
    @Override
    protected void run() {
      while (true) {
        try {
          super.run();
          return;
        } catch (OutOfMemoryError cause) {
          fail(cause);
          LockSupport.parkNanos(FULL_HEAP_PAUSE_NANOS);
        } catch (RuntimeException | Error cause) {
          fail(new AssertionError("a loop's thread has ended", cause));
          throw cause;
        }
      }
    }

    @Override
    public void guarded(Runnable task) {
      NettyLoop.this.guarded(task);
    }

    void defer(Runnable task) {
      tasks.add(task);
      wake();
    }

    @Override
    public void wake() {
      wakeup(inEventLoop());
    }

    @Override
    protected int runIo() {
      if (loan != null && !hasTasks()) {
        loan.offer();
      }
      if (spacing != null) {
        awaitTurn(spacing);
        answersFirst = spacing.isBusy();
      }
      int ready = super.runIo();
      endLoan();
      if (ready == 0) {
        drainedNanos = System.nanoTime();
      }
      answer();
      return ready;
    }

    private long wallNanos() {
      Instant now = Instant.now();
      return now.getEpochSecond() * 1_000_000_000 + now.getNano();
    }

    private void answer() {
      flushedEarly = !answers.isEmpty();
      for (Runnable task = answers.poll(); task != null; task = answers.poll()) {
        guarded(task);
      }
      answersFirst = false;
      if (flushedEarly) {
        answeredNanos = System.nanoTime();
        flush();
      }
    }

    /** Nothing ends the sleep early: sockets, timers and other threads' tasks all gather. */
    private void awaitTurn(TurnSpacing rule) {
      long now = System.nanoTime();
      long waitNanos = rule.waitNanos(now - turnBeganNanos, wallNanos());
      if (hasWork()) {
        return; // The last turn goes on.
      }
      if (waitNanos > 0) {
        drainedNanos = turnBeganNanos; // So short a turn met no backlog.
        flush();
        now += waitNanos;
        LockSupport.parkNanos(now - System.nanoTime());
      }
      turnBeganNanos = now;
    }

    @Override
    protected boolean hasTasks() {
      return hasWork() || (flushedEarly && !flushes.isEmpty());
    }

    private boolean hasWork() {
      return !tasks.isEmpty() || callbacks.areDue() || super.hasTasks();
    }

    @Override
    protected void afterRunningAllTasks() {
      super.afterRunningAllTasks();
      if (!tasks.isEmpty()) {
        runTasks();
      }
      if (callbacks.areDue()) {
        callbacks.runDue();
        runTasks(); // The calls that they made leave with this flush.
      }
      if (!flushedEarly || isShuttingDown()) {
        flush();
      }
    }

    private void flush() {
      if (!flushes.isEmpty() && (isShuttingDown() || gate.opens(packetsDue()))) {
        turn++;
        for (Runnable flush = flushes.poll(); flush != null; flush = flushes.poll()) {
          guarded(flush);
        }
      }
    }

    /** A borrower leaves streams to the loop's thread, since Netty would only queue its writes. */
    void flushDatagramsOrWake() {
      if (flushes.size() == 1
          && datagrams != null
          && datagrams.isItsFlush(flushes.peek())
          && gate.opens(packetsDue())) {
        turn++;
        guarded(flushes.remove());
      } else if (!flushes.isEmpty()) {
        defer(() -> {});
      }
    }

    /** All datagrams share one flush. */
    private int packetsDue() {
      return flushes.size() + (datagrams == null ? 0 : Math.max(0, datagrams.waiting() - 1));
    }

    private void runTasks() {
      long start = System.nanoTime();
      int ran = 0;
      // All that was waiting runs, or a busy socket could starve disk completions.
      int waiting = tasks.size();
      for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
        guarded(task);
        if (++ran >= waiting && System.nanoTime() - start > TASK_QUANTUM_NANOS) {
          return;
        }
      }
    }
  }
}
