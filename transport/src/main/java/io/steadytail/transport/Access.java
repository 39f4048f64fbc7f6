package io.steadytail.transport;

import io.steadytail.core.TextFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How a process secures the connections that it opens, and who it says it is. */
public final class Access {
  public static final Access PLAIN = new Access(null, (Credentials) null);

  private final @Nullable Tls tls;
  private final @Nullable Supplier<Credentials> signIn;

  public Access(@Nullable Tls tls, @Nullable Credentials credentials) {
    this(credentials == null ? null : () -> credentials, tls);
    if (credentials != null) {
      checked(credentials);
    }
  }

  private Access(@Nullable Supplier<Credentials> signIn, @Nullable Tls tls) {
    this.tls = tls;
    this.signIn = signIn;
  }

  /**
   * Asks for the credentials before each connection, on a thread that may block. If that throws,
   * the connection is tried again later.
   */
  public static Access asking(@Nullable Tls tls, Supplier<Credentials> credentials) {
    return new Access(credentials, tls);
  }

  /** The password is the first line of a file, which is read before each connection. */
  public static Access withPasswordFile(@Nullable Tls tls, String user, Path file) {
    try {
      var credentials =
          new Reloaded<>(List.of(file), () -> checked(new Credentials(user, passwordIn(file))));
      return asking(tls, credentials::refresh);
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  /** The same user, trusting other authorities. */
  public Access over(Tls other) {
    return new Access(signIn, other);
  }

  public @Nullable Tls tls() {
    return tls;
  }

  /** It may block. */
  public @Nullable Credentials credentials() {
    return signIn == null ? null : checked(signIn.get());
  }

  private static String passwordIn(Path file) throws IOException {
    return TextFiles.readVerbatim(file)
        .lines()
        .findFirst()
        .filter(line -> !line.isEmpty())
        .orElseThrow(() -> new IOException(file + " has no password on its first line"));
  }

  private static Credentials checked(Credentials credentials) {
    if (!credentials.fitHandshake()) {
      throw new IllegalArgumentException(
          "a user name or password is longer than " + Credentials.MAX_BYTES + " bytes");
    }
    return credentials;
  }
}
