package io.steadytail.sim.run;

import io.steadytail.protocol.change.Command;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimTransaction;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Transactions on a few keys of one slot, which also get every other kind of request. A transaction
 * that shows in part is seen by reading one key right after another.
 */
final class TransactionWork {
  private static final String TAG = "{t}";

  /** It is kept in pages once it has grown. */
  static final String COLLECTION = TAG + 2;

  private final Dice dice;
  private final BiFunction<SimClient, String, List<Command>> commands;
  private final BooleanSupplier stopped;
  private final List<String> keys;
  private final int scriptOneIn;

  TransactionWork(
      Dice dice, BiFunction<SimClient, String, List<Command>> commands, BooleanSupplier stopped) {
    this.stopped = stopped;
    this.dice = dice;
    this.commands = commands;
    keys = IntStream.rangeClosed(1, dice.between(2, 4)).mapToObj(i -> TAG + i).toList();
    scriptOneIn = dice.pick(List.of(2, 8, 50));
  }

  static boolean owns(String key) {
    return key.startsWith(TAG);
  }

  String key() {
    return dice.pick(keys);
  }

  void act(SimClient client, String key, Duration timeout, Runnable then) {
    List<String> chosen = Stream.of(key, otherThan(key), key()).distinct().toList();
    SimTransaction transaction = client.transaction();
    if (dice.oneIn(scriptOneIn)) {
      transaction.asScript();
    }
    switch (dice.between(1, 6)) {
      case 1 ->
          client.get(key, true, timeout, () -> client.get(chosen.get(1), true, timeout, then));
      case 2 -> {
        chosen.forEach(each -> transaction.on(each, List.of()));
        transaction.send(timeout, then);
      }
      case 3 ->
          client.watch(
              chosen.getLast(),
              timeout,
              watching -> {
                if (watching == null || stopped.getAsBoolean()) {
                  then.run();
                } else {
                  write(client, transaction, chosen).watching(watching).send(timeout, then);
                }
              });
      default -> write(client, transaction, chosen).send(timeout, then);
    }
  }

  private SimTransaction write(SimClient client, SimTransaction transaction, List<String> chosen) {
    chosen.forEach(
        key -> transaction.on(key, dice.oneIn(5) ? List.of() : commands.apply(client, key)));
    return transaction;
  }

  private String otherThan(String key) {
    return dice.pick(keys.stream().filter(other -> !other.equals(key)).toList());
  }
}
