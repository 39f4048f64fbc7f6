package io.steadytail.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Looks up host names, and remembers each one's last answer for as long as there is no other. So
 * links come back while the name service is down. Any thread may use it.
 */
public final class Hosts {
  /** Like the JVM's own cache of names, it serves the whole process. */
  static final Hosts SYSTEM = new Hosts(InetAddress::getAllByName);

  /** A server that works answers well within this, and one that is down takes many seconds. */
  private static final long PATIENCE_MILLIS = 200;

  private static final int THREADS = 32;

  /** It blocks. */
  interface Resolver {
    InetAddress[] lookUp(String host) throws UnknownHostException;
  }

  private final Resolver resolver;
  private final Map<String, Name> names = new ConcurrentHashMap<>();

  /** Its queue has one task for each name at most. */
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          5,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("steadytail-lookup", true));

  Hosts(Resolver resolver) {
    this.resolver = resolver;
    threads.allowCoreThreadTimeOut(true);
  }

  /** The first of a name's addresses that this machine has. It blocks. */
  public static InetAddress toListenOn(String host) throws IOException {
    InetAddress[] all = InetAddress.getAllByName(host);
    for (int i = 0; all.length > 1 && i < all.length; i++) {
      try (var trial = new ServerSocket(0, 1, all[i])) {
        return trial.getInetAddress();
      } catch (SocketException elsewhere) {
        // If none is here, the caller's own attempt says so.
      }
    }
    return all[0];
  }

  /**
   * Finds a host's addresses, with the last one that worked first. It may start a thread.
   *
   * @param mayBeOld whether an earlier answer will do. It may lead to another cluster by now, so
   *     only a link that knows its cluster may take one
   */
  CompletableFuture<List<InetAddress>> find(String host, boolean mayBeOld) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null
        ? CompletableFuture.completedFuture(List.of(literal))
        : names.computeIfAbsent(host, Name::new).find(mayBeOld);
  }

  void worked(String host, InetAddress address) {
    Name name = names.get(host);
    if (name != null) {
      name.working = address;
    }
  }

  /** Has the name's next address tried first. */
  void passOver(String host, InetAddress address) {
    Name name = names.get(host);
    if (name != null) {
      List<InetAddress> all = name.known;
      name.working = all.get((all.indexOf(address) + 1) % all.size());
    }
  }

  private final class Name {
    private final String host;
    private volatile List<InetAddress> known = List.of();
    private volatile @Nullable InetAddress working;
    private CompletableFuture<List<InetAddress>> fresh = CompletableFuture.completedFuture(known);
    private CompletableFuture<List<InetAddress>> freshOrOld = fresh;

    Name(String host) {
      this.host = host;
    }

    synchronized CompletableFuture<List<InetAddress>> find(boolean mayBeOld) {
      if (fresh.isDone()) {
        List<InetAddress> old = known;
        fresh = CompletableFuture.supplyAsync(this::lookUp, threads);
        freshOrOld =
            old.isEmpty()
                ? fresh
                : fresh
                    .exceptionally(failure -> old)
                    .completeOnTimeout(old, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
      }
      return (mayBeOld ? freshOrOld : fresh).thenApply(this::workingFirst);
    }

    private List<InetAddress> lookUp() {
      try {
        List<InetAddress> answer = List.of(resolver.lookUp(host));
        known = answer;
        return answer;
      } catch (UnknownHostException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    private List<InetAddress> workingFirst(List<InetAddress> addresses) {
      InetAddress first = working;
      List<InetAddress> ordered = new ArrayList<>(addresses);
      if (first != null && ordered.remove(first)) {
        ordered.addFirst(first);
      }
      return ordered;
    }
  }
}
