package io.steadytail.cli;

import io.steadytail.transport.Access;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Tls;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whom a command trusts, and who it says it is. A password is never an argument. */
public final class SignInOptions {
  private static final String PASSWORD_VARIABLE = "STEADYTAIL_PASSWORD";

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "Use TLS, and trust this authority's certificate.")
  private @Nullable Path authority;

  @Option(names = "--user", paramLabel = "NAME", description = "The user to sign in as.")
  private @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Holds the user's password (default: $" + PASSWORD_VARIABLE + ").")
  private @Nullable Path passwordFile;

  /** For a second cluster, whose options have other names. */
  public static SignInOptions of(
      @Nullable Path authority, @Nullable String user, @Nullable Path passwordFile) {
    var options = new SignInOptions();
    options.authority = authority;
    options.user = user;
    options.passwordFile = passwordFile;
    return options;
  }

  /** What the options say, and {@code usual} for what they leave out. */
  public Access access(Access usual) {
    if (user == null && passwordFile != null) {
      throw new CommandFailure("--password-file needs --user");
    }
    Access access = user == null ? usual : signIn(usual.tls(), user);
    if (authority != null) {
      access = access.over(Tls.trusting(authority));
    }
    if (access.tls() == null && access.credentials() != null) {
      throw new CommandFailure("--user needs --tls-ca, so that the password is not sent in clear");
    }
    return access;
  }

  /** Null if the password comes from elsewhere. */
  @Nullable Path passwordFile(@Nullable Path usual) {
    return user == null ? usual : passwordFile;
  }

  private Access signIn(@Nullable Tls tls, String name) {
    if (passwordFile != null) {
      return Access.withPasswordFile(tls, name, passwordFile);
    }
    String password = System.getenv(PASSWORD_VARIABLE);
    if (password == null) {
      throw new CommandFailure("--user needs --password-file or $" + PASSWORD_VARIABLE);
    }
    return new Access(tls, new Credentials(name, password));
  }
}
