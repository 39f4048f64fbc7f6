package io.steadytail.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.steadytail.core.Loop;
import io.steadytail.linux.TimerSetting;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Lends a loop's state to another thread while the loop's own thread sleeps in epoll. Waking that
 * thread costs more than all the work of sending a request.
 *
 * <p>Invariant: the loop's state is touched only under the lock, which its thread lets go of only
 * to wait, and takes back before it handles anything. To Netty a borrower is any other thread.
 */
final class Loan implements EpollIoHandle {
  private final ReentrantLock lock = new ReentrantLock();

  /** Netty's timers can't be set without waking its thread, so a borrower has one of its own. */
  private final FileDescriptor timer = Native.newTimerFd();

  private final TimerSetting setting = new TimerSetting();
  private @Nullable Runnable timed;
  private long dueNanos;
  private boolean started;

  /**
   * Call it on the loop. Nothing is lent until the timer is watched: Netty only logs an error here,
   * and a borrower's timeouts would then never come.
   */
  void start(IoEventLoop loop) {
    takeBack();
    var registered = loop.register(this);
    Future<?> unused =
        registered.addListener(
            ignored -> {
              registered.getNow().submit(EpollIoOps.EPOLLIN);
              started = true;
            });
  }

  /** The loop's thread is about to wait. */
  void offer() {
    if (lock.isHeldByCurrentThread()) {
      lock.unlock();
    }
  }

  void takeBack() {
    if (!lock.isHeldByCurrentThread()) {
      lock.lock();
    }
  }

  boolean tryBorrow() {
    if (lock.isLocked() || !lock.tryLock()) {
      return false;
    }
    if (started) {
      return true;
    }
    lock.unlock();
    return false;
  }

  void giveBack() {
    lock.unlock();
  }

  boolean isHeldHere() {
    return lock.isHeldByCurrentThread();
  }

  /** Null if the timer is in use. */
  Loop.@Nullable Timer trySchedule(long delayNanos, Runnable task) {
    if (timed != null || !timer.isOpen()) {
      return null;
    }
    timed = task;
    dueNanos = System.nanoTime() + delayNanos;
    setting.set(timer.intValue(), Math.max(1, delayNanos));
    return () -> {
      if (task.equals(timed)) {
        timed = null;
        setting.set(timer.intValue(), 0);
      }
    };
  }

  /** A socket's handle that takes the loop back first. */
  IoHandle guard(IoHandle socket, Runnable takeBack) {
    return new Guarded((EpollIoHandle) socket, takeBack);
  }

  @Override
  public FileDescriptor fd() {
    return timer;
  }

  /** The timer may have been set again since it woke the loop. */
  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    Runnable task = timed;
    if (task != null && System.nanoTime() - dueNanos >= 0) {
      timed = null;
      setting.set(timer.intValue(), 0);
      task.run();
    }
  }

  @Override
  public void close() throws IOException {
    timed = null;
    timer.close();
  }

  private static final class Guarded implements EpollIoHandle {
    private final EpollIoHandle socket;
    private final Runnable takeBack;

    Guarded(EpollIoHandle socket, Runnable takeBack) {
      this.takeBack = takeBack;
      this.socket = socket;
    }

    @Override
    public FileDescriptor fd() {
      return socket.fd();
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      takeBack.run();
      socket.handle(registration, event);
    }

    @Override
    public void registered() {
      socket.registered();
    }

    @Override
    public void unregistered() {
      socket.unregistered();
    }

    @Override
    public void close() throws IOException {
      try {
        socket.close();
      } catch (Exception failure) {
        throw new IOException(failure);
      }
    }
  }
}
