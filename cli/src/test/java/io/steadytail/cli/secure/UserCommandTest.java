package io.steadytail.cli.secure;

import static io.steadytail.server.security.Users.Match.CURRENT;
import static io.steadytail.server.security.Users.Match.NEITHER;
import static io.steadytail.server.security.Users.Match.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cli.Steadytail;
import io.steadytail.protocol.net.Rights;
import io.steadytail.server.security.SecretFiles;
import io.steadytail.server.security.Users;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UserCommandTest {
  private static final String FIRST = "the first password";

  @TempDir Path dir;

  @BeforeEach
  void addUser() throws IOException {
    Files.writeString(dir.resolve("password"), FIRST + "\n");
    assertThat(user("write")).isZero();
  }

  @Test
  void runningItAgainChangesThePasswordButNeverDropsOneUnasked() throws IOException {
    assertThat(user("write")).isZero();
    String second = password();
    assertThat(user("write")).isOne();
    assertThat(password()).isEqualTo(second).isNotEqualTo(FIRST);
    assertThat(users().match("matcher", FIRST)).isEqualTo(OLD);

    assertThat(user("write", "--retire-old")).isZero();
    assertThat(password()).isEqualTo(second);
    assertThat(users().match("matcher", second)).isEqualTo(CURRENT);
    assertThat(users().match("matcher", FIRST)).isEqualTo(NEITHER);
  }

  @Test
  void aChangeOfRightsKeepsThePassword() throws IOException {
    assertThat(user("read")).isZero();
    assertThat(password()).isEqualTo(FIRST);
    assertThat(users().rightsOf("matcher")).isEqualTo(Rights.READ);
    assertThat(users().hasOldPassword("matcher")).isFalse();
  }

  @Test
  void aChosenPasswordCanReplaceTheOldOneAtOnce() throws IOException {
    Files.writeString(dir.resolve("password"), "a chosen one");
    assertThat(user("write", "--retire-old")).isZero();
    assertThat(users().match("matcher", "a chosen one")).isEqualTo(CURRENT);
    assertThat(users().hasOldPassword("matcher")).isFalse();
  }

  private int user(String... words) {
    var start =
        Stream.of(
            "user",
            "--users=" + dir.resolve("users"),
            "--password-file=" + dir.resolve("password"),
            "matcher");
    return Steadytail.commandLine()
        .execute(Stream.concat(start, Stream.of(words)).toArray(String[]::new));
  }

  private String password() throws IOException {
    return SecretFiles.readPassword(dir.resolve("password"));
  }

  private Users users() throws IOException {
    return Users.read(dir.resolve("users"));
  }
}
