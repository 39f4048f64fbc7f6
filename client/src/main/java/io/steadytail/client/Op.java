package io.steadytail.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Verb;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Something to do to one key, at one instant, by {@link SteadytailClient#run}. One that only reads
 * is a quorum read, and any other is a conditional write. It keeps copies of its arrays, and may be
 * run many times.
 *
 * @param <T> what it returns
 */
public final class Op<T> {
  final List<Command> commands;
  private final Function<List<Answer>, T> convert;

  private Op(List<Command> commands, Function<List<Answer>, T> convert) {
    this.commands = commands;
    this.convert = convert;
  }

  /** Replaces the key with a string. It returns whether the key existed. */
  public static Op<Boolean> put(byte[] value, Expiry expiry) {
    return of(
        Conditionals.put(value, Expiry.lifeOf(expiry), Command.When.ALWAYS, false),
        answer -> answer.before().exists());
  }

  /** Returns the key's string, if it exists. */
  public static Op<Optional<byte[]>> get() {
    return of(new Command.Look(true), answer -> Optional.ofNullable(Conditionals.stringIn(answer)));
  }

  /** Adds to an integer in decimal digits, or to zero if absent, and returns the sum. */
  public static Op<Long> increment(long amount) {
    return of(new Command.Add(amount), Conditionals::sum);
  }

  /** Returns whether the key existed. */
  public static Op<Boolean> delete() {
    return of(new Command.Delete(null, false), Answer::isDone);
  }

  /** Returns whether the key exists. */
  public static Op<Boolean> expire(Expiry expiry) {
    return of(new Command.Expire(Expiry.lifeOf(expiry), 0, false), Answer::isDone);
  }

  /**
   * Any command on a collection, by Redis's words after the key. A word is an array, or else is
   * taken as text. A random choice is made anew with each call of this.
   */
  public static Op<Result> command(Verb verb, List<?> words) {
    return command(verb, words, ThreadLocalRandom.current().nextLong());
  }

  static Op<Result> command(Verb verb, List<?> words, long seed) {
    var typed = new Command.Typed(verb, words.stream().map(Op::bytesOf).toList(), seed);
    return new Op<>(List.of(typed), answers -> answers.getFirst().result());
  }

  /**
   * Does this and then the next, and returns the next's result. If either fails, neither is
   * applied.
   */
  public <R> Op<R> then(Op<R> next) {
    return with(next, (first, second) -> second);
  }

  /** The same, with a result made of both. If {@code join} throws, both stay applied. */
  public <U, R> Op<R> with(Op<U> next, BiFunction<T, U, R> join) {
    int own = commands.size();
    return new Op<>(
        Stream.concat(commands.stream(), next.commands.stream()).toList(),
        answers ->
            join.apply(
                resultOf(answers.subList(0, own)),
                next.resultOf(answers.subList(own, answers.size()))));
  }

  /** Also gives the key an expiry. */
  public Op<T> expiring(Expiry expiry) {
    return with(expire(expiry), (result, exists) -> result);
  }

  /** Does nothing, and returns nothing, if the key may have been written since it was watched. */
  public Op<Optional<T>> ifUnchanged(Watched watched) {
    return new Op<>(
        after(new Command.IfUnchanged(watched.watch(), commands.size())),
        answers ->
            answers.getFirst().status() == Answer.Status.ABORTED
                ? Optional.empty()
                : Optional.of(resultOf(answers.subList(1, answers.size()))));
  }

  /** The same on that key, as a part of a transaction. */
  public Transaction<T> at(byte[] key) {
    return Transaction.of(key, this);
  }

  /** What it would return on the watched value. Nothing is sent or changed. */
  public T on(Watched watched) {
    return lookAt(watched.found());
  }

  /** What it would return on a value from the change feed. */
  public T on(FeedEvent.Put put) {
    return lookAt(Found.at(0, put.value(), put.value().length, put.expiresAtMillis(), put.type()));
  }

  <R> Op<R> map(Function<T, R> next) {
    return new Op<>(commands, convert.andThen(next));
  }

  /** What is sent. A single command that fails changes nothing by itself. */
  List<Command> request() {
    return commands.size() == 1 ? commands : after(new Command.AllOrNothing(commands.size()));
  }

  /** Takes the answers to its {@link #request}. */
  T outcomeOf(List<Answer> all) {
    List<Answer> answers = all.subList(all.size() - commands.size(), all.size());
    for (int i = 0; i < answers.size(); i++) {
      if (answers.get(i).hasFailed(commands.get(i))) {
        throw new WrongValueException(Conditionals.reasonOf(answers.get(i)));
      }
    }
    return resultOf(answers);
  }

  T lookAt(@Nullable Found found) {
    return outcomeOf(Commands.lookAt(request(), found == null ? Content.ABSENT : found.content()));
  }

  T resultOf(List<Answer> answers) {
    return convert.apply(answers);
  }

  private List<Command> after(Command guard) {
    return Stream.concat(Stream.of(guard), commands.stream()).toList();
  }

  private static <T> Op<T> of(Command command, Function<Answer, T> convert) {
    return new Op<>(List.of(command), answers -> convert.apply(answers.getFirst()));
  }

  static byte[] bytesOf(Object word) {
    return word instanceof byte[] bytes ? bytes.clone() : word.toString().getBytes(UTF_8);
  }
}
