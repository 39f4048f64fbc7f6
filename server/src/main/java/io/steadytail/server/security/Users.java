package io.steadytail.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.core.TextFiles;
import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The users file. Each line has a name, then read, write or admin, then a password's hash. During a
 * change of password the old one's follows.
 */
public final class Users {
  /** A user never has {@link Rights#NODE}: only a certificate proves that. */
  private record User(Rights rights, List<PasswordHash> passwords) {}

  /** Which of a user's passwords a text is. */
  public enum Match {
    CURRENT,
    OLD,
    NEITHER
  }

  /** Tells a file whose last user was removed from one whose copying failed. */
  private static final String NOBODY = "nobody may sign in";

  private final Map<String, User> byName = new TreeMap<>();
  private boolean saysNobody;

  /** Errors name the line but never quote it, since it may hold a password. */
  public static Users read(Path file) throws IOException {
    var users = new Users();
    List<String> lines = TextFiles.read(file).lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      try {
        users.readLine(lines.get(i).strip());
      } catch (IllegalArgumentException bad) {
        throw new IOException(file + ", line " + (i + 1) + ": " + bad.getMessage(), bad);
      }
    }
    return users;
  }

  /** One writer. It is also {@code default}, for clients that send a password and no name. */
  static Users only(String name, List<String> passwords) {
    var users = new Users();
    var user = new User(Rights.WRITE, passwords.stream().map(PasswordHash::of).toList());
    users.byName.put(name, user);
    users.byName.put("default", user);
    return users;
  }

  private void readLine(String line) {
    if (line.isEmpty() || line.startsWith("#")) {
      return;
    }
    if (line.equals(NOBODY)) {
      saysNobody = true;
      return;
    }
    String[] fields = line.split("\\s+", -1);
    if (fields.length != 3 && fields.length != 4) {
      throw new IllegalArgumentException("expected a name, rights and a password's hash");
    }
    var user =
        new User(
            rightsNamed(fields[1]), Stream.of(fields).skip(2).map(PasswordHash::parse).toList());
    if (byName.put(fields[0], user) != null) {
      throw new IllegalArgumentException("this user has an earlier line too");
    }
  }

  /** Adds a user, or changes one. A password that is replaced becomes the old one. */
  public void put(String name, String rights, String password) {
    if (!name.matches("[\\w.@-]{1,64}")) {
      throw new IllegalArgumentException("a user's name is up to 64 letters, digits and ._@-");
    }
    if (PasswordHash.unpadded(password).getBytes(UTF_8).length < 8
        || password.getBytes(UTF_8).length > Credentials.MAX_BYTES) {
      throw new IllegalArgumentException("a password has 8 to " + Credentials.MAX_BYTES + " bytes");
    }
    Rights given = rightsNamed(rights);
    User before = byName.get(name);
    List<PasswordHash> passwords =
        before == null
            ? List.of(PasswordHash.of(password))
            : switch (match(name, password)) {
              case CURRENT -> before.passwords();
              case OLD -> before.passwords().reversed();
              case NEITHER -> List.of(PasswordHash.of(password), before.passwords().getFirst());
            };
    byName.put(name, new User(given, passwords));
  }

  public Match match(String name, String password) {
    List<PasswordHash> passwords = passwordsOf(name);
    for (int i = 0; i < passwords.size(); i++) {
      if (passwords.get(i).matches(password)) {
        return i == 0 ? Match.CURRENT : Match.OLD;
      }
    }
    return Match.NEITHER;
  }

  public boolean hasOldPassword(String name) {
    return passwordsOf(name).size() > 1;
  }

  public void retireOldPassword(String name) {
    byName.computeIfPresent(
        name, (_, user) -> new User(user.rights(), user.passwords().subList(0, 1)));
  }

  /** Null if there is no such user. */
  public @Nullable Rights rightsOf(String name) {
    User user = byName.get(name);
    return user == null ? null : user.rights();
  }

  List<PasswordHash> passwordsOf(String name) {
    User user = byName.get(name);
    return user == null ? List.of() : user.passwords();
  }

  /** Whether the file neither names a user nor says that there is none. */
  boolean isBlank() {
    return byName.isEmpty() && !saysNobody;
  }

  public boolean remove(String name) {
    return byName.remove(name) != null;
  }

  public void write(Path file) throws IOException {
    var text = new StringBuilder(byName.isEmpty() ? NOBODY + "\n" : "");
    byName.forEach(
        (name, user) -> {
          String rights = user.rights().name().toLowerCase(Locale.ROOT);
          text.append(name).append(' ').append(rights);
          user.passwords().forEach(hash -> text.append(' ').append(hash.encoded()));
          text.append('\n');
        });
    SecretFiles.update(file, text.toString());
  }

  public static Rights rightsNamed(String name) {
    return switch (name) {
      case "read" -> Rights.READ;
      case "write" -> Rights.WRITE;
      case "admin" -> Rights.ADMIN;
      default -> throw new IllegalArgumentException("rights are read, write or admin");
    };
  }
}
