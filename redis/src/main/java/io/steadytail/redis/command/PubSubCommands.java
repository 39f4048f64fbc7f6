package io.steadytail.redis.command;

import static io.steadytail.protocol.net.Rights.READ;
import static io.steadytail.protocol.net.Rights.WRITE;

import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.protocol.pubsub.Topic.Kind;
import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.PublishCall;
import io.steadytail.redis.pubsub.Post;
import io.steadytail.redis.pubsub.Subscriptions;
import io.steadytail.redis.resp.Resp;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code PUBLISH}, {@code SUBSCRIBE}, their kin, and {@code PUBSUB}. */
final class PubSubCommands {
  private static final Set<String> HEARD_WHILE_SUBSCRIBED =
      Set.of(
          "subscribe",
          "psubscribe",
          "ssubscribe",
          "unsubscribe",
          "punsubscribe",
          "sunsubscribe",
          "quit",
          "reset");

  private static final int MOST_COUNTED = 1000;

  private PubSubCommands() {}

  static void register(Registry table) {
    registerKind(table, "", Kind.CHANNEL, Keys.NONE);
    registerKind(table, "p", Kind.PATTERN, Keys.NONE);
    registerKind(table, "s", Kind.SHARD_CHANNEL, Keys.ALL);
    table.add(
        new Command("publish", 3, Keys.NONE, WRITE, (_, words) -> new PublishCall(draftOf(words))));
    table.add(
        new Command(
            "spublish", 3, Keys.FIRST, WRITE, (_, words) -> new PublishCall(draftOf(words))));
    table.add(new Command("pubsub", -2, Keys.NONE, READ, PubSubCommands::inquire));
  }

  private static void registerKind(Registry table, String prefix, Kind kind, Keys keys) {
    table.add(
        new Command(
            prefix + "subscribe", -2, keys, READ, (it, words) -> change(it, words, kind, true)));
    table.add(
        new Command(
            prefix + "unsubscribe", -1, keys, READ, (it, words) -> change(it, words, kind, false)));
  }

  /** What takes a command's place on a subscribed connection in RESP2. Null if it runs as ever. */
  static @Nullable Call whileSubscribed(Command command, Arguments words) {
    if (HEARD_WHILE_SUBSCRIBED.contains(command.name())) {
      return null;
    } else if (command.name().equals("ping")) {
      Resp echo = ConnectionCommands.ping(words);
      return Call.answered(Resp.array(Resp.of("pong"), words.count() == 1 ? Resp.of("") : echo));
    }
    throw new Rejected(
        "ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
            .formatted(command.name()));
  }

  static boolean publishes(String command) {
    return command.equals("publish") || command.equals("spublish");
  }

  static Resp.Unsent.Message messageOf(Arguments words) {
    Kind kind = words.keyword(0).equals("spublish") ? Kind.SHARD_CHANNEL : Kind.CHANNEL;
    return new Resp.Unsent.Message(topic(kind, words, 1), words.bytes(2));
  }

  static Resp draftOf(Arguments words) {
    return new Resp.Unsent(List.of(messageOf(words)), null);
  }

  private static Call change(Session session, Arguments words, Kind kind, boolean joins) {
    List<Topic> topics = topics(kind, words, 1);
    Subscriptions own = session.openSubscriptions();
    return Call.first(
        topics.stream().mapToInt(topic -> 128 + 2 * topic.name().length).sum(),
        reply -> {
          if (joins) {
            own.subscribe(kind, topics, reply);
          } else {
            own.unsubscribe(kind, topics, reply);
          }
        });
  }

  private static Call inquire(Session session, Arguments words) {
    Post post = session.post();
    return switch (words.keyword(1)) {
      case "channels" -> search(post, words, Kind.CHANNEL);
      case "shardchannels" -> search(post, words, Kind.SHARD_CHANNEL);
      case "numsub" -> count(post, words, Kind.CHANNEL);
      case "shardnumsub" -> count(post, words, Kind.SHARD_CHANNEL);
      case "numpat" -> {
        words.expectCount(2, 2);
        yield Call.inquiry(reply -> post.count(new Topic(Kind.PATTERN, new byte[0]), reply));
      }
      case "help" ->
          Call.answered(
              new Resp.Array(
                  Stream.of(
                          "CHANNELS [<pattern>]",
                          "NUMPAT",
                          "NUMSUB [<channel> ...]",
                          "SHARDCHANNELS [<pattern>]",
                          "SHARDNUMSUB [<shardchannel> ...]")
                      .<Resp>map(Resp.Status::new)
                      .toList()));
      default -> throw words.unknownSubcommand();
    };
  }

  private static Call search(Post post, Arguments words, Kind kind) {
    if (words.count() > 3) {
      throw new Rejected(
          "ERR unknown subcommand or wrong number of arguments for '%s'. Try PUBSUB HELP."
              .formatted(words.quoted(1)));
    }
    byte[] pattern = words.count() == 3 ? topic(Kind.PATTERN, words, 2).name() : null;
    return Call.inquiry(reply -> post.search(kind, pattern, reply));
  }

  private static Call count(Post post, Arguments words, Kind kind) {
    if (words.count() - 2 > MOST_COUNTED) {
      throw Rejected.unlikeRedis("ERR PUBSUB counts at most 1,000 channels at once");
    }
    List<Topic> channels = topics(kind, words, 2);
    return channels.isEmpty()
        ? Call.answered(Resp.EMPTY)
        : Call.inquiry(reply -> countEach(post, channels, reply));
  }

  private static void countEach(Post post, List<Topic> channels, Consumer<Resp> reply) {
    Resp[] pairs = new Resp[2 * channels.size()];
    int[] left = {channels.size()};
    for (int i = 0; i < channels.size(); i++) {
      int at = 2 * i;
      pairs[at] = Resp.of(channels.get(i).name());
      post.count(
          channels.get(i),
          count -> {
            pairs[at + 1] = count;
            if (--left[0] == 0) {
              reply.accept(
                  Arrays.stream(pairs)
                      .filter(Resp.Problem.class::isInstance)
                      .findFirst()
                      .orElseGet(() -> Resp.array(pairs)));
            }
          });
    }
  }

  private static List<Topic> topics(Kind kind, Arguments words, int from) {
    return IntStream.range(from, words.count()).mapToObj(i -> topic(kind, words, i)).toList();
  }

  private static Topic topic(Kind kind, Arguments words, int index) {
    try {
      return new Topic(kind, words.bytes(index));
    } catch (IllegalArgumentException tooLong) {
      throw Rejected.unlikeRedis("ERR " + tooLong.getMessage());
    }
  }
}
