package io.steadytail.cli.secure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cli.Steadytail;
import io.steadytail.server.config.NodeConfig;
import io.steadytail.server.security.Security;
import io.steadytail.server.security.Users;
import io.steadytail.transport.Access;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Tls;
import io.steadytail.transport.Visitor;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as editors and shells save them work, or are refused with their name and the cause. */
class EditedFilesTest {
  private static final String PASSWORD = "café horse battery";
  private static final String MARK = "\uFEFF";

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {MARK + PASSWORD + "\r\n", PASSWORD + " \r\n", "\t" + PASSWORD + "\u00a0"})
  void aPasswordSignsInWhetherItIsTypedOrTakenFromItsFile(String saved) throws IOException {
    Path file = Files.writeString(dir.resolve("password"), saved);
    assertThat(run("user", "ops", "read", "--users=" + users(), "--password-file=" + file))
        .isZero();

    for (Security door :
        List.of(Security.load(null, users()), Security.plain(signInFrom(file), file, false))) {
      assertThat(admits(door, PASSWORD)).as("typed").isTrue();
      assertThat(admits(door, signInFrom(file).password())).as("by a Java client").isTrue();
      assertThat(admits(door, saved.replace("\n", ""))).as("by $(cat FILE)").isTrue();
      assertThat(admits(door, PASSWORD.replace(" ", ""))).as("without its inner blanks").isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {MARK + PASSWORD, PASSWORD + " "})
  void aPasswordThatAnEarlierReleaseHashedWithItsPaddingStillSignsIn(String line)
      throws IOException, GeneralSecurityException {
    byte[] salt = new byte[16];
    byte[] hash =
        SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
            .generateSecret(new PBEKeySpec(line.toCharArray(), salt, 1, 256))
            .getEncoded();
    var base64 = Base64.getEncoder();
    Files.writeString(
        users(),
        "ops read pbkdf2-sha256:1:%s:%s"
            .formatted(base64.encodeToString(salt), base64.encodeToString(hash)));
    String sent = signInFrom(Files.writeString(dir.resolve("password"), line + "\r\n")).password();

    assertThat(sent).as("what a node of that release expects").isEqualTo(line);
    assertThat(admits(Security.load(null, users()), sent)).isTrue();
  }

  @Test
  void aLineOfBlanksIsNoSecondPasswordOfAGateway() throws IOException {
    Path file = Files.writeString(dir.resolve("password"), PASSWORD + "\r\n \r\n");
    Security gateway = Security.plain(signInFrom(file), file, false);

    assertThat(admits(gateway, " ")).isFalse();
    assertThat(admits(gateway, "")).isFalse();
  }

  @Test
  void paddingDoesNotCountTowardsAPasswordsLength() {
    assertThatThrownBy(() -> new Users().put("ops", "read", MARK + "short   "))
        .hasMessageContaining("a password has 8 to");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "windows-1252"})
  void anotherEncodingIsNamedAsTheCause(String encoding) throws IOException {
    String text = encoding.equals("UTF-16LE") ? "plain letters" : PASSWORD;
    Path file = Files.writeString(dir.resolve("saved"), text, Charset.forName(encoding));
    String cause = file + " is not UTF-8 text";

    assertThatThrownBy(() -> UserCommand.put(users(), "ops", "read", file))
        .hasMessageContaining(cause);
    assertThatThrownBy(() -> signInFrom(file)).hasMessageContaining(cause);
    assertThatThrownBy(() -> Users.read(file)).hasMessageContaining(cause);
    assertThatThrownBy(() -> NodeConfig.read(file)).hasMessageContaining(cause);
  }

  @Test
  void certificatesAndKeysWorkWithMarksAndBlanksAndWindowsLineEnds() throws IOException {
    assertThat(run("certs", "--out=" + dir, "a")).isZero();
    for (String name : List.of("ca.pem", "ca.key", "a.pem", "a.key")) {
      Path file = dir.resolve(name);
      Files.writeString(file, MARK + Files.readString(file).replace("\n", " \r\n"));
    }

    assertThat(tlsOfNode().certificateExpiry()).isPresent();
    assertThat(run("certs", "--out=" + dir, "b")).isZero();
  }

  @Test
  void certificatesAndKeysMayBeIndented() throws IOException {
    assertThat(run("certs", "--out=" + dir, "a")).isZero();
    for (String name : List.of("ca.pem", "ca.key", "a.pem", "a.key")) {
      Path file = dir.resolve(name);
      Files.writeString(file, Files.readString(file).indent(4));
    }

    assertThat(tlsOfNode().certificateExpiry()).isPresent();
    assertThat(run("certs", "--out=" + dir, "b")).isZero();
  }

  @Test
  void aCommentInAPemFileMayHaveAnyEncoding() throws IOException {
    assertThat(run("certs", "--out=" + dir, "a")).isZero();
    Path file = dir.resolve("ca.pem");
    Files.writeString(file, "# Autorité\n" + Files.readString(file), ISO_8859_1);

    assertThat(tlsOfNode().authorityExpiry()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.pem", "a.pem", "a.key"})
  void aPemFileInUtf16IsNamedWithTheCause(String name) throws IOException {
    assertThat(run("certs", "--out=" + dir, "a")).isZero();
    Path file = dir.resolve(name);
    Files.writeString(file, Files.readString(file), UTF_16);

    assertThatThrownBy(this::tlsOfNode).hasMessageContainingAll(file.toString(), "UTF-16");
  }

  private Tls tlsOfNode() {
    return Tls.ofNode(dir.resolve("ca.pem"), dir.resolve("a.pem"), dir.resolve("a.key"), "a");
  }

  private Path users() {
    return dir.resolve("users");
  }

  private static int run(String... words) {
    return Steadytail.commandLine().execute(words);
  }

  private static Credentials signInFrom(Path file) {
    return requireNonNull(Access.withPasswordFile(null, "ops", file).credentials());
  }

  private static boolean admits(Security door, String password) {
    var visitor = new Visitor(InetAddress.getLoopbackAddress(), () -> false);
    return door.authenticator()
        .authenticate(new Credentials("ops", password), visitor)
        .join()
        .isPresent();
  }
}
