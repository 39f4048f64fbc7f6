package io.steadytail.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.protocol.net.Rights;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.process.Shell;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Visitor;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecurityTest {
  private static final Visitor HERE = new Visitor(InetAddress.getLoopbackAddress(), () -> false);
  private static final Credentials MATCHER = new Credentials("matcher", "open sesame");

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
    assertThat(check.authenticate(right, HERE).join()).contains(Rights.READ);
    assertThat(check.authenticate(right, HERE).resultNow()).contains(Rights.READ);
    assertThat(check.authenticate(new Credentials("matcher", ""), HERE).join()).isEmpty();
    assertThat(check.authenticate(new Credentials("other", "open sesame"), HERE).join()).isEmpty();
    assertThat(right.toString()).doesNotContain("sesame");
  }

  @Test
  void clientsThatRetryAnOldPasswordCostOneSlowHashBetweenThem() {
    var right = new Credentials("matcher", "the new password");
    var old = new Credentials("matcher", "the old password");
    var hashes = new ArrayDeque<Runnable>();
    var check =
        new PasswordCheck(Users.only(right.user(), List.of(right.password())), null, hashes::add);

    var early = Stream.generate(() -> check.authenticate(old, HERE)).limit(400).toList();
    assertThat(hashes).hasSize(1);
    hashes.remove().run();
    var late = Stream.generate(() -> check.authenticate(old, HERE)).limit(400).toList();
    var welcome = check.authenticate(right, HERE);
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
    var passed = check.authenticate(old, HERE);
    var refused = check.authenticate(fresh, HERE);
    hashes.remove().run();
    hashes.remove().run();
    assertThat(passed.join()).isPresent();
    assertThat(refused.join()).isEmpty();
    var underWay = check.authenticate(new Credentials("default", old.password()), HERE);

    check.replace(Users.only("matcher", List.of(fresh.password())));
    var later = Stream.of(old, fresh).map(each -> check.authenticate(each, HERE)).toList();
    while (!hashes.isEmpty()) {
      hashes.remove().run();
    }
    assertThat(underWay.join()).isEmpty();
    assertThat(later.getFirst().join()).isEmpty();
    assertThat(later.getLast().join()).isPresent();
  }

  @Test
  void aSignInStandsUntilItsRightsAreTakenAwayAndNotAgainAfter() {
    var check = new PasswordCheck(matcher("write"), null);
    assertThat(check.authenticate(MATCHER, HERE).join()).isPresent();
    var standing = check.standing(MATCHER, Rights.WRITE);
    check.replace(matcher("admin"));
    assertThat(standing.getAsBoolean()).isTrue();
    check.replace(matcher("read"));
    assertThat(check.standing(MATCHER, Rights.WRITE).getAsBoolean()).isFalse();
    check.replace(matcher("write"));
    assertThat(standing.getAsBoolean()).isFalse();
  }

  @Test
  void aSignInEndsOnceItsPasswordIsRetiredAndNoOtherDoes() throws IOException {
    var fresh = new Credentials("matcher", "the new password");
    Users users = matcher("write");
    users.put("matcher", "write", fresh.password());
    var check = new PasswordCheck(savedAndRead(users), null);
    Stream.of(MATCHER, fresh).forEach(each -> check.authenticate(each, HERE).join());
    var old = check.standing(MATCHER, Rights.WRITE);
    var current = check.standing(fresh, Rights.WRITE);
    assertThat(old.getAsBoolean()).isTrue();

    users.retireOldPassword("matcher");
    check.replace(savedAndRead(users));

    assertThat(old.getAsBoolean()).isFalse();
    assertThat(check.standing(MATCHER, Rights.WRITE).getAsBoolean()).isFalse();
    assertThat(current.getAsBoolean()).isTrue();
  }

  @Test
  void removingTheLastUserShutsItOutButABlankFileIsAFailedCopy() throws Exception {
    Path file = folder.resolve("users");
    Users users = matcher("write");
    users.write(file);
    var check = Security.load(null, file).authenticator();
    assertThat(check.authenticate(MATCHER, HERE).join()).isPresent();
    var standing = check.standing(MATCHER, Rights.WRITE);

    users.remove("matcher");
    users.write(file);

    assertThat(Security.load(null, file).authenticator().authenticate(MATCHER, HERE).join())
        .isEmpty();
    Shell.eventually(() -> assertThat(standing.getAsBoolean()).isFalse());
    Path blank = Files.writeString(folder.resolve("blank"), "# users\n");
    assertThatThrownBy(() -> Security.load(null, blank)).hasMessageContaining("names no user");
  }

  @Test
  void aUsersFileKeepsItsModeAndTheLinkToIt() throws IOException {
    Path file = Files.writeString(folder.resolve("users"), "");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    Path link = Files.createSymbolicLink(folder.resolve("link"), file);

    matcher("read").write(link);

    assertThat(link).isSymbolicLink();
    assertThat(Users.read(file).rightsOf("matcher")).isEqualTo(Rights.READ);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r-----");
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.2, matcher,   false",
    "127.0.0.1, matcher,   true",
    "127.0.0.1, default,   false",
    "127.0.0.1, nobody-%d, false",
    "fd00::%x,  nobody-%d, false",
    "fd00::%x,  default,   false"
  })
  void aRightPasswordGoesAheadOfAFloodOfGuesses(String address, String name, boolean hangsUp) {
    expectWelcomeAmidGuesses(MATCHER, address, name, hangsUp);
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1", "fd00::%x"})
  void aRandomPasswordGoesAheadOfGuessesThatLookJustLikeIt(String address) {
    var drawn = new Credentials("matcher", RandomPasswords.draw());
    expectWelcomeAmidGuesses(drawn, address, "matcher", false);
  }

  @Test
  void onlyARandomPasswordsHashHasAHintAndAHintAdmitsNobody() {
    String drawn = RandomPasswords.draw();
    PasswordHash hash = PasswordHash.parse(PasswordHash.of(drawn).encoded());
    assertThat(hash.hintsAt(drawn)).isTrue();
    assertThat(hash.hintsAt(RandomPasswords.draw())).isFalse();
    assertThat(new PasswordHash(1, hash.salt(), hash.hash()).matches(drawn)).isFalse();

    String sha1OfAWord = "5baa61e4c9b93f3f0682250b6cf8331b7ee68fd8";
    assertThat(PasswordHash.of(sha1OfAWord).hintsAt(sha1OfAWord)).isFalse();
  }

  @Test
  void aChosenPasswordGoesAheadOfGuessesThatLookJustLikeIt() throws Exception {
    KnownBug.expectFailure(
        "the right password's verdict",
        () -> expectWelcomeAmidGuesses(MATCHER, "127.0.0.1", "matcher", false));
  }

  @ParameterizedTest
  @CsvSource({"fd00::%x", "fd00:0:0:%x::1", "127.0.1.%d", "10.1.%d.1"})
  void aChosenPasswordGoesAheadOfGuessesForItsUserFromEverNewAddresses(String address) {
    expectWelcomeAmidGuesses(MATCHER, address, "matcher", false);
  }

  @Test
  void aChosenPasswordGoesAheadOfGuessesForItsUserFromEverNewNetworks() throws Exception {
    KnownBug.expectFailure(
        "the right password's verdict",
        () -> expectWelcomeAmidGuesses(MATCHER, "fd00:%x::1", "matcher", false));
  }

  /** An open bug: made-up names go last, so that they can't keep a chosen password out. */
  @Test
  void theOrderOfVerdictsDoesNotShowWhichNamesExist() throws Exception {
    var hashes = new ArrayDeque<Runnable>();
    var check = new PasswordCheck(matcher("write"), null, hashes::add);
    var first = check.authenticate(new Credentials("nobody", "wrong"), HERE);
    var second = check.authenticate(new Credentials("matcher", "wrong"), HERE);
    hashes.remove().run();

    assertThat(List.of(first, second)).filteredOn(Future::isDone).hasSize(1);
    KnownBug.expectFailure(
        "the earlier guess", () -> assertThat(first).as("the earlier guess").isDone());
  }

  private static void expectWelcomeAmidGuesses(
      Credentials right, String address, String name, boolean hangsUp) {
    var hashes = new ArrayDeque<Runnable>();
    var check =
        new PasswordCheck(Users.only("matcher", List.of(right.password())), null, hashes::add);
    IntConsumer guess =
        i -> {
          String from = address.formatted(address.contains(":") ? i : i % 256);
          var guesser = new Visitor(InetAddress.ofLiteral(from), () -> hangsUp);
          var _ = check.authenticate(new Credentials(name.formatted(i), "" + i), guesser);
        };

    IntStream.range(0, 300).forEach(guess);
    var welcome = check.authenticate(right, HERE);
    IntStream.range(300, 600).forEach(guess);
    hashes.remove().run();

    assertThat(welcome.exceptionally(_ -> null).getNow(null))
        .as("put off, or given its rights")
        .isIn(null, Optional.of(Rights.WRITE));
    assertThat(welcome)
        .as("the right password's verdict")
        .isCompletedWithValue(Optional.of(Rights.WRITE));
  }

  private Users savedAndRead(Users users) throws IOException {
    users.write(folder.resolve("users"));
    return Users.read(folder.resolve("users"));
  }

  @Test
  void aGatewayDoesNotReadAPipeASecondTime() throws IOException {
    Path drained = Path.of("/dev/null");
    var check = Security.plain(MATCHER, drained, false).authenticator();

    assertThat(check.authenticate(MATCHER, HERE).join()).isPresent();
  }

  private static Users matcher(String rights) {
    var users = new Users();
    users.put("matcher", rights, "open sesame");
    return users;
  }

  @Test
  void aByteOrderMarkIsNoPartOfTheFirstName() throws IOException {
    Path file = folder.resolve("users");
    matcher("read").write(file);
    Files.writeString(file, "\uFEFF" + Files.readString(file));
    assertThat(Users.read(file).rightsOf("matcher")).isEqualTo(Rights.READ);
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
