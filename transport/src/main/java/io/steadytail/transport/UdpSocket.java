package io.steadytail.transport;

import io.netty.channel.ChannelException;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.collection.LongObjectHashMap;
import io.steadytail.linux.ReusePort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One socket for all the {@link Flow}s of a client's loop, or of a shard. It needs epoll. */
final class UdpSocket implements EpollIoHandle {
  /** A tenth of a second of a shard's requests. Linux grants at most {@code net.core.rmem_max}. */
  private static final int BUFFER_BYTES = 4 << 20;

  // Datagrams fit the path, and one that can't be fragmented needs no number drawn for it.
  private static final int SOL_IP = 0;
  private static final int IP_MTU_DISCOVER = 10;
  private static final int NEVER_FRAGMENT = 2;

  private final Socket socket;
  private final NettyLoop loop;
  private final LongObjectHashMap<Flow> flows = new LongObjectHashMap<>();

  private UdpSocket(NettyLoop loop) throws IOException {
    this.loop = loop;
    socket = newSocket();
    socket.setReceiveBufferSize(BUFFER_BYTES);
    socket.setSendBufferSize(BUFFER_BYTES);
    socket.setIntOpt(SOL_IP, IP_MTU_DISCOVER, NEVER_FRAGMENT);
  }

  static UdpSocket forClient(NettyLoop loop) throws IOException {
    return new UdpSocket(loop).watch();
  }

  /**
   * Gives each shard's loop a socket on the one port, so that firewalls need no other. The kernel
   * numbers them in the order in which they were bound, and deals each datagram by its lane.
   */
  static List<UdpSocket> forShards(InetSocketAddress address, List<NettyLoop> loops)
      throws IOException {
    // Sharing the port with another process would upset that order.
    Socket alone = newSocket();
    try {
      alone.bind(address);
    } finally {
      alone.close();
    }
    List<UdpSocket> sockets = new ArrayList<>();
    try {
      for (NettyLoop loop : loops) {
        sockets.add(new UdpSocket(loop));
        sockets.getLast().socket.setReusePort(true);
        sockets.getLast().socket.bind(address);
      }
      sockets
          .getFirst()
          .socket
          .setRawOpt(
              ReusePort.SOL_SOCKET, ReusePort.SO_ATTACH_REUSEPORT_CBPF, ReusePort.chooseByLane());
    } catch (IOException failure) {
      sockets.forEach(UdpSocket::close);
      throw failure;
    }
    return sockets.stream().map(UdpSocket::watch).toList();
  }

  int descriptor() {
    return socket.isOpen() ? socket.intValue() : -1;
  }

  void add(Flow flow) {
    flows.put(flow.id(), flow);
  }

  void remove(Flow flow) {
    flows.remove(flow.id());
  }

  @Nullable Flow flow(long id) {
    return flows.get(id);
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    try {
      loop.datagrams().receive(this);
    } catch (Throwable cause) {
      loop.fail(cause);
    }
  }

  /** The loop calls it as it ends. */
  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException ignored) {
      // The descriptor is gone either way.
    }
  }

  private UdpSocket watch() {
    var registered = ((IoEventLoop) loop.eventLoop()).register(this);
    Future<?> unused =
        registered.addListener(
            ignored -> {
              if (registered.isSuccess()) {
                registered.getNow().submit(EpollIoOps.EPOLLIN);
              } else {
                close(); // The loop has ended.
              }
            });
    return this;
  }

  private static Socket newSocket() throws IOException {
    try {
      return Socket.newSocketDgram();
    } catch (ChannelException shortage) {
      throw new IOException(shortage.getMessage(), shortage);
    }
  }
}
