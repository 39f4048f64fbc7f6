package io.steadytail.server.process;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.steadytail.engine.files.FileDisk;
import io.steadytail.engine.files.Readiness;
import io.steadytail.transport.NettyLoop;
import java.nio.file.Path;

/** Adds a disk's ring to the descriptors that its loop waits for. */
public record EpollReadiness(NettyLoop loop) implements Readiness {
  /** A disk that reads through io_uring if the loop runs on epoll, and else with threads. */
  public static FileDisk disk(NettyLoop loop, Path folder, boolean direct) {
    return Epoll.isAvailable()
        ? new FileDisk(loop, folder, direct, new EpollReadiness(loop))
        : new FileDisk(loop, folder, direct);
  }

  @Override
  public Runnable watch(int descriptor, Runnable whenReadable) {
    var watched = new Watched(new FileDescriptor(descriptor), loop, whenReadable);
    IoRegistration registration =
        ((IoEventLoop) loop.eventLoop()).register(watched).syncUninterruptibly().getNow();
    registration.submit(EpollIoOps.EPOLLIN);
    return registration::cancel;
  }

  private record Watched(FileDescriptor fd, NettyLoop loop, Runnable task)
      implements EpollIoHandle {
    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      try {
        task.run();
      } catch (RuntimeException | Error cause) {
        loop.fail(cause);
      }
    }

    @Override
    public void close() {}
  }
}
