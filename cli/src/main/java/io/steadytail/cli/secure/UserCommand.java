package io.steadytail.cli.secure;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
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
    footer = "%nNodes and gateways read the file when they start.")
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
      description = "Holds the password. If it doesn't exist, a random one is written to it.")
  private @Nullable Path passwordFile;

  @Override
  public Integer call() throws IOException {
    if (rights.equals("none")) {
      Users users = Users.read(file);
      if (!users.remove(name)) {
        throw new CommandFailure(file + " has no user " + name);
      }
      users.write(file);
      System.out.println("Removed " + name + " from " + file);
    } else if (passwordFile == null) {
      throw new CommandFailure("give --password-file; a new file gets a random password");
    } else {
      put(file, name, rights, passwordFile);
      System.out.println("Saved " + name + " in " + file + "; the password is in " + passwordFile);
    }
    return 0;
  }

  public static void put(Path file, String name, String rights, Path passwordFile)
      throws IOException {
    Users users = Files.exists(file) ? Users.read(file) : new Users();
    boolean chosen = Files.exists(passwordFile);
    String password = chosen ? SecretFiles.readPassword(passwordFile) : SecretFiles.newPassword();
    users.put(name, rights, password);
    if (!chosen) {
      SecretFiles.write(passwordFile, password + "\n");
    }
    users.write(file);
  }
}
