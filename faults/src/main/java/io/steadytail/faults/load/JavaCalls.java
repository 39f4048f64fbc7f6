package io.steadytail.faults.load;

import static io.steadytail.faults.load.Texts.whether;

import io.steadytail.client.Expiry;
import io.steadytail.client.SteadytailClient;
import io.steadytail.faults.history.Step;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.Expire;
import io.steadytail.protocol.change.Command.Put;
import io.steadytail.protocol.change.Command.When;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Numbers;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A call's steps through the Java client: by a method of its own, or else by {@code change}. */
record JavaCalls(SteadytailClient client, Request request, Texts texts) {
  JavaCalls(SteadytailClient client, Request request) {
    this(client, request, Texts.of(request.keys().getFirst()));
  }

  List<String> send(boolean async) {
    Step first = request.steps().getFirst();
    return request.steps().size() > 1 || (async && !first.verb().isPlain())
        ? change(async)
        : List.of(sendAlone(first));
  }

  private String sendAlone(Step step) {
    byte[] key = request.key(0);
    byte[] value = texts.bytes(step.value());
    byte[] expected = texts.bytes(step.expected());
    Expiry expiry =
        step.ttlMillis() == 0 ? Expiry.NEVER : Expiry.after(Duration.ofMillis(step.ttlMillis()));
    try {
      return switch (step.verb()) {
        case GET -> found(client.get(key));
        case SET -> {
          client.put(key, value, expiry);
          yield Step.YES;
        }
        case DEL -> {
          client.delete(key);
          yield Step.YES;
        }
        case SET_NX -> whether(client.putIfAbsent(key, value, expiry));
        case SET_XX -> whether(client.putIfPresent(key, value, expiry));
        case SET_IFEQ -> whether(client.compareAndSet(key, expected, value, expiry));
        case SET_GET -> found(client.getAndPut(key, value, expiry));
        case GETDEL -> found(client.getAndDelete(key));
        case DELIFEQ -> whether(client.compareAndDelete(key, expected));
        case APPEND -> texts.length(client.append(key, value));
        case INCRBY -> Long.toString(client.increment(key, Long.parseLong(step.value())));
        case EXPIRE -> whether(client.expire(key, expiry));
        case GETEX -> found(client.getAndExpire(key, expiry));
        case SET_XX_KEEPTTL, EXPIRE_NX, PERSIST -> change(false).getFirst();
      };
    } finally {
      List.of(key, value, expected).forEach(JavaRoute::overwrite);
    }
  }

  private String found(byte @Nullable [] value) {
    String text = texts.text(value);
    JavaRoute.overwrite(value);
    return text;
  }

  private List<String> change(boolean async) {
    List<Command> commands = request.steps().stream().map(this::command).toList();
    var answers =
        async
            ? JavaRoute.await(client.changeAsync(request.key(0), commands))
            : client.change(request.key(0), commands);
    return IntStream.range(0, commands.size())
        .mapToObj(
            i -> {
              var answer = answers.get(i);
              return switch (request.steps().get(i).verb().shows()) {
                case NOTHING -> Step.YES;
                case WHETHER_DONE -> whether(answer.isDone());
                case VALUE_FOUND -> texts.text(answer.before().value());
                case NEW_LENGTH -> texts.length(answer.after().valueBytes());
                case SUM -> "" + Numbers.integer(Objects.requireNonNull(answer.after().value()));
              };
            })
        .toList();
  }

  private Command command(Step step) {
    byte[] value = texts.bytes(step.value());
    byte[] expected = texts.bytes(step.expected());
    Life life = step.ttlMillis() == 0 ? Life.ENDLESS : Life.after(step.ttlMillis());
    return switch (step.verb()) {
      case GET -> new Command.Look(true);
      case SET -> new Put(value, life, When.ALWAYS, null, false);
      case DEL -> new Command.Delete(null, false);
      case SET_NX -> new Put(value, life, When.ABSENT, null, false);
      case SET_XX -> new Put(value, life, When.PRESENT, null, false);
      case SET_XX_KEEPTTL -> new Put(value, Life.KEEP, When.PRESENT, null, false);
      case SET_IFEQ -> new Put(value, life, When.PRESENT, expected, false);
      case SET_GET -> new Put(value, life, When.ALWAYS, null, true);
      case GETDEL -> new Command.Delete(null, true);
      case DELIFEQ -> new Command.Delete(expected, false);
      case APPEND -> new Command.Append(value);
      case INCRBY -> new Command.Add(Long.parseLong(step.value()));
      case EXPIRE -> new Expire(life, 0, false);
      case EXPIRE_NX -> new Expire(life, Expire.IF_ENDLESS, false);
      case PERSIST -> new Expire(Life.ENDLESS, Expire.IF_EXPIRING, false);
      case GETEX -> new Expire(life, 0, true);
    };
  }
}
