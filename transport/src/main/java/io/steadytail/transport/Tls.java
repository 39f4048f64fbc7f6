package io.steadytail.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * TLS from PEM files, which may change: each new connection uses the latest that work. A dialler
 * checks the host name, and that the certificate is a node's. A link lasts only while the latest
 * files would accept its peer, whichever end dialled.
 */
public final class Tls {
  /** The organisational unit that marks a node, since an authority may sign for others too. */
  public static final String NODE_UNIT = "steadytail-node";

  private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Reloaded<TlsContexts> contexts;
  private final KnownNodes nodes;
  private final AtomicBoolean looking = new AtomicBoolean();
  private volatile long lookedNanos = System.nanoTime();

  private interface Setup {
    TlsContexts trusting(List<X509Certificate> authorities) throws IOException;
  }

  private Tls(Path authority, List<Path> own, Setup setup) {
    try {
      for (Path file : own) {
        if (Reloaded.isPipe(file)) {
          throw new IOException(file + " must be a regular file, since it is read more than once");
        }
      }
      Reloaded.Reader<byte[]> pem = Reloaded.bytesOf(authority);
      contexts =
          new Reloaded<>(
              Stream.concat(Stream.of(authority), own.stream()).toList(),
              () -> setup.trusting(TlsContexts.certificatesIn(authority, pem.read())));
    } catch (NoSuchFileException missing) {
      throw new IllegalArgumentException(missing.getFile() + " does not exist", missing);
    } catch (IOException cause) {
      throw new IllegalArgumentException("can't set up TLS: " + cause.getMessage(), cause);
    }
    nodes = new KnownNodes(contexts::get, InstantSource.system());
  }

  /**
   * For a client, which has no certificate of its own. The file is read before each connection, and
   * every second while there is one.
   */
  public static Tls trusting(Path authority) {
    return new Tls(authority, List.of(), TlsContexts::trusting);
  }

  /** For a gateway. The key is PKCS #8, without a passphrase. */
  public static Tls serving(Path authority, Path certificate, Path key) {
    return new Tls(
        authority,
        List.of(certificate, key),
        trusted -> TlsContexts.serving(trusted, certificate, key).checkedAsServer());
  }

  /** The same for a node that is reached at {@code host}. */
  public static Tls ofNode(Path authority, Path certificate, Path key, String host) {
    return new Tls(
        authority,
        List.of(certificate, key),
        trusted -> TlsContexts.serving(trusted, certificate, key).checkedAsNodeAt(host));
  }

  /** For connections that do without this class, such as one to a Redis. */
  public static List<X509Certificate> certificatesIn(Path file) throws IOException {
    return TlsContexts.certificatesIn(file, Files.readAllBytes(file));
  }

  /** Reads the files again, so it may block. Returns false if it had to keep earlier ones. */
  public boolean refresh() {
    contexts.refresh();
    nodes.review();
    return !contexts.isRefused();
  }

  /** When the first of its own certificates expires. */
  public Optional<Instant> certificateExpiry() {
    return firstExpiry(contexts.get().chain());
  }

  /** When the first of the authorities that it trusts expires. */
  public Optional<Instant> authorityExpiry() {
    return firstExpiry(contexts.get().authorities());
  }

  /**
   * It may block. A server refreshes on a thread of its own, so that a hung disk can't keep it from
   * its peers.
   */
  void refreshIfClient() {
    if (isClient()) {
      refresh();
    }
  }

  /** The same once a second, away from the caller. Loops call it while they have links. */
  void followIfClient() {
    if (isClient()
        && System.nanoTime() - lookedNanos >= LOOK_NANOS
        && looking.compareAndSet(false, true)) {
      SideThreads.DIALLING.execute(
          () -> {
            try {
              refresh();
            } finally {
              lookedNanos = System.nanoTime();
              looking.set(false);
            }
          });
    }
  }

  private boolean isClient() {
    return contexts.get().accepting() == null;
  }

  /** Key exchange takes milliseconds, so it runs away from the loop. */
  public SslHandler dial(ByteBufAllocator allocator, String host, int port) {
    return contexts.get().dialling().newHandler(allocator, host, port, SideThreads.DIALLING);
  }

  SslHandler accept(ByteBufAllocator allocator) {
    SslContext accepting = contexts.get().accepting();
    if (accepting == null) {
      throw new IllegalStateException("listening needs a certificate and a key");
    }
    return new SslHandler(accepting.newEngine(allocator)) {
      // After a close alert, Netty would close at a reset, though commands may yet have to run.
      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.fireExceptionCaught(cause);
      }
    };
  }

  /**
   * Says whether the certificates of a peer that {@link #peerIsNode is a node} are still trusted.
   * Ask it before the first word too, since the handshake may have used earlier files.
   */
  BooleanSupplier standingOf(Channel channel) {
    return nodes.standingOf(certificatesOf(channel));
  }

  static boolean peerIsNode(Channel channel) {
    List<X509Certificate> shown = certificatesOf(channel);
    try {
      return !shown.isEmpty()
          && new LdapName(shown.getFirst().getSubjectX500Principal().getName())
              .getRdns().stream()
                  .anyMatch(
                      part -> part.getType().equals("OU") && NODE_UNIT.equals(part.getValue()));
    } catch (InvalidNameException ignored) {
      return false;
    }
  }

  private static List<X509Certificate> certificatesOf(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    try {
      return handler == null
          ? List.of()
          : Arrays.stream(handler.engine().getSession().getPeerCertificates())
              .map(X509Certificate.class::cast)
              .toList();
    } catch (SSLPeerUnverifiedException ignored) {
      return List.of();
    }
  }

  private static Optional<Instant> firstExpiry(List<X509Certificate> certificates) {
    return certificates.stream()
        .map(each -> each.getNotAfter().toInstant())
        .min(Instant::compareTo);
  }
}
