package io.steadytail.redis.command;

import static io.steadytail.protocol.net.Rights.READ;
import static io.steadytail.protocol.net.Rights.WRITE;

import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.command.Command.Handler;
import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.resp.Resp;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Takes each family's commands for a {@link CommandTable}, with those that the family refuses. */
final class Registry {
  /** The handler of a command that is the same on any connection, and so in a script too. */
  interface Sessionless {
    Call plan(RandomGenerator random, Arguments words);
  }

  private final Consumer<Command> table;
  private final BiConsumer<String, Sessionless> forScripts;

  Registry(Consumer<Command> table, BiConsumer<String, Sessionless> forScripts) {
    this.table = table;
    this.forScripts = forScripts;
  }

  void read(String name, int arity, Keys keys, Function<Arguments, Call> plan) {
    add(name, arity, keys, READ, (_, words) -> plan.apply(words));
  }

  void write(String name, int arity, Keys keys, Function<Arguments, Call> plan) {
    add(name, arity, keys, WRITE, (_, words) -> plan.apply(words));
  }

  /** Answered at once, without the store. */
  void local(String name, int arity, BiFunction<Session, Arguments, Resp> answer) {
    add(new Command(name, arity, Keys.NONE, READ, answering(answer)));
  }

  /** The same, for a command that changes nothing, and so may still be refused afterwards. */
  void telling(String name, int arity, BiFunction<Session, Arguments, Resp> answer) {
    addTelling(name, arity, answering(answer));
  }

  void addTelling(String name, int arity, Handler plain) {
    Handler handler = (session, words) -> plain.plan(session, words).onlyTelling();
    add(new Command(name, arity, Keys.NONE, READ, handler));
  }

  /** Allowed before signing in. */
  void anonymous(String name, int arity, BiFunction<Session, Arguments, Resp> answer) {
    add(new Command(name, arity, Keys.NONE, null, answering(answer)));
  }

  private static Handler answering(BiFunction<Session, Arguments, Resp> answer) {
    return (session, words) -> Call.answered(answer.apply(session, words));
  }

  void add(String name, int arity, Keys keys, Rights needs, Sessionless handler) {
    forScripts.accept(name, handler);
    Handler inSession = (session, words) -> handler.plan(session.host.loop().random(), words);
    add(new Command(name, arity, keys, needs, inSession));
  }

  void add(Command command) {
    table.accept(command);
  }

  /**
   * Cluster clients send only commands that {@code COMMAND} lists. And some libraries take an
   * unknown command for a passing fault, and send it again for ever. So refused ones are listed.
   *
   * @param lack completes "Steadytail has no"
   * @param names with spaces between them
   */
  void refuse(String lack, String names) {
    Sessionless refusal =
        (_, words) -> {
          throw Unsupported.refusal(lack, words);
        };
    for (String name : names.split(" ", -1)) {
      add(name, -1, Keys.FIRST, READ, refusal);
    }
  }
}
