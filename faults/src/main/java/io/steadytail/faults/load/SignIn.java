package io.steadytail.faults.load;

import io.steadytail.transport.Access;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * How the clients reach the nodes: with TLS and a user, or with neither. The files are read for
 * each connection.
 */
public record SignIn(Access access, @Nullable Path authorities) {
  public static final SignIn NONE = new SignIn(Access.PLAIN, null);

  public static SignIn of(Path authorities, String user, Path passwordFile) throws IOException {
    return new SignIn(
        Access.withPasswordFile(Tls.trusting(authorities), user, passwordFile), authorities);
  }

  Socket secure(Socket socket) throws IOException {
    if (authorities == null) {
      return socket;
    }
    try (InputStream pem = Files.newInputStream(authorities)) {
      var trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate one : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        trusted.setCertificateEntry("ca-" + trusted.size(), one);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory().createSocket(socket, null, socket.getPort(), true);
    } catch (GeneralSecurityException e) {
      throw new IOException("can't trust " + authorities, e);
    }
  }
}
