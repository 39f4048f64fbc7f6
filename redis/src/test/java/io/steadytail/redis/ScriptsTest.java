package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.frequency;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.redis.TestServer.Client;
import io.steadytail.redis.script.Invocation;
import io.steadytail.redis.script.Invocation.Mode;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.NettyLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a script can't do. Its replies are compared with Valkey's in {@code compat}. */
class ScriptsTest {
  private TestServer server;
  private Client client;

  @BeforeEach
  void start() throws IOException {
    server = new TestServer(Authenticator.OPEN);
    client = server.connect();
    client.call("SET", "k", "old");
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "while true do end",
        "while true do pcall(function() while true do end end) end",
        "local function spin() while true do end end while true do xpcall(spin, spin) end",
        "coroutine.resume(coroutine.create(function() while true do end end))",
        "while true do redis.pcall('get', KEYS[1]) end",
      })
  void anEndlessScriptIsStopped(String script) throws IOException {
    assertChangesNothing(script, "over 250 ms of CPU time");
  }

  /** Whether time or memory runs out first depends on the machine. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "local s = 'x' pcall(function() while true do s = s .. s end end)",
        "local t, s = {}, ('x'):rep(1e6) for i = 1, 1e9 do t[i] = s .. i end",
        "local t = {} t[1], t[2] = t, t return t",
        "return ('x'):rep(2^31 - 1)",
        "return ('a'):rep(40):find(('a*'):rep(40) .. 'b')",
        "return ('a'):rep(1e6):find(('a?'):rep(1e6))",
      })
  void soIsOneThatRunsAwayWithinASingleStep(String script) throws IOException {
    assertChangesNothing(script, "the script took");
  }

  @Test
  void memoryThatIsHeldIsCounted() throws IOException {
    assertChangesNothing(
        "local t, s = {}, ('x'):rep(2^20) for i = 1, 65 do t[i] = s .. i end redis.call('ping')",
        "the script took over");
  }

  /** Each ends before Lua's memory is first checked. Joining strings takes thrice their length. */
  @Test
  void theKernelGivesAScriptRoomForItsLimitAndLittleMore() throws IOException {
    String doubling = "local s = ('x'):rep(2^20) for i = 1, ARGV[1] do s = s .. s end return #s";
    assertThat(client.call("EVAL", doubling, "0", "4")).isEqualTo(":" + (16 << 20));
    assertThat(client.call("EVAL", doubling, "0", "6")).contains("the script took");
  }

  /** It makes all of its garbage before Lua's memory is first checked. */
  @ParameterizedTest
  @ValueSource(strings = {"12", "58"})
  void garbageIsNotCounted(String keptMib) throws IOException {
    String script =
        """
        local kept, s = {}, ('x'):rep(2^10):rep(2^10)
        for i = 1, ARGV[1] do kept[i] = s .. i end
        for i = #kept, 110 do local dropped = s .. -i end
        return #kept
        """;
    assertThat(client.call("EVAL", script, "0", keptMib)).isEqualTo(":" + keptMib);
  }

  @Test
  void collectingGarbageLeavesASmallScriptItsTime() throws Exception {
    String script =
        "local t = {} for i = 1, 20000 do t[i] = i .. ',' collectgarbage('step') end return #t";
    assertThat(client.call("EVAL", script, "0")).isEqualTo(":20000");
  }

  /** Each cycle empties the weak table. The joins make 25 MB of garbage. */
  @Test
  void aSmallHeapIsNotCollectedEveryFewJoins() throws IOException {
    String script =
        """
        local s, cycles, weak = ('x'):rep(50000), 0, setmetatable({}, {__mode = 'v'})
        local function bait() weak[1] = {} end
        for i = 1, 500 do
          s = s .. ','
          if not weak[1] then cycles = cycles + 1 bait() end
        end
        return {cycles, gcinfo() < 20000, collectgarbage('count') < 20000}
        """;
    assertThat(client.call("EVAL", script, "0")).matches("\\[:\\d, :1, :1]");
  }

  @Test
  void aReadOnlyScriptIsServedWhileWatchesAreNot() throws IOException {
    server.store.refusesWatches = true;
    assertThat(client.call("EVAL_RO", "return redis.call('get', 'k')", "1", "k")).isEqualTo("old");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "error('the host has not enough memory')",
        "error('not enough memory', 0)",
        "return select(2, pcall(error, 'the host has not enough memory'))"
      })
  void aScriptsOwnErrorIsNotTakenForAFailedAllocation(String raising) throws IOException {
    assertThat(eval("redis.call('set', 'k', 'new') " + raising)).contains("not enough memory");
    assertThat(client.call("GET", "k")).isEqualTo("new");
  }

  @Test
  void aKeyThatACommandNamesTwiceIsOneKey() throws IOException {
    assertThat(eval("return redis.call('exists', 'k', 'k')")).isEqualTo(":2");
  }

  @Test
  void whatEarlierScriptsTookCountsAgainstNoLaterOne() throws IOException {
    String inLua =
        "local t, s = {}, ('x'):rep(1e5) for i = 1, ARGV[1] do t[i] = s .. i end return #t";
    String inJava = "return #redis.call('srandmember', KEYS[1], -20000)";
    client.call("SADD", "set", "m".repeat(200));
    for (int round = 0; round < 2; round++) {
      assertThat(client.call("EVAL", inLua, "0", "5000")).contains("the script took");
      assertThat(client.call("EVAL", inJava, "1", "set")).isEqualTo(":20000");
      assertThat(client.call("EVAL", inLua, "0", "300")).isEqualTo(":300");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersion.OLDEST, ClusterVersion.NEWEST})
  void whatRedisWouldRunAndWeCannotUndoesTheWholeScript(int version) throws IOException {
    server.runAt(version);
    boolean isUpgraded = version == ClusterVersion.NEWEST;
    String otherKey = isUpgraded ? "only keys of the slot" : "only one key";
    assertChangesNothing("redis.pcall('set', 'other', 1)", otherKey);
    assertChangesNothing("redis.pcall('del', KEYS[1], 'other')", otherKey);
    if (!isUpgraded) {
      assertChangesNothing("redis.pcall('publish', 'news', 1)", "no publishing from scripts");
    }
    assertChangesNothing("redis.call('move', KEYS[1], 1)", "no other databases");
    assertChangesNothing("redis.call('wait', 1, 0)", "not allowed from script");
    assertChangesNothing("redis.pcall('flushall')", "not allowed from script");
    assertChangesNothing("redis.pcall('append', KEYS[1], ('x'):rep(2^20))", "at most 1 MiB");
    assertChangesNothing("return ('x'):rep(2^21)", "over 2 MiB");
    assertThat(client.call("EVAL", "return 1", "2", "k", "other"))
        .contains(isUpgraded ? "CROSSSLOT" : "several keys");
    assertThat(client.call("EVAL", "return redis.call('get', '')", "0")).contains("in KEYS");
    assertThat(client.call("EVAL", " ".repeat(300_000), "0")).contains("256 KiB");
    assertThat(client.call("EVAL", "", "1", "k", "a".repeat(2 << 20))).contains("2 MiB");
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersion.OLDEST, ClusterVersion.NEWEST})
  void soDoesEachLimitOfACollectionsCommand(int version) throws IOException {
    server.runAt(version);
    String otherKey = version == ClusterVersion.NEWEST ? "only keys of the slot" : "several keys";
    String setUp =
        """
        local function polygon(corners)
          local words = {corners}
          for i = 1, 2 * corners do words[i + 1] = 0 end
          return unpack(words)
        end
        redis.call('del', KEYS[1]) redis.call('geoadd', KEYS[1], 0, 0, 1)
        """;
    var causes =
        Map.of(
            "'georadius', KEYS[1], 0, 0, 5, 'km', 'store', 'other'", otherKey,
            "'georadiusbymember', KEYS[1], 1, 5, 'km', 'storedist', 'other'", otherKey,
            "'zrandmember', KEYS[1], -200000", "131,070 items",
            "'zscan', KEYS[1], 0, 'match', ('x'):rep(1025)", "1 KiB",
            "'geosearch', KEYS[1], 'bypolygon', polygon(257)", "256 vertices");
    for (var words : new TreeMap<>(causes).entrySet()) {
      assertChangesNothing(setUp + "redis.pcall(" + words.getKey() + ")", words.getValue());
    }
  }

  @Test
  void otherClientsAreServedWhileAScriptRuns() throws Exception {
    eval("return 1");
    List<ProcessHandle> frozen = workers();
    signal("-STOP", frozen);
    try {
      client.send(Client.framed("EVAL", "return 'late'", "0"));
      assertThat(server.connect().call("GET", "k")).isEqualTo("old");
    } finally {
      signal("-CONT", frozen);
    }
    assertThat(client.reply()).isEqualTo("late");
  }

  @Test
  void alsoIfTheScriptsThatWaitHaveReadLargeValues() throws Exception {
    server.loop.execute(() -> server.front.setPatience(Duration.ofHours(1)));
    String large = "v".repeat(1 << 20);
    client.call("SET", "large", large);
    eval("return 1");
    int started = server.store.started.get();
    List<Client> waiting = new ArrayList<>();
    List<ProcessHandle> frozen = workers();
    signal("-STOP", frozen);
    try {
      for (int i = 0; i < 40; i++) {
        waiting.add(server.connect());
        waiting.getLast().send("EVAL_RO \"return redis.call('strlen', 'large')\" 1 large\r\n");
      }
      eventually(() -> assertThat(server.store.started).hasValueGreaterThanOrEqualTo(started + 40));
      eventually(() -> assertThat(server.onLoop(server.store::running)).isZero());
      assertThat(server.onLoop(server.front::heldBytes)).isLessThan(12 << 20);
      assertThat(client.call("GET", "large")).isEqualTo(large);
    } finally {
      signal("-CONT", frozen);
    }
    for (Client each : waiting) {
      assertThat(each.reply()).isEqualTo(":" + large.length());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"EVAL_RO", "EVAL"})
  void orHaveLongReplies(String eval) throws Exception {
    server.loop.execute(() -> server.front.setPatience(Duration.ofHours(1)));
    var overflowed = new AtomicInteger();
    var luaIsFree = new CompletableFuture<Boolean>();
    Interpreter holdsSecondRuns =
        (job, loop, then) -> {
          Runnable run =
              () ->
                  MemoryOperations.SCRIPTS.run(
                      job, loop, then.andThen(_ -> overflowed.incrementAndGet()));
          if (((Command.Script) job.commands().getFirst()).replyBytes()
              < Command.Script.MAX_REPLY_BYTES) {
            run.run();
          } else {
            var _ = luaIsFree.thenRunAsync(run, loop::execute);
          }
        };
    server.readingScripts = holdsSecondRuns;
    server.store.scripts = holdsSecondRuns;
    List<Client> waiting = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      waiting.add(server.connect());
      waiting.getLast().send(Client.framed(eval, "return ('x'):rep(20000)", "1", "k" + i));
    }
    eventually(() -> assertThat(overflowed).hasValue(20));

    assertThat(server.onLoop(server.front::heldBytes)).isLessThan(16 << 20);
    assertThat(client.call("SET", "large", "v".repeat(1 << 20))).isEqualTo("+OK");

    luaIsFree.complete(true);
    for (Client each : waiting) {
      assertThat(each.reply()).hasSize(20_000);
    }
  }

  @Test
  void aScriptReachesNoFileSocketOrJava(@TempDir Path dir) throws IOException {
    Path secret = Files.writeString(dir.resolve("secret.lua"), "return 'the fare'");
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      for (String attempt :
          List.of(
              "io.open(ARGV[1]):read('*a')",
              "dofile(ARGV[1])",
              "loadfile(ARGV[1])()",
              "os.remove(ARGV[1])",
              "os.execute('touch ' .. ARGV[1] .. '.new')",
              "package.loadlib(ARGV[1], 'open')",
              "require('socket').connect('127.0.0.1', ARGV[2])",
              "java.import('java.net.Socket')('127.0.0.1', tonumber(ARGV[2]))",
              "debug.getregistry()",
              "getfenv(pcall).dofile(ARGV[1])",
              "loadstring('return dofile')()(ARGV[1])",
              "coroutine.wrap(loadstring)('return dofile')()(ARGV[1])",
              "getmetatable(_G).__index.dofile(ARGV[1])",
              "loadstring(string.dump(function() return 1 end))()",
              "newproxy(true)")) {
        String port = "" + socket.getLocalPort();
        assertThat(client.call("EVAL", "return " + attempt, "0", secret.toString(), port))
            .as(attempt)
            .matches("-ERR .*(nonexistent global|a nil value).*");
      }
      socket.setSoTimeout(1);
      assertThatThrownBy(socket::accept).isInstanceOf(SocketTimeoutException.class);
    }
    assertThat(dir.toFile().list()).containsExactly("secret.lua");
  }

  @Test
  void aScriptLeavesNothingForTheNext() throws IOException {
    String look =
        "return {cjson.encode(1/3), tostring(redis[1]), tostring(rawget(_G, 1)), ('a'):upper(),"
            + " tostring(KEYS.x), type(redis.call('hget', 'none', 'a'))}";
    String clean = client.call("EVAL", look, "1", "none");
    assertThat(clean).isEqualTo("[0.33333333333333, nil, nil, A, nil, boolean]");
    for (String mess :
        List.of(
            "cjson.encode_number_precision(2) redis.setresp(3) KEYS.x = 1",
            "table.insert(redis, 'x') table.insert(_G, 'x')",
            "getmetatable('').__index.upper = string.lower",
            "rawset(string, 'upper', string.lower)",
            "local function dive() pcall(cjson.encode, 1) pcall(dive) end dive()")) {
      eval(mess);
      assertThat(client.call("EVAL", look, "1", "none")).as(mess).isEqualTo(clean);
    }
  }

  @Test
  void aCallDrawsTheSameNumbersInEachRunAndEveryBitOfItsSeedCounts() throws Exception {
    byte[] source = "return math.random() .. ' ' .. math.random()".getBytes(UTF_8);
    List<Command> calls =
        IntStream.range(0, 2 * Long.SIZE)
            .mapToObj(i -> new Invocation(source, 0, List.of(), Mode.READ, false, 1L << (i / 2)))
            .<Command>map(Invocation::toCommand)
            .toList();
    List<String> drawn =
        interpret(calls).stream().map(ran -> new String(ran.reply(), UTF_8)).toList();
    assertThat(Set.copyOf(drawn)).hasSize(Long.SIZE).allMatch(each -> frequency(drawn, each) == 2);
  }

  @Test
  void aScriptsOwnSeedGivesValkeysNumbersAndEndsWithIt() throws IOException {
    Set<String> after = new HashSet<>();
    for (int i = 0; i < 2; i++) {
      assertThat(eval("math.randomseed(42) return math.random(1000)")).isEqualTo(":745");
      after.add(eval("return math.random() .. math.random()"));
    }
    assertThat(after).hasSize(2);
  }

  @Test
  void bytesThatAreNoScriptFailTheirRequestAndNotTheProcess() throws Exception {
    assertThat(interpret(List.of(new Command.Script(new byte[1], 100, false, 0))))
        .extracting(Answer::status)
        .containsExactly(Answer.Status.FAILED);
  }

  @Test
  void aLongReplyIsAppliedOnceAndInItsPlace() throws IOException {
    String script = "EVAL \"return redis.call('incr', KEYS[1]) .. (' '):rep(%d)\" 1 n";
    assertThat(
            client.pipeline(
                "INCR n",
                script.formatted(0),
                script.formatted(99_999),
                "INCR n",
                script.formatted(0)))
        .map(String::strip)
        .containsExactly(":1", "2", "3", ":4", "5");
    assertThat(client.pipeline("MULTI", "INCR n", script.formatted(99_999), "EXEC").getLast())
        .startsWith("[:6, 7 ");
    assertThat(client.call("EVAL_RO", "return ('x'):rep(99999)", "1", "n")).hasSize(99_999);
  }

  @Test
  void aRefusedScriptTakesItsTransactionWithItButNotItsPipeline() throws IOException {
    server.store.scripts = Interpreter.NONE;
    assertThat(
            client.pipeline(
                "INCR n", "MULTI", "INCR n", "EVAL '' 1 n", "EXEC", "EVAL '' 1 n", "INCR n"))
        .map(reply -> reply.split(" ", 2)[0])
        .containsExactly(":1", "+OK", "+QUEUED", "+QUEUED", "-REFUSED", "-REFUSED", ":2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "redis.pcall('set', 'other', 1)",
        "while true do end",
        "return ('x'):rep(2^21)",
        "local s = 'x' while true do s = s .. s end"
      })
  void soDoesOneThatIsStopped(String script) throws IOException {
    String stopped = "EVAL \"" + script + "\" 1 n";
    assertThat(client.pipeline("INCR n", "MULTI", "INCR n", stopped, "DEL n", "EXEC", "INCR n"))
        .map(reply -> reply.split(" ", 2)[0])
        .containsExactly(":1", "+OK", "+QUEUED", "+QUEUED", "+QUEUED", "-EXECABORT", ":2");
  }

  @Test
  void aScriptsOwnErrorLeavesItsTransactionRunningAsInRedis() throws IOException {
    assertThat(client.pipeline("MULTI", "EVAL error() 1 n", "INCR n", "EXEC").getLast())
        .endsWith(":1]");
  }

  @Test
  void aScriptThatIsRefusedForWantOfTheTimeChangesNothing() throws IOException {
    server.store.expiries.put("k", Long.MAX_VALUE);
    assertThat(eval("redis.call('append', KEYS[1], '!') return redis.call('pttl', KEYS[1])"))
        .startsWith("-REFUSED");
    assertThat(client.call("GET", "k")).isEqualTo("old");
  }

  @Test
  void aScriptThatOnlyReadsDoesNotGoByItsServersClock() throws IOException {
    assertThat(client.call("EVAL_RO", "return redis.call('time')", "1", "k"))
        .startsWith("-REFUSED");
  }

  @Test
  void aFloodOfNewScriptsPushesOutOnlyItsOwnKind() throws IOException {
    String loaded = client.call("SCRIPT", "LOAD", "return 'loaded'");
    String first = client.call("EVAL", "return redis.sha1hex(ARGV[1])", "0", "return 0");
    eval("return 0");
    assertThat(client.call("EVALSHA", first, "0")).isEqualTo(":0");
    for (int i = 0; i < 40; i++) {
      eval("return " + i + " ".repeat(250_000));
    }
    assertThat(client.call("SCRIPT", "EXISTS", loaded, first)).isEqualTo("[:1, :0]");
  }

  private void assertChangesNothing(String script, String cause) throws IOException {
    assertThat(eval("redis.call('set', KEYS[1], 'new') " + script))
        .startsWith("-ERR")
        .contains(cause, "changed nothing");
    assertThat(eval("return redis.call('get', KEYS[1])")).isEqualTo("old");
    assertThat(server.store.values).containsOnlyKeys("k");
  }

  private List<Answer> interpret(List<Command> scripts) throws Exception {
    var job = new Interpreter.Job(new byte[0], scripts, Content.ABSENT, 0, Set.of());
    var ran = new CompletableFuture<Commands.Applied>();
    try (var loop = new NettyLoop("caller", ran::completeExceptionally)) {
      loop.execute(() -> server.store.scripts.run(job, loop, ran::complete));
      return ran.get().answers();
    }
  }

  private String eval(String script) throws IOException {
    return client.call("EVAL", script, "1", "k");
  }

  private static List<ProcessHandle> workers() {
    return ProcessHandle.current()
        .children()
        .filter(child -> child.info().commandLine().orElse("").endsWith("ScriptWorker"))
        .toList();
  }

  private static void signal(String signal, List<ProcessHandle> processes) throws Exception {
    for (ProcessHandle process : processes) {
      new ProcessBuilder("kill", signal, "" + process.pid()).start().waitFor();
    }
  }
}
