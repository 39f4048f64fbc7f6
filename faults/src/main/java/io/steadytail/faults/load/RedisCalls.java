package io.steadytail.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.faults.history.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;

/** A call's steps as Redis commands. Several make a transaction, or a script runs them. */
final class RedisCalls {
  /** Each command comes after the count of its words. */
  private static final String SCRIPT =
      """
      local replies, at = {}, 1
      while ARGV[at] do
        replies[#replies + 1] = redis.call(unpack(ARGV, at + 1, at + ARGV[at]))
        at = at + ARGV[at] + 1
      end
      return replies
      """;

  private RedisCalls() {}

  static int replyCount(Request request) {
    return request.steps().size() > 1 ? request.steps().size() + 2 : 1;
  }

  static void write(Connection connection, Request request) {
    if (request.steps().size() > 1) {
      connection.sendCommand(Command.MULTI);
    }
    request.steps().forEach(step -> write(connection, request.keys().getFirst(), step));
    if (request.steps().size() > 1) {
      connection.sendCommand(Command.EXEC);
    }
  }

  /** A plain write is promised more than a script is: it always settles its key. */
  static boolean suitsAScript(Request request) {
    List<Step> steps = request.steps();
    return steps.size() > 1
        || steps.stream().anyMatch(step -> step.equals(Step.GET) || !step.verb().isPlain());
  }

  static void writeAsScript(Connection connection, Request request) {
    List<byte[]> words =
        new ArrayList<>(List.of(SCRIPT.getBytes(UTF_8), new byte[] {'1'}, request.key(0)));
    for (Step step : request.steps()) {
      List<byte[]> its = wordsOf(request.keys().getFirst(), step);
      words.add(Integer.toString(its.size()).getBytes(UTF_8));
      words.addAll(its);
    }
    boolean reads = request.steps().equals(List.of(Step.GET));
    connection.sendCommand(reads ? Command.EVAL_RO : Command.EVAL, words.toArray(byte[][]::new));
  }

  private static void write(Connection connection, String key, Step step) {
    List<byte[]> words = wordsOf(key, step);
    byte[] name = words.removeFirst();
    connection.sendCommand(() -> name, words.toArray(byte[][]::new));
  }

  private static List<byte[]> wordsOf(String key, Step step) {
    String life = step.ttlMillis() == 0 ? "" : " PX life";
    String form =
        switch (step.verb()) {
          case GET, DEL, GETDEL, PERSIST -> step.verb() + " key";
          case SET -> "SET key value" + life;
          case SET_NX -> "SET key value NX" + life;
          case SET_XX -> "SET key value XX" + life;
          case SET_XX_KEEPTTL -> "SET key value XX KEEPTTL";
          case SET_IFEQ -> "SET key value IFEQ expected" + life;
          case SET_GET -> "SET key value GET" + life;
          case DELIFEQ -> "DELIFEQ key expected";
          case APPEND, INCRBY -> step.verb() + " key value";
          case EXPIRE -> "PEXPIRE key life";
          case EXPIRE_NX -> "PEXPIRE key life NX";
          case GETEX -> "GETEX key" + life;
        };
    List<byte[]> words = new ArrayList<>();
    for (String word : form.split(" ", -1)) {
      words.add(
          switch (word) {
            case "key" -> key.getBytes(UTF_8);
            case "value" -> Texts.of(key).bytes(step.value());
            case "expected" -> Texts.of(key).bytes(step.expected());
            case "life" -> Long.toString(step.ttlMillis()).getBytes(UTF_8);
            default -> word.getBytes(UTF_8);
          });
    }
    return words;
  }

  static List<String> replies(Request request, @Nullable Object last) {
    Texts texts = Texts.of(request.keys().getFirst());
    List<Step> steps = request.steps();
    return IntStream.range(0, steps.size())
        .mapToObj(
            i -> reply(steps.get(i), last instanceof List<?> each ? each.get(i) : last, texts))
        .toList();
  }

  private static String reply(Step step, @Nullable Object reply, Texts texts) {
    if (reply instanceof Exception error) {
      throw new IllegalStateException("an undocumented reply to " + step, error);
    }
    return switch (step.verb().shows()) {
      case NOTHING -> Texts.whether(reply != null);
      case WHETHER_DONE -> Texts.whether(reply != null && !reply.equals(0L));
      case VALUE_FOUND -> texts.text((byte[]) reply);
      case NEW_LENGTH, SUM -> reply instanceof Long number ? texts.length(number) : Step.GARBLED;
    };
  }
}
