package io.steadytail.transport;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** TLS from PEM files. A dialler checks the host name, and that the certificate is a node's. */
public final class Tls {
  /** The organisational unit that marks a node, since an authority may sign for others too. */
  public static final String NODE_UNIT = "steadytail-node";

  private final SslContext dialling;
  private final @Nullable SslContext accepting;

  private Tls(SslContext dialling, @Nullable SslContext accepting) {
    this.dialling = dialling;
    this.accepting = accepting;
  }

  /** For a client, which has no certificate of its own. */
  public static Tls trusting(Path authority) {
    return new Tls(build(forDialling(), authority), null);
  }

  /** For a node or a gateway. The key is PKCS #8, without a passphrase. */
  public static Tls serving(Path authority, Path certificate, Path key) {
    return new Tls(
        build(forDialling().keyManager(certificate.toFile(), key.toFile()), authority),
        build(
            SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                .clientAuth(ClientAuth.OPTIONAL),
            authority));
  }

  /** Netty checks the host by default too, but a system property can turn that off. */
  private static SslContextBuilder forDialling() {
    return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
  }

  private static SslContext build(SslContextBuilder builder, Path authority) {
    try {
      return builder.trustManager(authority.toFile()).protocols("TLSv1.3", "TLSv1.2").build();
    } catch (SSLException cause) {
      throw new IllegalArgumentException("can't set up TLS: " + cause.getMessage(), cause);
    }
  }

  /** Key exchange takes milliseconds, so it runs away from the loop. */
  SslHandler dial(ByteBufAllocator allocator, String host, int port) {
    return dialling.newHandler(allocator, host, port, Thread::startVirtualThread);
  }

  SslHandler accept(ByteBufAllocator allocator) {
    if (accepting == null) {
      throw new IllegalStateException("listening needs a certificate and a key");
    }
    return accepting.newHandler(allocator);
  }

  /**
   * Dials itself in memory, so that a wrong key, host or authority, or an expired certificate, is
   * found at the start and not by puzzled peers.
   */
  public void checkIsNodeAt(String host) throws SSLException {
    SslHandler dialler = dialling.newHandler(ByteBufAllocator.DEFAULT, host, 1);
    var near = new EmbeddedChannel(dialler);
    var far = new EmbeddedChannel(accept(ByteBufAllocator.DEFAULT));
    String problem = null;
    try {
      while (pass(near, far) || pass(far, near)) {
        near.runPendingTasks();
      }
      if (!peerIsNode(near) || !peerIsNode(far)) {
        problem = "it needs OU=" + NODE_UNIT + " in its subject, and both server and client use";
      }
    } catch (DecoderException failure) {
      problem = requireNonNullElse(failure.getCause(), failure).getMessage();
    }
    if (problem != null) {
      throw new SSLException(
          "the certificate, key and authority don't work for a node at " + host + ": " + problem);
    }
    near.finishAndReleaseAll();
    far.finishAndReleaseAll();
  }

  private static boolean pass(EmbeddedChannel from, EmbeddedChannel to) {
    Object bytes = from.readOutbound();
    if (bytes != null) {
      to.writeInbound(bytes);
    }
    return bytes != null;
  }

  static boolean peerIsNode(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    if (handler == null) {
      return false;
    }
    try {
      var certificate = (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .anyMatch(part -> part.getType().equals("OU") && NODE_UNIT.equals(part.getValue()));
    } catch (SSLPeerUnverifiedException | InvalidNameException ignored) {
      return false;
    }
  }
}
