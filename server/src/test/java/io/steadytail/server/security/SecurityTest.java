package io.steadytail.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
  @TempDir Path folder;

  @Test
  void onlyTheRightPasswordGivesAUsersRights() throws IOException {
    Path file = folder.resolve("users");
    var users = new Users();
    users.put("matcher", "read", "open sesame");
    users.write(file);
    assertThat(Files.readString(file)).doesNotContain("sesame");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");

    var check = new PasswordCheck(Users.read(file), null);
    var right = new Credentials("matcher", "open sesame");
    assertThat(check.anonymous()).isNull();
    assertThat(check.authenticate(right).join()).contains(Rights.READ);
    assertThat(check.authenticate(right).resultNow()).contains(Rights.READ);
    assertThat(check.authenticate(new Credentials("matcher", "")).join()).isEmpty();
    assertThat(check.authenticate(new Credentials("other", "open sesame")).join()).isEmpty();
    assertThat(right.toString()).doesNotContain("sesame");
  }

  @Test
  void clientsThatRetryAnOldPasswordCostOneSlowHashBetweenThem() {
    var right = new Credentials("matcher", "the new password");
    var old = new Credentials("matcher", "the old password");
    var hashes = new ArrayDeque<Runnable>();
    var check =
        new PasswordCheck(Users.only(right.user(), List.of(right.password())), null, hashes::add);

    var early = Stream.generate(() -> check.authenticate(old)).limit(400).toList();
    assertThat(hashes).hasSize(1);
    hashes.remove().run();
    var late = Stream.generate(() -> check.authenticate(old)).limit(400).toList();
    var welcome = check.authenticate(right);
    assertThat(hashes).hasSize(1);
    hashes.remove().run();

    assertThat(welcome.resultNow()).contains(Rights.WRITE);
    assertThat(Stream.concat(early.stream(), late.stream())).allMatch(no -> no.join().isEmpty());
  }

  @Test
  void replacedUsersOverruleRememberedVerdictsAndChecksUnderWay() {
    var old = new Credentials("matcher", "the old password");
    var fresh = new Credentials("matcher", "the new password");
    var hashes = new ArrayDeque<Runnable>();
    var check =
        new PasswordCheck(Users.only("matcher", List.of(old.password())), null, hashes::add);
    var passed = check.authenticate(old);
    var refused = check.authenticate(fresh);
    hashes.remove().run();
    hashes.remove().run();
    assertThat(passed.join()).isPresent();
    assertThat(refused.join()).isEmpty();
    var underWay = check.authenticate(new Credentials("default", old.password()));

    check.replace(Users.only("matcher", List.of(fresh.password())));
    var later = Stream.of(old, fresh).map(check::authenticate).toList();
    hashes.forEach(Runnable::run);
    assertThat(underWay.join()).isEmpty();
    assertThat(later.getFirst().join()).isEmpty();
    assertThat(later.getLast().join()).isPresent();
  }

  @Test
  void aSignInStandsUntilItsRightsAreTakenAwayAndNotAgainAfter() {
    var check = new PasswordCheck(matcher("write"), null);
    var standing = check.standing("matcher", Rights.WRITE);
    check.replace(matcher("admin"));
    assertThat(standing.getAsBoolean()).isTrue();
    check.replace(matcher("read"));
    assertThat(check.standing("matcher", Rights.WRITE).getAsBoolean()).isFalse();
    check.replace(matcher("write"));
    assertThat(standing.getAsBoolean()).isFalse();
  }

  private static Users matcher(String rights) {
    var users = new Users();
    users.put("matcher", rights, "open sesame");
    return users;
  }

  @Test
  void noUserCanBeANode() {
    assertThatThrownBy(() -> new Users().put("spy", "node", "password"))
        .hasMessageContaining("read, write or admin");
  }

  @Test
  void aPlainPasswordInTheFileIsRefusedAndNotRepeated() throws IOException {
    Path file = Files.writeString(folder.resolve("users"), "# users\nmatcher read hunter2\n");
    assertThatThrownBy(() -> Users.read(file))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void onlyLoopbackIsOpenWithoutSecurityUnlessThatIsAllowedByName() throws IOException {
    assertThat(Security.OFF.address("localhost", 1, false, "").getPort()).isEqualTo(1);
    assertThat(Security.OFF.address("0.0.0.0", 1, true, "").getPort()).isEqualTo(1);
    assertThatThrownBy(() -> Security.OFF.address("0.0.0.0", 1, false, "do this"))
        .hasMessage("refusing to listen on 0.0.0.0 without TLS and credentials: do this");
  }
}
