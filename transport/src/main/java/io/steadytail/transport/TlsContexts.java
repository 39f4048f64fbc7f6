package io.steadytail.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.steadytail.core.TextFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a process's PEM files.
 *
 * @param accepting null for a client
 * @param chain its own certificates, if it has any
 */
record TlsContexts(
    SslContext dialling,
    @Nullable SslContext accepting,
    List<X509Certificate> authorities,
    List<X509Certificate> chain) {
  private static final String IN_PEM_FORM =
      " in PEM form; convert it if it is UTF-16, DER or PKCS #12";
  private static final Pattern PEM_CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----");

  static TlsContexts trusting(List<X509Certificate> trusted) throws IOException {
    return new TlsContexts(build(forDialling(), trusted), null, trusted, List.of());
  }

  static TlsContexts serving(List<X509Certificate> trusted, Path certificate, Path key)
      throws IOException {
    byte[] contents = Files.readAllBytes(certificate);
    List<X509Certificate> chain = certificatesIn(certificate, contents);
    String pem = pemText(contents);
    String secret = pemText(Files.readAllBytes(key));
    try {
      var server = SslContextBuilder.forServer(streamOf(pem), streamOf(secret));
      return new TlsContexts(
          build(forDialling().keyManager(streamOf(pem), streamOf(secret)), trusted),
          build(server.clientAuth(ClientAuth.OPTIONAL), trusted),
          trusted,
          chain);
    } catch (IllegalArgumentException unreadable) {
      throw new SSLException(
          key + " holds no PKCS #8 key without a passphrase" + IN_PEM_FORM, unreadable);
    }
  }

  /** Finds a wrong key, host or authority, or an expired certificate, before puzzled peers do. */
  TlsContexts checkedAsNodeAt(String host) throws SSLException {
    String problem = dialSelf(dialling, host, true);
    if (problem != null) {
      throw new SSLException(
          "the certificate, key and authority don't work for a node at " + host + ": " + problem);
    }
    return this;
  }

  /** For a server that knows neither its clients' authority nor the name that they dial. */
  TlsContexts checkedAsServer() throws SSLException {
    var credulous =
        SslContextBuilder.forClient()
            .endpointIdentificationAlgorithm(null)
            .trustManager(InsecureTrustManagerFactory.INSTANCE);
    String problem = dialSelf(credulous.build(), "localhost", false);
    try {
      chain.getFirst().checkValidity();
    } catch (CertificateException untimely) {
      problem = "it is not valid now: " + untimely.getMessage();
    }
    if (problem != null) {
      throw new SSLException("the certificate and key don't work: " + problem);
    }
    return this;
  }

  /** A node's certificate is for both client and server use, so either check would do. */
  boolean trustsNode(List<X509Certificate> shown, Instant now) {
    try {
      var anchors = authorities.stream().map(each -> new TrustAnchor(each, null)).collect(toSet());
      var rules = new PKIXBuilderParameters(anchors, null);
      rules.setRevocationEnabled(false);
      rules.setDate(Date.from(now));
      var factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(rules));
      ((X509TrustManager) factory.getTrustManagers()[0])
          .checkClientTrusted(
              shown.toArray(X509Certificate[]::new),
              shown.getFirst().getPublicKey().getAlgorithm());
      return true;
    } catch (CertificateException untrusted) {
      return false;
    } catch (GeneralSecurityException cause) {
      throw new IllegalStateException("every JDK can check certificates", cause);
    }
  }

  /** Shakes hands in memory, and says what went wrong. */
  private @Nullable String dialSelf(SslContext dialler, String host, boolean asNode) {
    var near = new EmbeddedChannel(dialler.newHandler(ByteBufAllocator.DEFAULT, host, 1));
    var far = new EmbeddedChannel(requireNonNull(accepting).newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (pass(near, far) || pass(far, near)) {
        near.runPendingTasks();
      }
      return !asNode || (Tls.peerIsNode(near) && Tls.peerIsNode(far))
          ? null
          : "it needs OU=" + Tls.NODE_UNIT + " in its subject, and both server and client use";
    } catch (DecoderException failure) {
      return String.valueOf(requireNonNullElse(failure.getCause(), failure).getMessage());
    } finally {
      for (EmbeddedChannel end : List.of(near, far)) {
        var unused =
            end.pipeline().close(); // The channel's own close would throw the failure again.
        end.releaseOutbound();
      }
    }
  }

  private static boolean pass(EmbeddedChannel from, EmbeddedChannel to) {
    Object bytes = from.readOutbound();
    if (bytes != null) {
      to.writeInbound(bytes);
    }
    return bytes != null;
  }

  /** Netty checks the host by default too, but a system property can turn that off. */
  private static SslContextBuilder forDialling() {
    return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
  }

  private static SslContext build(SslContextBuilder builder, List<X509Certificate> authorities)
      throws SSLException {
    return builder.trustManager(authorities).protocols("TLSv1.3", "TLSv1.2").build();
  }

  /** PEM is ASCII, and what lies around its blocks may be in any encoding. */
  private static String pemText(byte[] contents) {
    return TextFiles.stripLines(new String(contents, ISO_8859_1));
  }

  private static InputStream streamOf(String pem) {
    return new ByteArrayInputStream(pem.getBytes(ISO_8859_1));
  }

  static List<X509Certificate> certificatesIn(Path file, byte[] contents) throws IOException {
    // A file may hold a key beside its certificates, which the JDK's parser would refuse.
    String pem = pemText(contents);
    List<X509Certificate> found = new ArrayList<>();
    try {
      for (Matcher block = PEM_CERTIFICATE.matcher(pem); block.find(); ) {
        var bytes = streamOf(block.group());
        found.add(
            (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(bytes));
      }
    } catch (CertificateException unreadable) {
      throw new SSLException(
          file + " holds a damaged certificate: " + unreadable.getMessage(), unreadable);
    }
    if (found.isEmpty()) {
      throw new SSLException(file + " holds no certificate" + IN_PEM_FORM);
    }
    return found;
  }
}
