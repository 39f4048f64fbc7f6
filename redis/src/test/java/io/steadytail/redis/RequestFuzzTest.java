package io.steadytail.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.command.CommandTable;
import io.steadytail.redis.command.Host;
import io.steadytail.redis.command.Instance;
import io.steadytail.redis.command.Session;
import io.steadytail.redis.pipeline.WalkPace;
import io.steadytail.redis.resp.Request;
import io.steadytail.redis.resp.RequestParser;
import io.steadytail.redis.topology.Absences;
import io.steadytail.redis.topology.DealByNode;
import io.steadytail.redis.topology.Health;
import io.steadytail.redis.topology.TopologySource;
import io.steadytail.testkit.SimWorld;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Visitor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** With {@code JAZZER_FUZZ=1} it searches for new inputs. Otherwise it runs fixed ones. */
class RequestFuzzTest {
  private static final Host HOST = host();

  static Stream<byte[]> seeds() {
    return Stream.of(
            "*5\r\n$3\r\nSET\r\n$1\r\nk\r\n$0\r\n\r\n$2\r\nEX\r\n$2\r\n10\r\n*0\r\n*-1\r\nPING\n",
            "set \"a\\x41\\n\" 'b\\'c' pxat 5\r\n\r\nmget a b\r\nmset a 1 a 2\r\ndel a a\r\n",
            "*2\r\n$4\r\nECHO\r\n$5000000\r\nabc",
            "hello 3 auth u p setname n\r\nclient getname\r\nmulti\r\nget a\r\nexec\r\n",
            "scan 0 match a[^b-c\\]]*? count 5 type string\r\nconfig get [a-*\r\ninfo server\r\n",
            "eval \"#!lua flags=no-writes\\nreturn 1\" 1 k a\r\nevalsha_ro a 0\r\nscript exists a\r\n",
            "getrange a -5 9\r\nslowlog get -1\r\ntime\r\nkeys a*\r\nflushdb async\r\n",
            "cluster nodes\r\ncluster keyslot {a}b\r\ncommand info get\r\nsetex a 1 b\r\n")
        .map(text -> text.getBytes(ISO_8859_1));
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "60s")
  void anyBytesParseAlikeInAnyPiecesAndPlanWithoutThrowing(byte[] input) {
    List<Request> whole = parse(input, Math.max(1, input.length));
    assertThat(shown(parse(input, 1))).isEqualTo(shown(whole));
    assertThat(shown(parse(input, 7))).isEqualTo(shown(whole));

    var session =
        new Session(
            HOST,
            1,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 1),
            new Visitor(null, () -> false));
    for (Request request : whole) {
      if (request instanceof Request.Words(byte[][] words)) {
        byte[] framed = TestServer.Client.framed(texts(words)).getBytes(ISO_8859_1);
        assertThat(shown(parse(framed, 64))).isEqualTo(shown(List.of(request)));
        session.plan(words);
      }
    }
  }

  @Test
  void mutatedSeedsHoldToo() {
    var random = new Random(1);
    for (byte[] seed : seeds().toList()) {
      for (int round = 0; round < 2000; round++) {
        byte[] input = seed.clone();
        input[random.nextInt(input.length)] = (byte) random.nextInt();
        input[random.nextInt(input.length)] = seed[random.nextInt(seed.length)];
        anyBytesParseAlikeInAnyPiecesAndPlanWithoutThrowing(input);
      }
    }
  }

  private static List<Request> parse(byte[] input, int pieceBytes) {
    var parser = new RequestParser();
    List<Request> requests = new ArrayList<>();
    for (int at = 0; at < input.length; at += pieceBytes) {
      ByteBuf piece = Unpooled.wrappedBuffer(input, at, Math.min(pieceBytes, input.length - at));
      for (Request request = parser.next(piece); request != null; request = parser.next(piece)) {
        requests.add(request);
        if (request instanceof Request.Malformed) {
          return requests;
        }
      }
      if (parser.heldBytes() > 8L * (at + pieceBytes)) {
        throw new AssertionError("memory must follow the bytes that came");
      }
    }
    return requests;
  }

  private static List<Object> shown(List<Request> requests) {
    return requests.stream()
        .map(each -> each instanceof Request.Words(var words) ? List.of(texts(words)) : each)
        .toList();
  }

  private static String[] texts(byte[][] words) {
    return Arrays.stream(words).map(word -> new String(word, ISO_8859_1)).toArray(String[]::new);
  }

  private static Host host() {
    var loop = new SimWorld(1).newLoop();
    var absences = new Absences(loop, new MemoryOperations(loop), new LocalMap(), () -> 1);
    var topologies = new TopologySource(loop, new LocalMap(), () -> 1, absences, new DealByNode());
    var health = new Health(loop, new MemoryOperations(loop), new LocalMap());
    return new Host(
        loop,
        new CommandTable(),
        Authenticator.OPEN,
        () -> Rights.NODE,
        topologies,
        health,
        new LocalMap(),
        new WalkPace(loop),
        new Instance(Interpreter.NONE).join(loop, () -> null));
  }
}
