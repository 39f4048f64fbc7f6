package io.steadytail.cli;

import io.steadytail.server.security.Security;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Hosts;
import io.steadytail.transport.Listener;
import io.steadytail.transport.Sockets;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a gateway listens, and whom it lets in. */
public final class ListenOptions {
  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      description = "The address to listen on (default: 127.0.0.1).")
  private String host = "127.0.0.1";

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description = "Serve TLS with this certificate.")
  private @Nullable Path certificate;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "The certificate's key.")
  private @Nullable Path key;

  @Option(
      names = "--users",
      paramLabel = "FILE",
      description = "The users who may connect (default: only the gateway's own --user).")
  private @Nullable Path users;

  @Option(
      names = "--allow-insecure",
      description = "Listen beyond loopback without TLS and credentials.")
  private boolean allowInsecure;

  @Option(
      names = "--allow-anonymous",
      description = "Lend the rights of --user to clients that don't sign in.")
  private boolean allowAnonymous;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Serve /metrics, /health and /ready on this port.")
  private @Nullable Integer httpPort;

  @Option(
      names = "--http-host",
      paramLabel = "ADDRESS",
      description =
          "The address of that port, which has no TLS and no sign-in (default: 127.0.0.1).")
  private String httpHost = "127.0.0.1";

  public Optional<InetSocketAddress> httpAddress() throws IOException {
    return httpPort == null
        ? Optional.empty()
        : Optional.of(new InetSocketAddress(Hosts.toListenOn(httpHost), httpPort));
  }

  public String host() {
    return host;
  }

  /** {@code own} is what the gateway signs in with, or null if the cluster has no users. */
  public Security security(@Nullable Credentials own, @Nullable Path passwordFile)
      throws IOException {
    if ((certificate == null) != (key == null) || (certificate != null && users == null)) {
      throw new CommandFailure("TLS needs all of --tls-certificate, --tls-key and --users");
    } else if (users == null) {
      return own == null ? Security.OFF : Security.plain(own, passwordFile, allowAnonymous);
    } else if (allowAnonymous) {
      throw new CommandFailure("give --users or --allow-anonymous, not both");
    }
    // No node dials a gateway, so it has no authority to trust.
    return Security.load(
        certificate == null || key == null ? null : Tls.serving(certificate, certificate, key),
        users);
  }

  public Listener open(
      Security security, int port, List<Listener.Front> fronts, Consumer<Throwable> onFatal)
      throws IOException {
    return Listener.open(
        address(security, port),
        security.tls(),
        security.authenticator(),
        Map.of(),
        fronts,
        onFatal);
  }

  /** Fails now, for what would otherwise show only after the warm-up. */
  public void requireFreePorts(Security security, int port) throws IOException {
    Sockets.requireFree(address(security, port), "can't listen on " + host + ":" + port);
    Optional<InetSocketAddress> http = httpAddress();
    if (http.isPresent()) {
      Sockets.requireFree(http.get(), "cannot listen on HTTP port " + httpPort);
    }
  }

  private InetSocketAddress address(Security security, int port) throws IOException {
    String remedy = "give --tls-certificate, --tls-key and --users, or --allow-insecure";
    return security.address(host, port, allowInsecure, remedy);
  }
}
