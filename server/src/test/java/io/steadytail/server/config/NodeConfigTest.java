package io.steadytail.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.protocol.net.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeConfigTest {
  private static final String LEAST = "name = a\ndata = store\nseeds = a:1, [::1]:2\n";

  private static NodeConfig parse(String text) {
    return NodeConfig.parse(text, Path.of("/etc/node.conf"));
  }

  @Test
  void threeKeysAreEnoughAndNothingLeavesLoopback() {
    NodeConfig config = parse(LEAST);
    assertThat(config.data()).isEqualTo(Path.of("/etc/store"));
    assertThat(config.seeds())
        .containsExactly(new Endpoint("a", 1, -1), new Endpoint("::1", 2, -1));
    assertThat(config.addresses().listen()).isEqualTo("127.0.0.1");
    assertThat(config.addresses().httpListen()).isEqualTo("127.0.0.1");
  }

  @Test
  void aPathThatLeavesALinkedFolderIsRefused(@TempDir Path dir) throws IOException {
    Path real = Files.createDirectories(dir.resolve("releases/7"));
    Path link = Files.createSymbolicLink(dir.resolve("current"), real);
    String text = LEAST.replace("store", "../store");

    assertThat(NodeConfig.parse(text, real.resolve("node.conf")).data())
        .isEqualTo(dir.resolve("releases/store"));
    assertThatThrownBy(() -> NodeConfig.parse(text, link.resolve("node.conf")))
        .hasMessageContaining("two folders");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x ; comment", "x // comment", "x# comment", "$HOME/x", "“x”", "\"x"})
  void aPathThatLooksMistypedMustExist(String typed, @TempDir Path dir) throws IOException {
    String text = LEAST.replace("store", typed);
    Path file = dir.resolve("node.conf");
    assertThatThrownBy(() -> NodeConfig.parse(text, file)).hasMessageContaining("create it first");

    Path meant = Files.createDirectories(dir.resolve(typed));
    assertThat(NodeConfig.parse(text, file).data()).isEqualTo(meant);
  }

  @Test
  void aFileSavedOnWindowsWithQuotesAndCommentsMeansTheSame(@TempDir Path dir) throws IOException {
    String typed =
        "\uFEFF# a node\r\nNAME:\t\"a\"  # who\r\n\r\n data='store' \r\nseeds=a:1 [::1]:2\u00a0";
    Path file = Files.writeString(dir.resolve("node.conf"), typed);
    assertThat(NodeConfig.read(file)).isEqualTo(NodeConfig.parse(LEAST, file));
  }

  @ParameterizedTest
  @CsvSource({"512MiB,512", "512 MB,512", "512m,512", "1.5G,1536", "2048 kb,2", "1048576B,1"})
  void sizes(String typed, long mebibytes) {
    assertThat(parse(LEAST + "cache = " + typed).cacheBytes()).isEqualTo(mebibytes << 20);
  }

  @ParameterizedTest
  @CsvSource({"90s,90", "1h 30m,5400", "1h30m,5400", "15 minutes,900", "1.5 h,5400", "2000ms,2"})
  void durations(String typed, long seconds) {
    assertThat(parse(LEAST + "replace_after = " + typed).cluster().replaceAfter())
        .isEqualTo(Duration.ofSeconds(seconds));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          cahce = 1G           | unknown key 'cahce'
          colour = red         | the keys are cluster, name
          cache = 512          | with a unit
          cache = 1,500 MB     | with a unit
          cache = 1.500 MB     | with a unit
          cache = 9999999999T  | too large
          cache =              | has no value
          name = b             | already set on line 1
          port = 70000         | from 1 to 65535
          shard-port-step = -1 | from 0 to
          io = fast            | one of direct, buffered
          replace-after = 15   | with a unit
          lease = 10s          | only tests may change it
          partitions = 100     | power of two
          listen = a:7400      | without a port
          listen = 0.0.0.0     | set 'advertise'
          [section]            | expected 'key = value'
          """)
  void aMistakeIsNamedWithItsLine(String line, String complaint) {
    assertThatThrownBy(() -> parse(LEAST + line))
        .hasMessageStartingWith("/etc/node.conf, line 4: ")
        .hasMessageContaining(complaint);
  }

  @Test
  void aListOfNoSeedsIsRefused() {
    assertThatThrownBy(() -> parse("name = a\ndata = store\nseeds = ,"))
        .hasMessageContaining("at least one");
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1,false",
    "127.3.0.1,false",
    "::1,false",
    "localhost,false",
    "0.0.0.0,true",
    "10.0.0.1,true",
    "a.example.com,true"
  })
  void onlyANodeBeyondLoopbackLacksItsClustersName(String listen, boolean missing) {
    String text = LEAST + "advertise = a\nlisten = " + listen + "\n";

    assertThat(parse(text).cluster().name().isMissing()).isEqualTo(missing);
    assertThat(parse(text + "cluster = rides").cluster().name().isMissing()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
"""
cluster = rides
zone = z
listen = ::
advertise = a.example.com
port = 9000
shard-port-step = 10
http-listen = 10.0.0.1
http-port = 80
tls-ca = "my #1 ca.pem"
tls-certificate = 'the "new" one'
tls-key = it's.key
users = /users
allow-insecure = http
shards = 3
cache = 1.5G
index = 1048577B
io = buffered
background = 1500k/s
partitions = 64
replace-after = 1h 1500ms
lease = 10s
experiments = on
"""
      })
  void whatCheckPrintsIsAFileThatMeansTheSame(String more) {
    NodeConfig config = parse(LEAST + more);
    assertThat(parse(ConfigWriter.text(config))).isEqualTo(config);
  }

  @Test
  void checkPrintsDefaultsInPlainUnits() {
    assertThat(ConfigWriter.text(parse(LEAST)))
        .contains("seeds = a:1, [::1]:2\n", "cache = 1GiB\n", "replace-after = 15m\n");
  }

  @Test
  void halfOfSecurityIsRefused() {
    assertThatThrownBy(() -> parse(LEAST + "users = users")).hasMessageContaining("go together");
  }
}
