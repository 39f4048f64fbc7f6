package io.steadytail.cli;

import io.steadytail.server.security.Security;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Listener;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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

  @Option(names = "--users", paramLabel = "FILE", description = "The users who may connect.")
  private @Nullable Path users;

  @Option(
      names = "--allow-insecure",
      description = "Listen beyond loopback without TLS and credentials.")
  private boolean allowInsecure;

  private @Nullable Security security;

  public String host() {
    return host;
  }

  public Authenticator authenticator() throws IOException {
    return security().authenticator();
  }

  public Listener open(int port, List<Listener.Front> fronts, Consumer<Throwable> onFatal)
      throws IOException {
    String remedy = "give --tls-certificate, --tls-key and --users, or --allow-insecure";
    InetSocketAddress address = security().address(host, port, allowInsecure, remedy);
    return Listener.open(address, security().tls(), authenticator(), Map.of(), fronts, onFatal);
  }

  private Security security() throws IOException {
    if (security != null) {
      return security;
    }
    if (certificate != null && key != null && users != null) {
      // No node dials a gateway, so it has no authority to trust.
      security = Security.load(certificate, certificate, key, users);
    } else if (certificate == null && key == null && users == null) {
      security = Security.OFF;
    } else {
      throw new CommandFailure("--tls-certificate, --tls-key and --users go together");
    }
    return security;
  }
}
