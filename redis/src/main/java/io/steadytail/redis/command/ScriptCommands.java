package io.steadytail.redis.command;

import static io.steadytail.protocol.net.Rights.READ;
import static io.steadytail.protocol.net.Rights.WRITE;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter.Job;
import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.command.Command.Handler;
import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.ChangeCall;
import io.steadytail.redis.pipeline.Joint;
import io.steadytail.redis.pipeline.JointCall;
import io.steadytail.redis.pipeline.ReadingScriptCall;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.script.Invocation;
import io.steadytail.redis.script.Invocation.Mode;
import io.steadytail.redis.script.ScriptCache;
import io.steadytail.redis.script.ScriptCache.Origin;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code EVAL}, its kin, and {@code SCRIPT}. */
final class ScriptCommands {
  private static final int MAX_SOURCE_BYTES = 256 << 10;
  private static final int MAX_ARGUMENT_BYTES = 2 << 20;

  private ScriptCommands() {}

  static void register(Registry table) {
    registerEval(table, "", WRITE, Mode.WRITE);
    registerEval(table, "_ro", READ, Mode.READ);
    table.add(new Command("script", -2, Keys.NONE, READ, ScriptCommands::script));

    table.refuse("functions; use EVAL", "fcall fcall_ro function");
  }

  private static void registerEval(Registry table, String suffix, Rights needs, Mode mode) {
    Handler bySource = (session, words) -> eval(session, words, mode);
    Handler byDigest = (session, words) -> evalByDigest(session, words, mode);
    table.add(new Command("eval" + suffix, -3, Keys.OF_SCRIPT, needs, bySource));
    table.add(new Command("evalsha" + suffix, -3, Keys.OF_SCRIPT, needs, byDigest));
  }

  private static Call eval(Session session, Arguments words, Mode mode) {
    byte[] source = sourceOf(words, 1);
    Call call = plan(session, words, keyCount(words), source, mode);
    cacheOf(session)
        .keep(source, session.mayWrite() ? Origin.EVALUATED : Origin.EVALUATED_BY_A_READER);
    return call;
  }

  private static Call evalByDigest(Session session, Arguments words, Mode mode) {
    return plan(session, words, keyCount(words), find(session, words.keyword(1)), mode);
  }

  private static Call script(Session session, Arguments words) {
    if (words.keyword(1).equals("load")) {
      words.expectCount(3, 3);
      return load(session, sourceOf(words, 2));
    }
    return Call.answered(manage(session, words));
  }

  private static Call plan(Session session, Arguments words, int keys, byte[] source, Mode asked) {
    List<byte[]> named = KeysCommands.keysOf(words, 3, keys);
    boolean hasSeveral = named.stream().anyMatch(key -> !Arrays.equals(key, words.bytes(3)));
    if (hasSeveral) {
      KeysCommands.check(named);
    }
    if (!session.host.hasTransactions() && KnownScripts.takesRedissonsLock(source)) {
      throw Rejected.unlikeRedis(
          "ERR this is Redisson's script for taking a lock, which it could not release here:"
              + " that takes several keys. If you release it in your own way, add a comment to the script");
    }
    List<byte[]> arguments = words.from(3 + keys);
    if (arguments.stream().mapToLong(word -> 4L + word.length).sum() > MAX_ARGUMENT_BYTES) {
      throw Rejected.unlikeRedis("ERR a script's arguments are over the limit of 2 MiB");
    }
    Mode mode = Shebang.modeOf(source, asked);
    long seed = session.host.loop().random().nextLong();
    Atom atom =
        Atom.of(new Invocation(source, keys, arguments, mode, session.resp3, seed).toCommand());
    Instance server = session.host.part().whole();
    if (keys == 0) {
      return new ReadingScriptCall(new byte[0][], atom, server.interpreter, session.host.loop())
          .publishingIf(mode == Mode.WRITE);
    }
    byte[] key = words.key(3);
    boolean writes = mode != Mode.READ;
    var part = new Joint.Part(hasSeveral ? named : List.of(key), atom);
    boolean mayWiden = session.host.hasTransactions();
    if (hasSeveral || (mayWiden && server.wideScripts.has(source))) {
      return new JointCall(Joint.of(part, writes));
    }
    Call call =
        writes
            ? ChangeCall.of(key, atom)
            : new ReadingScriptCall(
                new byte[][] {key}, atom, server.interpreter, session.host.loop());
    if (mayWiden) {
      call.orWider(
          () -> {
            server.wideScripts.add(source);
            return Joint.of(part, writes);
          });
    }
    return writes && KnownScripts.isDjangosIncrement(source) ? call.failingAsOutage() : call;
  }

  private static int keyCount(Arguments words) {
    long keys = words.integer(2);
    if (keys > words.count() - 3) {
      throw new Rejected("ERR Number of keys can't be greater than number of args");
    } else if (keys < 0) {
      throw new Rejected("ERR Number of keys can't be negative");
    }
    return (int) keys;
  }

  private static Call load(Session session, byte[] source) {
    var _ = Shebang.modeOf(source, Mode.WRITE);
    Atom check = Atom.of(new Invocation(source, 0, List.of(), Mode.CHECK, false, 0).toCommand());
    var job =
        new Job(new byte[0], List.of(check.withRoom().command()), Content.ABSENT, 0, Set.of());
    Host host = session.host;
    return Call.deferred(
        reply ->
            host.part()
                .whole()
                .interpreter
                .run(
                    job,
                    host.loop(),
                    ran -> reply.accept(keep(session, source, check, ran.answers().getFirst()))));
  }

  private static Resp keep(Session session, byte[] source, Atom check, Answer compiled) {
    if (check.reply(compiled) instanceof Resp.Problem error) {
      return error;
    }
    Origin origin = session.mayWrite() ? Origin.LOADED : Origin.LOADED_BY_A_READER;
    return Resp.of(cacheOf(session).keep(source, origin));
  }

  private static Resp manage(Session session, Arguments words) {
    return switch (words.keyword(1)) {
      case "exists" -> {
        words.expectCount(3, 10_000);
        yield new Resp.Array(
            IntStream.range(2, words.count())
                .mapToObj(i -> Resp.of(cacheOf(session).find(words.keyword(i)) == null ? 0 : 1))
                .toList());
      }
      case "show" -> {
        words.expectCount(3, 3);
        yield Resp.of(find(session, words.keyword(2)));
      }
      case "flush" -> {
        if (words.count() > 3
            || (words.count() == 3 && !Set.of("sync", "async").contains(words.keyword(2)))) {
          throw new Rejected("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
        }
        session.require(Rights.WRITE, "script|flush");
        cacheOf(session).flush();
        yield Resp.OK;
      }
      // Each ends by itself, long before Redis would let it be killed.
      case "kill" -> throw new Rejected("NOTBUSY No scripts in execution right now.");
      case "help" ->
          new Resp.Array(
              Stream.of(
                      "EXISTS <sha1> [<sha1> ...]", "FLUSH", "KILL", "LOAD <script>", "SHOW <sha1>")
                  .<Resp>map(Resp.Status::new)
                  .toList());
      default -> throw words.unknownSubcommand();
    };
  }

  private static byte[] sourceOf(Arguments words, int index) {
    if (words.bytes(index).length > MAX_SOURCE_BYTES) {
      throw Rejected.unlikeRedis("ERR a script is over the limit of 256 KiB");
    }
    return words.bytes(index);
  }

  private static byte[] find(Session session, String digest) {
    byte[] source = cacheOf(session).find(digest);
    if (source == null) {
      throw new Rejected("NOSCRIPT No matching script.");
    }
    return source;
  }

  private static ScriptCache cacheOf(Session session) {
    return session.host.part().whole().scripts;
  }
}
