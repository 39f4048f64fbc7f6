package io.steadytail.cli.secure;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.linux.FolderLock;
import io.steadytail.protocol.net.Rights;
import io.steadytail.server.security.RandomPasswords;
import io.steadytail.server.security.SecretFiles;
import io.steadytail.server.security.Users;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Edits a users file. */
@Command(
    name = "user",
    description = "Add, change or remove a user in a users file.",
    footer =
        "%nRun it again to change a password. The old one works too until --retire-old.%nNodes and gateways notice within 2 s that their copy of the file has changed.")
public final class UserCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "NAME")
  private String name = "";

  @Parameters(
      index = "1",
      paramLabel = "RIGHTS",
      description = "read, write or admin; none removes the user.")
  private String rights = "";

  @Option(names = "--users", paramLabel = "FILE", description = "The file (default: users).")
  private Path file = Path.of("users");

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description =
          "Holds the password. If it doesn't exist, or nothing else would change, a random one is written to it.")
  private @Nullable Path passwordFile;

  @Option(names = "--retire-old", description = "Stop accepting the user's previous password.")
  private boolean retireOld;

  @Override
  public Integer call() throws IOException {
    Path real = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
    try (var _ = FolderLock.take(real.resolveSibling("."))) {
      edit();
    }
    return 0;
  }

  private void edit() throws IOException {
    if (rights.equals("none")) {
      Users users = Users.read(file);
      if (!users.remove(name)) {
        throw new CommandFailure(file + " has no user " + name);
      }
      users.write(file);
      System.out.println("Removed " + name + " from " + file);
      return;
    }
    Users users = Files.exists(file) ? Users.read(file) : new Users();
    Rights before = users.rightsOf(name);
    if (passwordFile == null && retireOld && before == Users.rightsNamed(rights)) {
      retire(users);
    } else if (passwordFile == null) {
      throw new CommandFailure("give --password-file; a new file gets a random password");
    } else if (before == null) {
      put(file, name, rights, passwordFile);
      System.out.println("Saved " + name + " in " + file + "; the password is in " + passwordFile);
    } else {
      change(users, before != Users.rightsNamed(rights), passwordFile);
    }
  }

  private void change(Users users, boolean newRights, Path passwordFile) throws IOException {
    String given = Files.exists(passwordFile) ? SecretFiles.readPassword(passwordFile) : null;
    Users.Match match = given == null ? Users.Match.NEITHER : users.match(name, given);
    boolean midChange = users.hasOldPassword(name);
    boolean keeps = match == Users.Match.CURRENT && (newRights || retireOld);
    if (midChange && !keeps && !retireOld && match != Users.Match.OLD) {
      throw new CommandFailure(
          name
              + " has two passwords already. Once no client uses the older, run this with --retire-old");
    }
    boolean draws = given == null || (match == Users.Match.CURRENT && !keeps);
    String password = given == null || draws ? RandomPasswords.draw() : given;
    users.put(name, rights, password);
    if (draws) {
      SecretFiles.update(passwordFile, password + "\n");
    }
    if (newRights) {
      System.out.println(name + " now has the rights: " + rights);
    }
    System.out.println(
        keeps
            ? "The password stays the one in " + passwordFile
            : "Changed the password of " + name + " to the one now in " + passwordFile);
    if (retireOld) {
      retire(users);
    } else {
      users.write(file);
      if (users.hasOldPassword(name)) {
        System.out.println("The old password works too, until you run this with --retire-old");
      }
    }
  }

  private void retire(Users users) throws IOException {
    boolean had = users.hasOldPassword(name);
    users.retireOldPassword(name);
    users.write(file);
    System.out.println(
        had
            ? "Retired the old password of " + name + " in " + file
            : name + " has no old password");
  }

  /** Gives a user the password in a file, and first makes that file if need be. */
  public static void put(Path file, String name, String rights, Path passwordFile)
      throws IOException {
    Users users = Files.exists(file) ? Users.read(file) : new Users();
    boolean chosen = Files.exists(passwordFile);
    String password = chosen ? SecretFiles.readPassword(passwordFile) : RandomPasswords.draw();
    users.put(name, rights, password);
    if (!chosen) {
      SecretFiles.update(passwordFile, password + "\n");
    }
    users.write(file);
  }
}
