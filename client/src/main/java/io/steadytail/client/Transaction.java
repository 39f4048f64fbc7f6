package io.steadytail.client;

import io.steadytail.client.Operations.Watched;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.Atomically.Mode;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.collection.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Something to do to keys of one slot, at one instant, by {@link SteadytailClient#run}. If any part
 * fails, none is applied. It keeps copies of its arrays, and may be run many times.
 *
 * @param <T> what it returns
 */
public final class Transaction<T> {
  private final List<Command> commands;
  private final Function<List<Answer>, T> convert;
  private final boolean isWatched;

  private Transaction(List<Command> commands, Function<List<Answer>, T> convert, boolean watched) {
    this.commands = commands;
    this.convert = convert;
    isWatched = watched;
  }

  static <T> Transaction<T> of(byte[] key, Op<T> op) {
    if (op.commands.stream().anyMatch(Command.IfUnchanged.class::isInstance)) {
      throw new IllegalArgumentException("a watch guards a whole transaction: use its ifUnchanged");
    }
    return new Transaction<>(
        Stream.concat(Stream.of(on(List.of(key))), op.commands.stream()).toList(),
        answers -> op.resultOf(answers.subList(1, answers.size())),
        false);
  }

  /**
   * Any command on several keys. They come in Redis's order, with a destination first. A word is an
   * array, or else is taken as text.
   */
  public static Transaction<Result> command(KeysVerb verb, List<byte[]> keys, List<?> words) {
    var across = new Command.Across(verb, words.stream().map(Op::bytesOf).toList());
    return new Transaction<>(List.of(on(keys), across), all -> all.getLast().result(), false);
  }

  /** Does this and then the next, and returns the next's result. */
  public <R> Transaction<R> then(Transaction<R> next) {
    return with(next, (first, second) -> second);
  }

  /** The same, with a result made of both. If {@code join} throws, both stay applied. */
  public <U, R> Transaction<R> with(Transaction<U> next, BiFunction<T, U, R> join) {
    if (isWatched || next.isWatched) {
      throw new IllegalArgumentException("a watch guards a whole transaction, so it comes last");
    }
    int own = commands.size();
    return new Transaction<>(
        Stream.concat(commands.stream(), next.commands.stream()).toList(),
        answers ->
            join.apply(
                convert.apply(answers.subList(0, own)),
                next.convert.apply(answers.subList(own, answers.size()))),
        false);
  }

  /**
   * Does nothing, and returns nothing, if one of these keys may have been written since it was
   * watched.
   */
  public Transaction<Optional<T>> ifUnchanged(Map<byte[], Watched> watches) {
    if (isWatched) {
      throw new IllegalArgumentException("a transaction takes all its watches at once");
    }
    List<Command> all = new ArrayList<>(commands);
    watches.forEach(
        (key, watched) ->
            all.addAll(List.of(on(List.of(key)), new Command.IfUnchanged(watched.watch(), 0))));
    return new Transaction<>(
        List.copyOf(all),
        answers ->
            answers.getFirst().status() == Answer.Status.ABORTED
                ? Optional.empty()
                : Optional.of(convert.apply(answers.subList(0, commands.size()))),
        true);
  }

  byte[] firstKey() {
    return ((Command.On) commands.getFirst()).keys().getFirst();
  }

  List<Command> request() {
    boolean writes = commands.stream().anyMatch(Commands::isWrite);
    var terms = new Command.Atomically(writes ? Mode.ALL_OR_NOTHING : Mode.READ, Answers.MAX_BYTES);
    return Stream.concat(Stream.of(terms), commands.stream()).toList();
  }

  /** Takes the answers to its {@link #request}. */
  T outcomeOf(List<Answer> all) {
    if (Transactions.isOverLimit(all)) {
      throw new WrongValueException(Transactions.TOO_LARGE.substring("ERR ".length()));
    } else if (Transactions.needsRoom(all)) {
      throw new WrongValueException("a transaction returns at most 4 MiB");
    }
    List<Answer> answers = all.subList(1, all.size());
    for (int i = 0; i < answers.size(); i++) {
      if (answers.get(i).hasFailed(commands.get(i))) {
        throw new WrongValueException(Conditionals.reasonOf(answers.get(i)));
      }
    }
    return convert.apply(answers);
  }

  private static Command on(List<byte[]> keys) {
    return new Command.On(keys.stream().map(key -> Sizes.checkKey(key).clone()).toList());
  }
}
