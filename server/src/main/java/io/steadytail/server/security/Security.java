package io.steadytail.server.security;

import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.AccessMode;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What guards a listening port. TLS and users come together or not at all: without certificates
 * nodes could not be told from clients, and without users any client could do anything.
 */
public record Security(@Nullable Tls tls, Authenticator authenticator) {
  public static final Security OFF = new Security(null, Authenticator.OPEN);

  public static Security load(Path authority, Path certificate, Path key, Path users)
      throws IOException {
    for (Path file : List.of(authority, certificate, key)) {
      file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
    }
    try {
      return new Security(
          Tls.serving(authority, certificate, key), new PasswordCheck(Users.read(users)));
    } catch (IllegalArgumentException unreadable) {
      throw new IOException(unreadable.getMessage(), unreadable);
    }
  }

  /**
   * The address to listen on.
   *
   * @param remedy what to tell the operator if it is beyond loopback, unguarded and not allowed
   */
  public InetSocketAddress address(String host, int port, boolean allowInsecure, String remedy)
      throws IOException {
    InetAddress address = InetAddress.getAllByName(host)[0];
    if (tls == null && !allowInsecure && !address.isLoopbackAddress()) {
      throw new IOException(
          "refusing to listen on " + host + " without TLS and credentials: " + remedy);
    }
    return new InetSocketAddress(address, port);
  }
}
