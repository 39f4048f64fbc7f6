package io.steadytail.redis.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.util.collection.LongObjectHashMap;
import io.steadytail.core.Invariant;
import io.steadytail.redis.command.Registry.Sessionless;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every command that has a name here, including those that are refused with a reason. */
public final class CommandTable {
  private final Map<String, Sessionless> sessionless = new HashMap<>();
  private final Map<String, Command> byName = new LinkedHashMap<>();
  private final LongObjectHashMap<Command> byShortName = new LongObjectHashMap<>();
  private final Resp described;

  public CommandTable() {
    var table = new Registry(this::add, sessionless::put);
    ReadCommands.register(table);
    KeyspaceCommands.register(table);
    WriteCommands.register(table);
    ChangeCommands.register(table);
    ScriptCommands.register(table);
    TypedCommands.register(table);
    KeysCommands.register(table);
    ConnectionCommands.register(table);
    ClientCommands.register(table);
    Transaction.register(table);
    ServerCommands.register(table);
    PubSubCommands.register(table);
    Unsupported.register(table);
    table.telling("command", -1, (_, words) -> command(words));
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

  private void add(Command command) {
    Command earlier = byName.put(command.name(), command);
    Invariant.check(earlier == null, "only one family registers " + command.name());
    long packed = packed(command.name().getBytes(US_ASCII));
    if (packed != 0) {
      byShortName.put(packed, command);
    }
  }
}
