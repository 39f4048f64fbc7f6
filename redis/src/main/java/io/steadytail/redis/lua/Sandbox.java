package io.steadytail.redis.lua;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answer.Status;
import io.steadytail.protocol.change.Command.Script;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Keyspace;
import io.steadytail.protocol.collection.Scores;
import io.steadytail.protocol.collection.Work;
import io.steadytail.redis.command.CommandTable;
import io.steadytail.redis.command.ScriptRun;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.script.Invocation;
import io.steadytail.redis.script.Publications;
import io.steadytail.redis.script.ScriptCache;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs one script after another in sandbox.lua, and answers what that asks of its host. */
final class Sandbox {
  /** Begins what the host gives Lua, or Lua the host, if the script must change nothing. */
  private static final byte STOP = '!';

  private static final byte[] NO_MEMORY = bytes("!ERR the script took over 64 MiB of memory");
  private static final String UNCHANGED = ", so it changed nothing";

  private final CommandTable commands = new CommandTable();
  private final List<byte[]> chunks = new ArrayList<>();
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final LuaState lua;
  private @Nullable ScriptRun run;
  private boolean spoilt;

  Sandbox() throws IOException, ReflectiveOperationException {
    for (String name :
        List.of("sandbox", "resp", "redis", "cjson", "cmsgpack", "struct", "bit", "random")) {
      try (InputStream file = Sandbox.class.getResourceAsStream(name + ".lua")) {
        chunks.add(Objects.requireNonNull(file, name).readAllBytes());
      }
    }
    lua = new LuaState(LuaLibrary.load(), this::answer);
    lua.restart(chunks);
  }

  /** For a job on one key. */
  Answer run(byte[] key, Script script, Content before, long nowMillis) {
    var keys = new Keyspace(key, Map.of(ByteBuffer.wrap(key), before), nowMillis, Work.unlimited());
    return run(script, keys, true);
  }

  /** If the script fails, the keys are left as it had made them. */
  Answer run(Script script, Keyspace keys, boolean hasOneKey) {
    Invocation call = Invocation.of(script);
    Content before = keys.first();
    long nowMillis = keys.nowMillis();
    var effects = new ScriptRun(commands, keys, hasOneKey, call, script);
    run = effects;
    byte[] reply =
        call.mode() == Invocation.Mode.CHECK
            ? lua.call(call.source())
            : lua.call(
                call.source(),
                listOf(keys.named()),
                call.keys(),
                listOf(call.arguments()),
                call.resp3() ? 3 : 2);
    run = null;
    reply = reply == null ? NO_MEMORY : reply;
    if (spoilt || reply[0] == STOP) {
      spoilt = false;
      lua.restart(chunks);
    }
    String refusal = effects.refusal();
    String objection = effects.objection();
    if (refusal != null) {
      return Answer.refusal(refusal, before, nowMillis);
    } else if (objection != null) {
      return failure(objection + ". The script changed nothing", before, nowMillis);
    } else if (reply[0] == STOP) {
      return failure(new String(reply, ISO_8859_1).substring(1) + UNCHANGED, before, nowMillis);
    }
    reply = Publications.attach(effects.messages(), reply);
    if (reply.length > Script.MAX_REPLY_BYTES) {
      return failure("ERR the script's reply is over 2 MiB" + UNCHANGED, before, nowMillis);
    } else if (reply.length > script.replyBytes()) {
      return new Answer(Status.TOO_LARGE, before, before, nowMillis);
    }
    Status status = effects.hasChanged() ? Status.DONE : Status.SKIPPED;
    Content after = hasOneKey ? keys.contentOf(keys.named().getFirst()) : keys.first();
    return new Answer(status, before, after, nowMillis, reply);
  }

  private static byte[] listOf(List<byte[]> words) {
    return Resp.bytesOf(new Resp.Array(words.stream().map(Resp::of).toList()), false);
  }

  private static Answer failure(String error, Content found, long nowMillis) {
    return new Answer(
        Status.STOPPED, found, found, nowMillis, Resp.bytesOf(Resp.error(error), false));
  }

  private Object answer(List<Object> words) {
    Object operand = words.get(1);
    String question = new String(text(words.getFirst()), ISO_8859_1);
    return switch (question) {
      case "call" -> {
        Resp reply = Objects.requireNonNull(run).call(texts(words.subList(2, words.size())));
        yield reply == null ? new byte[] {STOP} : Resp.bytesOf(reply, operand.equals(3.0));
      }
      case "allows" ->
          Objects.requireNonNull(run).allows(text(operand)).map(may -> may ? 1 : 0).orElse(-1);
      case "seed" -> Objects.requireNonNull(run).nextSeed();
      case "clock" -> threads.getCurrentThreadCpuTime() / 1e9;
      case "text" -> text(operand);
      case "sha1" -> bytes(ScriptCache.digestOf(text(operand)));
      case "double" -> ByteBuffer.allocate(Double.BYTES).putDouble((double) operand).array();
      case "float" -> ByteBuffer.allocate(Float.BYTES).putFloat((float) (double) operand).array();
      case "number" -> {
        ByteBuffer bits = ByteBuffer.wrap((byte[]) operand);
        yield bits.remaining() == Float.BYTES ? bits.getFloat() : bits.getDouble();
      }
      case "restart" -> {
        spoilt = true;
        yield 0;
      }
      default -> throw new IllegalStateException("the sandbox asks for " + question);
    };
  }

  private static byte[][] texts(List<Object> words) {
    byte[][] texts = new byte[words.size()][];
    for (int i = 0; i < texts.length; i++) {
      // Adding zero turns -0 into 0, which commands take for an integer.
      texts[i] =
          text(words.get(i) instanceof Double number ? (Object) (number + 0.0) : words.get(i));
    }
    return texts;
  }

  private static byte[] text(Object word) {
    return word instanceof Double number
        ? bytes(number.isNaN() ? "nan" : Scores.text(number))
        : (byte[]) word;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
