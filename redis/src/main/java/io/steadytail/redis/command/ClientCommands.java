package io.steadytail.redis.command;

import static io.steadytail.protocol.net.Rights.READ;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.util.NetUtil;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.pubsub.Topic.Kind;
import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.command.Instance.Client;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pubsub.Subscriptions;
import io.steadytail.redis.resp.Resp;
import io.steadytail.transport.ClientSocket;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The commands that show and close the Redis connections of a whole process. */
final class ClientCommands {
  private static final Set<String> ABSENT_TYPES = Set.of("master", "replica", "slave");

  private static final int MOST_WORDS = 100;

  private ClientCommands() {}

  static void register(Registry table) {
    table.add(new Command("client", -2, Keys.NONE, READ, ClientCommands::plan));
  }

  private static Call plan(Session session, Arguments words) {
    return switch (words.keyword(1)) {
      case "list" -> list(session, words);
      case "kill" -> kill(session, words);
      case "info" -> {
        words.expectCount(2, 2);
        yield describe(session, client -> client.session().id == session.id);
      }
      default -> Call.answered(ConnectionCommands.client(session, words));
    };
  }

  private static Call list(Session session, Arguments words) {
    session.require(Rights.ADMIN, "client|list");
    if (words.count() == 2) {
      return describe(session, _ -> true);
    } else if (words.count() == 4 && words.keyword(2).equals("type")) {
      return describe(session, ofType(words, 3));
    } else if (words.count() >= 4 && words.keyword(2).equals("id")) {
      Set<Long> ids =
          IntStream.range(3, words.count()).mapToObj(words::integer).collect(Collectors.toSet());
      return describe(session, client -> ids.contains(client.session().id));
    }
    throw Rejected.syntax();
  }

  private static Call describe(Session session, Predicate<Client> wanted) {
    return session
        .host
        .part()
        .askAll(
            part ->
                part.clients.stream()
                    .filter(wanted)
                    .map(ClientCommands::line)
                    .collect(Collectors.joining()),
            lines -> new Resp.Verbatim(String.join("", lines)));
  }

  /** redis-py needs every one of Redis's numbers, also those for things that don't exist here. */
  private static String line(Client client) {
    Session session = client.session();
    var socket = new ClientSocket(client.channel());
    Subscriptions own = session.subscriptions();
    return String.join(
        " ",
        "id=" + session.id,
        "addr=" + address(client),
        "laddr=" + NetUtil.toSocketAddressString(session.local),
        "name=" + (session.name == null ? "" : new String(session.name, US_ASCII)),
        "age=" + TimeUnit.NANOSECONDS.toSeconds(socket.ageNanos()),
        "idle=" + TimeUnit.NANOSECONDS.toSeconds(socket.silentNanos()),
        "flags=" + (session.isInTransaction() ? "x" : session.isSubscribed() ? "P" : "N"),
        "db=0",
        "sub=" + (own == null ? 0 : own.count(Kind.CHANNEL)),
        "psub=" + (own == null ? 0 : own.count(Kind.PATTERN)),
        "ssub=" + (own == null ? 0 : own.count(Kind.SHARD_CHANNEL)),
        "multi=" + session.queuedCommands(),
        "qbuf=" + client.buffers().queuedBytes(),
        "qbuf-free=0 argv-mem=0 obl=0 oll=0",
        "omem=" + (client.buffers().unsentBytes() + (own == null ? 0 : own.unreadBytes())),
        "tot-mem=" + client.buffers().totalBytes(),
        "user=" + session.user.replaceAll("[^!-~]", "?"),
        "resp=" + (session.resp3 ? 3 : 2) + "\n");
  }

  private static Call kill(Session session, Arguments words) {
    session.require(Rights.ADMIN, "client|kill");
    if (words.count() == 3) {
      String address = words.text(2);
      return close(
          session,
          client -> address(client).equals(address),
          count -> count == 0 ? Resp.error("ERR No such client") : Resp.OK);
    } else if (words.count() < 4 || words.count() % 2 != 0 || words.count() > MOST_WORDS) {
      throw Rejected.syntax();
    }
    Predicate<Client> wanted = _ -> true;
    boolean skipMe = true;
    for (int i = 2; i < words.count(); i += 2) {
      if (!words.keyword(i).equals("skipme")) {
        wanted = wanted.and(filter(words, i));
      } else if (Set.of("yes", "no").contains(words.keyword(i + 1))) {
        skipMe = words.keyword(i + 1).equals("yes");
      } else {
        throw Rejected.syntax();
      }
    }
    return close(
        session,
        skipMe ? wanted.and(client -> client.session().id != session.id) : wanted,
        Resp::of);
  }

  private static Predicate<Client> filter(Arguments words, int at) {
    String text = words.text(at + 1);
    return switch (words.keyword(at)) {
      case "id" -> {
        long id = words.integer(at + 1);
        yield client -> client.session().id == id;
      }
      case "addr" -> client -> address(client).equals(text);
      case "laddr" -> client -> NetUtil.toSocketAddressString(client.session().local).equals(text);
      case "user" -> client -> client.session().user.equals(text);
      case "type" -> ofType(words, at + 1);
      default -> throw Rejected.syntax();
    };
  }

  private static Predicate<Client> ofType(Arguments words, int at) {
    boolean normal = words.keyword(at).equals("normal");
    boolean subscribed = words.keyword(at).equals("pubsub");
    if (!normal && !subscribed && !ABSENT_TYPES.contains(words.keyword(at))) {
      throw new Rejected("ERR Unknown client type '" + words.quoted(at) + "'");
    }
    return client -> client.session().isSubscribed() ? subscribed : normal;
  }

  private static Call close(Session asker, Predicate<Client> wanted, LongFunction<Resp> format) {
    return asker
        .host
        .part()
        .askAll(
            part -> {
              List<Client> victims = part.clients.stream().filter(wanted).toList();
              victims.forEach(victim -> close(victim, asker));
              return victims.size();
            },
            counts -> format.apply(counts.stream().mapToLong(Integer::longValue).sum()));
  }

  private static void close(Client victim, Session asker) {
    victim.session().end();
    if (victim.session().id != asker.id) { // The asker is sent its reply first.
      var _ = victim.channel().close();
    }
  }

  private static String address(Client client) {
    return client.channel().remoteAddress() instanceof InetSocketAddress remote
        ? NetUtil.toSocketAddressString(remote)
        : "";
  }
}
