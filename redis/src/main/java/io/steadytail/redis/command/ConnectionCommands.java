package io.steadytail.redis.command;

import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.resp.Resp;
import io.steadytail.transport.Credentials;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The handshake, and the other commands about the connection itself. */
final class ConnectionCommands {
  private static final Resp PONG = new Resp.Status("PONG");
  private static final int MAX_NAME_BYTES = 1024;

  private ConnectionCommands() {}

  static void register(Registry table) {
    table.add(new Command("hello", -1, Keys.NONE, null, ConnectionCommands::hello));
    table.add(new Command("auth", -2, Keys.NONE, null, ConnectionCommands::auth));
    table.anonymous("quit", -1, (session, _) -> session.quit());
    table.add(new Command("reset", 1, Keys.NONE, null, (session, _) -> session.planReset()));
    table.telling("ping", -1, (_, words) -> ping(words));
    table.telling("echo", 2, (_, words) -> Resp.of(words.bytes(1)));
    table.local("select", 2, (_, words) -> select(words));
    table.local("readonly", 1, (session, _) -> session.setReadOnly(true));
    table.local("readwrite", 1, (session, _) -> session.setReadOnly(false));
    table.local("asking", 1, (_, _) -> Resp.OK);
  }

  private static Call hello(Session session, Arguments words) {
    long protocol = words.count() > 1 ? protocolOf(words) : session.resp3 ? 3 : 2;
    int auth = 0;
    int name = 0;
    for (int i = 2; i < words.count(); ) {
      int following = words.count() - i - 1;
      if (words.keyword(i).equals("auth") && following >= 2) {
        auth = i + 1;
        i += 3;
      } else if (words.keyword(i).equals("setname") && following >= 1) {
        name = i + 1;
        i += 2;
      } else {
        throw new Rejected("ERR Syntax error in HELLO option '" + words.quoted(i) + "'");
      }
    }
    byte[] newName = name > 0 ? nameOf(words.bytes(name)) : session.name;
    if (auth > 0) {
      var credentials = new Credentials(words.text(auth), words.text(auth + 1));
      return session.logIn(credentials, () -> greet(session, protocol, newName));
    } else if (session.isAnonymous()) {
      throw new Rejected("NOAUTH log in first, with AUTH or HELLO <proto> AUTH <user> <pass>");
    }
    boolean changes = session.resp3 != (protocol == 3) || !Arrays.equals(newName, session.name);
    Call call = Call.answered(greet(session, protocol, newName));
    return changes ? call : call.onlyTelling();
  }

  private static Resp greet(Session session, long protocol, byte @Nullable [] name) {
    session.rename(name, session.libraryVersion);
    session.resp3 = protocol == 3;
    return Resp.map(
        Resp.of("server"), Resp.of("redis"),
        Resp.of("version"), Resp.of(ServerCommands.REDIS_VERSION),
        Resp.of("proto"), Resp.of(protocol),
        Resp.of("id"), Resp.of(session.id),
        Resp.of("mode"), Resp.of("cluster"),
        Resp.of("role"), Resp.of("master"),
        Resp.of("modules"), Resp.EMPTY);
  }

  private static Call auth(Session session, Arguments words) {
    if (words.count() > 3) {
      throw Rejected.syntax();
    }
    String user = words.count() == 3 ? words.text(1) : "default";
    return session.logIn(new Credentials(user, words.text(words.count() - 1)), () -> Resp.OK);
  }

  static Resp ping(Arguments words) {
    if (words.count() > 2) {
      throw Rejected.wrongCount("ping");
    }
    return words.count() == 1 ? PONG : Resp.of(words.bytes(1));
  }

  static Resp select(Arguments words) {
    return words.integer(1) == 0 ? Resp.OK : Resp.error("ERR DB index is out of range");
  }

  static Resp client(Session session, Arguments words) {
    return switch (words.keyword(1)) {
      case "id" -> {
        words.expectCount(2, 2);
        yield Resp.of(session.id);
      }
      case "getname" -> {
        words.expectCount(2, 2);
        yield Resp.of(session.name);
      }
      case "setname" -> {
        words.expectCount(3, 3);
        session.rename(nameOf(words.bytes(2)), session.libraryVersion);
        yield Resp.OK;
      }
      case "setinfo" -> {
        words.expectCount(4, 4);
        if (words.keyword(2).equals("lib-ver")) {
          byte[] version = words.bytes(3);
          session.rename(session.name, version.length <= MAX_NAME_BYTES ? version : null);
        }
        yield Resp.OK;
      }
      default -> throw words.unknownSubcommand();
    };
  }

  private static long protocolOf(Arguments words) {
    long protocol;
    try {
      protocol = words.integer(1);
    } catch (Rejected _) {
      throw new Rejected("ERR Protocol version is not an integer or out of range");
    }
    if (protocol != 2 && protocol != 3) {
      throw new Rejected("NOPROTO unsupported protocol version");
    }
    return protocol;
  }

  private static byte @Nullable [] nameOf(byte[] name) {
    if (name.length > MAX_NAME_BYTES) {
      throw new Rejected("ERR client name is over the limit of 1 KiB");
    }
    for (byte each : name) {
      if (each < '!' || each > '~') {
        throw new Rejected(
            "ERR Client names cannot contain spaces, newlines or special characters.");
      }
    }
    return name.length == 0 ? null : name;
  }
}
