package io.steadytail.server.security;

import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Hosts;
import io.steadytail.transport.Reloaded;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * What guards a listening port. On a node, TLS and users come together or not at all: without
 * certificates nodes could not be told from clients, and without users any client could do
 * anything. It follows its files for the life of the process.
 */
public final class Security {
  public static final Security OFF = new Security(null, Authenticator.OPEN);

  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  private final @Nullable Tls tls;
  private final Authenticator authenticator;
  private volatile boolean refusesFiles;

  private Security(@Nullable Tls tls, Authenticator authenticator) {
    this.tls = tls;
    this.authenticator = authenticator;
  }

  /** For the users in a file. Only a gateway may do without TLS. */
  public static Security load(@Nullable Tls tls, Path users) throws IOException {
    return following(tls, new Reloaded<>(List.of(users), () -> readSome(users)), null);
  }

  /**
   * A gateway's port without TLS, for those who know the password that it signs in with itself. The
   * cluster holds them to that user's rights.
   *
   * @param passwordFile where that came from, if anywhere. Its second line may hold an old
   *     password, unless it is a pipe.
   * @param anonymous whether clients get in without it, too. A wrong password is still refused.
   */
  public static Security plain(Credentials own, @Nullable Path passwordFile, boolean anonymous)
      throws IOException {
    Reloaded<Users> users =
        passwordFile == null || Reloaded.isPipe(passwordFile)
            ? new Reloaded<>(List.of(), () -> Users.only(own.user(), List.of(own.password())))
            : new Reloaded<>(
                List.of(passwordFile),
                () -> Users.only(own.user(), SecretFiles.readPasswords(passwordFile)));
    return following(null, users, anonymous ? Rights.WRITE : null);
  }

  public @Nullable Tls tls() {
    return tls;
  }

  public Authenticator authenticator() {
    return authenticator;
  }

  /** Whether some file has changed into one that can't be used, so that the earlier one holds. */
  public boolean refusesFiles() {
    return refusesFiles;
  }

  private static Security following(
      @Nullable Tls tls, Reloaded<Users> users, @Nullable Rights anonymous) {
    var check = new PasswordCheck(users.get(), anonymous);
    var security = new Security(tls, check);
    Thread.ofPlatform().name("security-files").daemon().start(() -> security.follow(users, check));
    return security;
  }

  private void follow(Reloaded<Users> users, PasswordCheck check) {
    while (true) {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
      boolean tlsWorks = tls == null || tls.refresh();
      check.replace(users.refresh());
      refusesFiles = !tlsWorks || users.isRefused();
    }
  }

  /** An empty file is far more likely to be a failed copy than a wish to lock everyone out. */
  private static Users readSome(Path file) throws IOException {
    Users users = Users.read(file);
    if (users.isBlank()) {
      throw new IOException(file + " names no user");
    }
    return users;
  }

  /**
   * The address to listen on.
   *
   * @param remedy what to tell the operator if it is beyond loopback, unguarded and not allowed
   */
  public InetSocketAddress address(String host, int port, boolean allowInsecure, String remedy)
      throws IOException {
    InetAddress address = Hosts.toListenOn(host);
    if (tls == null && !allowInsecure && !address.isLoopbackAddress()) {
      throw new IOException(
          "refusing to listen on " + host + " without TLS and credentials: " + remedy);
    }
    return new InetSocketAddress(address, port);
  }
}
