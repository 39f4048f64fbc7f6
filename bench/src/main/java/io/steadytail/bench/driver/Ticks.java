package io.steadytail.bench.driver;

import io.steadytail.transport.NettyLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs a crowd's calls on a loop that turns on a tick while it is busy, and is woken by nobody.
 *
 * <p>On one machine the sender of a packet pays for waking its receiver, so the nodes would pay for
 * their clients' sleep. The few threads that make the arrivals would pay too, and could not keep
 * up. The wait for a tick counts against the store, on the way out and back.
 */
final class Ticks implements Executor {
  private static final long TICK_NANOS = 250_000;
  private static final int TICKS_AFTER_CALL = 4;

  private final NettyLoop loop;
  private final Runnable napAfterFlushes;
  private long wokeNanos;
  private int ticksLeft;

  Ticks(NettyLoop loop) {
    this.loop = loop;
    Runnable nap = this::nap;
    napAfterFlushes = () -> loop.atEndOfTurn(nap);
  }

  @Override
  public void execute(Runnable call) {
    loop.execute(
        () -> {
          if (ticksLeft == 0) {
            wokeNanos = System.nanoTime();
            loop.atEndOfTurn(napAfterFlushes);
          }
          ticksLeft = TICKS_AFTER_CALL;
          call.run();
        });
  }

  /** With a task waiting, the loop then reads its sockets without sleeping on them. */
  private void nap() {
    if (--ticksLeft > 0) {
      LockSupport.parkNanos(wokeNanos + TICK_NANOS - System.nanoTime());
      wokeNanos = System.nanoTime();
      loop.execute(() -> loop.atEndOfTurn(napAfterFlushes));
    }
  }
}
