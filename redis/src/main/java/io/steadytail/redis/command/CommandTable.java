package io.steadytail.redis.command;

import static io.steadytail.protocol.net.Rights.ADMIN;
import static io.steadytail.protocol.net.Rights.READ;
import static io.steadytail.protocol.net.Rights.WRITE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.util.collection.LongObjectHashMap;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.command.Command.Handler;
import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.script.Invocation.Mode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Every command that has a name here, including those that are refused with a reason. */
public final class CommandTable {
  /** The handler of a command that is the same on any connection, and so in a script too. */
  interface Sessionless {
    Call plan(RandomGenerator random, Arguments words);
  }

  private final Map<String, Sessionless> sessionless = new HashMap<>();
  private final Map<String, Command> byName = new LinkedHashMap<>();
  private final LongObjectHashMap<Command> byShortName = new LongObjectHashMap<>();
  private final Resp described;

  public CommandTable() {
    read("get", 2, Keys.FIRST, ReadCommands::get);
    read("mget", -2, Keys.ALL, ReadCommands::mget);
    read("getrange", 4, Keys.FIRST, ReadCommands::range);
    read("exists", -2, Keys.ALL, ReadCommands::exists);
    read("strlen", 2, Keys.FIRST, ReadCommands::strlen);
    read("type", 2, Keys.FIRST, ReadCommands::type);
    read("ttl", 2, Keys.FIRST, words -> ReadCommands.timeLeft(words, 1000));
    read("pttl", 2, Keys.FIRST, words -> ReadCommands.timeLeft(words, 1));
    read("expiretime", 2, Keys.FIRST, words -> ReadCommands.expiryTime(words, 1000));
    read("pexpiretime", 2, Keys.FIRST, words -> ReadCommands.expiryTime(words, 1));
    read("memory", -2, Keys.SECOND, ReadCommands::memory);
    read("scan", -2, Keys.NONE, ReadCommands::scan);
    add(new Command("keys", 2, Keys.NONE, READ, KeyspaceCommands::keys));
    add(new Command("dbsize", 1, Keys.NONE, READ, (session, _) -> KeyspaceCommands.count(session)));
    add(new Command("flushdb", -1, Keys.NONE, ADMIN, KeyspaceCommands::flush));
    add(new Command("flushall", -1, Keys.NONE, ADMIN, KeyspaceCommands::flush));

    write("set", -3, Keys.FIRST, WriteCommands::set);
    write("setex", 4, Keys.FIRST, words -> WriteCommands.setExpiring(words, "ex"));
    write("psetex", 4, Keys.FIRST, words -> WriteCommands.setExpiring(words, "px"));
    write("mset", -3, Keys.EVERY_OTHER, WriteCommands::mset);
    write("del", -2, Keys.ALL, WriteCommands::delete);
    write("unlink", -2, Keys.ALL, WriteCommands::delete);

    write("setnx", 3, Keys.FIRST, ChangeCommands::setIfAbsent);
    write("getset", 3, Keys.FIRST, ChangeCommands::getAndSet);
    write("getdel", 2, Keys.FIRST, ChangeCommands::getAndDelete);
    write("getex", -2, Keys.FIRST, ChangeCommands::getAndExpire);
    write("delifeq", 3, Keys.FIRST, ChangeCommands::deleteIfEqual);
    write("expire", -3, Keys.FIRST, words -> ChangeCommands.expire(words, "ex"));
    write("pexpire", -3, Keys.FIRST, words -> ChangeCommands.expire(words, "px"));
    write("expireat", -3, Keys.FIRST, words -> ChangeCommands.expire(words, "exat"));
    write("pexpireat", -3, Keys.FIRST, words -> ChangeCommands.expire(words, "pxat"));
    write("persist", 2, Keys.FIRST, ChangeCommands::persist);
    write("incr", 2, Keys.FIRST, words -> ChangeCommands.add(words, 1));
    write("decr", 2, Keys.FIRST, words -> ChangeCommands.add(words, -1));
    write("incrby", 3, Keys.FIRST, words -> ChangeCommands.add(words, words.integer(2)));
    write("decrby", 3, Keys.FIRST, ChangeCommands::subtract);
    write("incrbyfloat", 3, Keys.FIRST, ChangeCommands::addDecimal);
    write("append", 3, Keys.FIRST, ChangeCommands::append);

    scripts("", WRITE, Mode.WRITE);
    scripts("_ro", READ, Mode.READ);
    add(new Command("script", -2, Keys.NONE, READ, ScriptCommands::script));

    for (Verb verb : Verb.values()) {
      Sessionless plan = (random, words) -> TypedCommands.plan(verb, random, words);
      add(verb.redisName(), verb.arity(), Keys.FIRST, verb.writes() ? WRITE : READ, plan);
    }
    for (String name : List.of("sinter", "sunion", "sdiff")) {
      read(name, -2, Keys.ALL, TypedCommands::combine);
    }
    write("zmpop", -4, Keys.SECOND, TypedCommands::popFromFirst);

    add(new Command("hello", -1, Keys.NONE, null, ConnectionCommands::hello));
    add(new Command("auth", -2, Keys.NONE, null, ConnectionCommands::auth));
    anonymous("quit", -1, (session, _) -> session.quit());
    anonymous("reset", 1, (session, _) -> session.reset());
    telling("ping", -1, (_, words) -> ConnectionCommands.ping(words));
    telling("echo", 2, (_, words) -> Resp.of(words.bytes(1)));
    local("select", 2, (_, words) -> ConnectionCommands.select(words));
    add(new Command("client", -2, Keys.NONE, READ, ClientCommands::plan));
    add(new Command("watch", -2, Keys.ALL, READ, Session::watch));
    local("unwatch", 1, (session, _) -> session.unwatch());
    local("multi", 1, (session, _) -> session.beginTransaction());
    add(new Command("exec", 1, Keys.NONE, READ, (session, _) -> session.exec()));
    local("discard", 1, (session, _) -> session.discard());
    local("readonly", 1, (session, _) -> session.setReadOnly(true));
    local("readwrite", 1, (session, _) -> session.setReadOnly(false));
    local("asking", 1, (_, _) -> Resp.OK);
    addTelling("info", -1, Info::plan);
    telling("time", 1, (session, _) -> ServerCommands.time(session));
    local("slowlog", -2, ServerCommands::slowLog);
    telling("config", -2, (_, words) -> ServerCommands.config(words));
    addTelling("cluster", -2, ServerCommands::cluster);
    telling("command", -1, (_, words) -> command(words));

    // Cluster clients send only commands that COMMAND lists, so these must be listed to be heard.
    for (Unsupported kind : Unsupported.values()) {
      Sessionless refuse =
          (_, words) -> {
            throw kind.refusalOf(words);
          };
      kind.commands().forEach(name -> add(name, -1, Keys.FIRST, READ, refuse));
    }
    local("randomkey", 1, (_, _) -> Resp.error("ERR RANDOMKEY is not supported; use SCAN"));
    described = new Resp.Array(byName.values().stream().map(Command::describe).toList());
  }

  /** The command that a request names. The common ones are found without making a string. */
  @Nullable Command find(Arguments words) {
    Command command = byShortName.get(packed(words.bytes(0)));
    return command != null ? command : find(words.keyword(0));
  }

  /** A name of up to seven bytes, in lower case after its length. Zero for any other. */
  private static long packed(byte[] name) {
    long packed = name.length < Long.BYTES ? name.length : 0;
    for (int i = 0; packed != 0 && i < name.length; i++) {
      int letter = name[i] & 0xff;
      packed = packed << 8 | (letter >= 'A' && letter <= 'Z' ? letter - 'A' + 'a' : letter);
    }
    return packed * 0x9E3779B97F4A7C15L; // Odd, so names stay distinct. The table does not mix.
  }

  @Nullable Command find(String lowerCaseName) {
    return byName.get(lowerCaseName);
  }

  @Nullable Sessionless findSessionless(String lowerCaseName) {
    return sessionless.get(lowerCaseName);
  }

  private Resp command(Arguments words) {
    if (words.count() == 1) {
      return described;
    }
    return switch (words.keyword(1)) {
      case "count" -> Resp.of(byName.size());
      case "list" -> new Resp.Array(byName.keySet().stream().map(Resp::of).toList());
      case "info" -> words.count() == 2 ? described : describeNamed(words);
      default -> throw words.unknownSubcommand();
    };
  }

  private Resp describeNamed(Arguments words) {
    words.expectCount(3, 1000);
    List<Resp> entries = new ArrayList<>();
    for (int i = 2; i < words.count(); i++) {
      Command command = find(words.keyword(i));
      entries.add(command == null ? Resp.NIL : command.describe());
    }
    return new Resp.Array(entries);
  }

  private void read(String name, int arity, Keys keys, Function<Arguments, Call> plan) {
    add(name, arity, keys, READ, (_, words) -> plan.apply(words));
  }

  private void write(String name, int arity, Keys keys, Function<Arguments, Call> plan) {
    add(name, arity, keys, WRITE, (_, words) -> plan.apply(words));
  }

  private void scripts(String suffix, Rights needs, Mode mode) {
    Handler bySource = (session, words) -> ScriptCommands.eval(session, words, mode);
    Handler byDigest = (session, words) -> ScriptCommands.evalByDigest(session, words, mode);
    add(new Command("eval" + suffix, -3, Keys.OF_SCRIPT, needs, bySource));
    add(new Command("evalsha" + suffix, -3, Keys.OF_SCRIPT, needs, byDigest));
  }

  private void local(String name, int arity, BiFunction<Session, Arguments, Resp> answer) {
    add(new Command(name, arity, Keys.NONE, READ, answering(answer)));
  }

  private void telling(String name, int arity, BiFunction<Session, Arguments, Resp> answer) {
    addTelling(name, arity, answering(answer));
  }

  private void addTelling(String name, int arity, Handler plain) {
    Handler handler = (session, words) -> plain.plan(session, words).onlyTelling();
    add(new Command(name, arity, Keys.NONE, READ, handler));
  }

  private void anonymous(String name, int arity, BiFunction<Session, Arguments, Resp> answer) {
    add(new Command(name, arity, Keys.NONE, null, answering(answer)));
  }

  private static Handler answering(BiFunction<Session, Arguments, Resp> answer) {
    return (session, words) -> Call.answered(answer.apply(session, words));
  }

  private void add(String name, int arity, Keys keys, Rights needs, Sessionless handler) {
    sessionless.put(name, handler);
    Handler inSession = (session, words) -> handler.plan(session.host.loop().random(), words);
    add(new Command(name, arity, keys, needs, inSession));
  }

  private void add(Command command) {
    byName.put(command.name(), command);
    long packed = packed(command.name().getBytes(US_ASCII));
    if (packed != 0) {
      byShortName.put(packed, command);
    }
  }
}
