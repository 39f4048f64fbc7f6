package io.steadytail.cli.migrate;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.steadytail.cli.CommandFailure;
import io.steadytail.core.TextFiles;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;

/** Which Redis a command uses, and as whom. */
final class RedisOptions {
  private static final String FORM = "redis[s]://[USER@]HOST[:PORT][/DB]";
  private static final String PASSWORD_VARIABLE = "REDISCLI_AUTH";
  private static final int TIMEOUT_MILLIS = 30_000;
  private static final int PROBING_TIMEOUT_MILLIS = 2_000;

  /** {@link URI} finds no host in a name with an underscore, as containers' often have. */
  private static final Pattern SERVER =
      Pattern.compile("((?<user>.*)@)?(?<host>[\\w.-]+|\\[.+])(:(?<port>\\d{1,5})?)?");

  @Parameters(paramLabel = "URL", description = "The Redis: " + FORM + ", or HOST:PORT.")
  private String url = "";

  @Option(
      names = "--redis-password-file",
      paramLabel = "FILE",
      description = "Holds its password (default: $" + PASSWORD_VARIABLE + ").")
  private @Nullable Path passwordFile;

  @Option(
      names = "--redis-tls-ca",
      paramLabel = "FILE",
      description = "The authority to trust for rediss:// (default: the JDK's).")
  private @Nullable Path authority;

  HostAndPort address() {
    Matcher server = serverOf(source());
    return new HostAndPort(
        server.group("host"), Integer.parseInt(Objects.toString(server.group("port"), "6379")));
  }

  int database() {
    String path = source().getPath();
    return path.length() > 1 ? Integer.parseInt(path.substring(1)) : 0;
  }

  JedisClientConfig config() throws IOException {
    return config(TIMEOUT_MILLIS);
  }

  /** For short questions to servers that may be dead. */
  JedisClientConfig probingConfig() throws IOException {
    return config(PROBING_TIMEOUT_MILLIS);
  }

  private JedisClientConfig config(int timeoutMillis) throws IOException {
    URI source = source();
    String user = serverOf(source).group("user");
    String password =
        passwordFile == null
            ? System.getenv(PASSWORD_VARIABLE)
            : TextFiles.read(passwordFile).lines().findFirst().orElse("");
    if (password == null && user != null) {
      throw new CommandFailure("a user needs --redis-password-file or $" + PASSWORD_VARIABLE);
    }
    var config =
        DefaultJedisClientConfig.builder()
            .serverDefaultProtocol()
            .timeoutMillis(timeoutMillis)
            .database(database())
            .user(user)
            .password(password);
    if (source.getScheme().equals("rediss")) {
      var tls = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      var trusting =
          (JdkSslContext)
              (authority == null ? tls : tls.trustManager(Tls.certificatesIn(authority))).build();
      var checkingHost = new SSLParameters();
      checkingHost.setEndpointIdentificationAlgorithm("HTTPS");
      config
          .ssl(true)
          .sslSocketFactory(trusting.context().getSocketFactory())
          .sslParameters(checkingHost);
    } else if (authority != null) {
      throw new CommandFailure("--redis-tls-ca needs a source that starts with rediss://");
    }
    return config.build();
  }

  /** Errors never quote the URL, since it may hold a password. */
  private URI source() {
    try {
      var source = new URI(url.contains("://") ? url : "redis://" + url);
      if (Objects.toString(serverOf(source).group("user"), "").contains(":")) {
        throw new CommandFailure(
            "others can see a password in a URL; give --redis-password-file or $"
                + PASSWORD_VARIABLE);
      } else if (Objects.toString(source.getScheme()).matches("rediss?")
          && source.getQuery() == null
          && source.getPath().matches("/?|/[0-9]{1,9}")) {
        return source;
      }
    } catch (URISyntaxException _) {
      // It is as wrong as any other form.
    }
    throw new CommandFailure("the source must be " + FORM);
  }

  private static Matcher serverOf(URI source) {
    Matcher server = SERVER.matcher(Objects.toString(source.getAuthority(), ""));
    if (!server.matches()) {
      throw new CommandFailure("the source must be " + FORM);
    }
    return server;
  }
}
