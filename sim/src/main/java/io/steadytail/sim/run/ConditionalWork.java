package io.steadytail.sim.run;

import io.steadytail.client.Expiry;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.Expire;
import io.steadytail.protocol.change.Command.When;
import io.steadytail.protocol.change.Life;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Conditional writes, on keys that also get plain ones. Each run has its own mix. Appends tell the
 * most: a value then lists every write that it came from, in order, and any that applied twice.
 */
final class ConditionalWork {
  private static final int KINDS = 9;
  private static final int APPEND = 0;
  private static final int LEAST_BYTES = 4;

  private final SimCluster cluster;
  private final Dice dice;
  private final Supplier<Expiry> expiries;
  private final IntSupplier valueBytes;
  private final List<Integer> kinds = new ArrayList<>(List.of(APPEND));
  private final TypedWork typed;
  private final PagedWork paged;
  private final int typedOneIn;
  private final TransactionWork transactions;
  private final int taggedPercent;
  private final int pagedOneIn;
  private final int hotKeys;
  private final int coldKeys;
  private final int plainOneIn;
  private final int scriptOneIn;

  ConditionalWork(
      SimCluster cluster,
      Dice dice,
      Supplier<Expiry> expiries,
      IntSupplier valueBytes,
      BooleanSupplier stopped) {
    this.cluster = cluster;
    this.dice = dice;
    this.expiries = expiries;
    this.valueBytes = valueBytes;
    typed = new TypedWork(dice, expiries, stopped);
    typedOneIn = dice.pick(List.of(2, 4, 20));
    taggedPercent = dice.pick(List.of(0, 0, 30, 80));
    paged = new PagedWork(dice, expiries);
    transactions = new TransactionWork(dice, this::commands, stopped);
    pagedOneIn = dice.pick(List.of(2, 4, 20));
    hotKeys = dice.between(1, 2);
    coldKeys = dice.pick(List.of(1, 4, 16));
    plainOneIn = dice.pick(List.of(2, 3, 6));
    scriptOneIn = dice.pick(List.of(2, 8, 50));
    for (int kind = 0; kind < KINDS; kind++) {
      for (int weight = dice.pick(List.of(0, 1, 3)); weight > 0; weight--) {
        kinds.add(kind);
      }
    }
  }

  String key() {
    if (dice.between(1, 100) <= taggedPercent) {
      return transactions.key();
    } else if (dice.oneIn(typedOneIn)) {
      return typed.key();
    } else if (dice.oneIn(pagedOneIn)) {
      return paged.key();
    }
    return dice.oneIn(3) ? "seat" + dice.between(1, coldKeys) : "lock" + dice.between(1, hotKeys);
  }

  boolean isPlain(String key) {
    return dice.oneIn(PagedWork.owns(key) ? 4 * plainOneIn : plainOneIn);
  }

  /** Sometimes several callers at once, so that they share a request and leave it early. */
  void change(SimClient client, String key, Duration timeout, Runnable then) {
    if (TypedWork.owns(key)) {
      typed.change(client, key, timeout, then);
      return;
    } else if (TransactionWork.owns(key) && !dice.oneIn(5)) {
      transactions.act(client, key, timeout, then);
      return;
    } else if (PagedWork.owns(key)) {
      paged.act(client, key, timeout, then);
      return;
    }
    if (dice.oneIn(20)) {
      cluster.coverage().count("client: bursts of conditional writes");
      IntStream.range(0, 2).forEach(_ -> send(client, key, dice.millis(5, 1000), () -> {}));
    }
    send(client, key, timeout, then);
  }

  private void send(SimClient client, String key, Duration timeout, Runnable then) {
    if (dice.oneIn(scriptOneIn)) {
      client.script(key, commands(client, key), timeout, then);
    } else {
      client.change(key, commands(client, key), timeout, then);
    }
  }

  /** At most one of them sets an expiry, as the checker keeps one for each operation. */
  private List<Command> commands(SimClient client, String key) {
    if (key.equals(TransactionWork.COLLECTION)) {
      return List.of(
          dice.oneIn(12) ? new Command.Delete(null, false) : paged.command(ValueType.SORTED_SET));
    }
    Command command = command(dice.pick(kinds), client, key);
    return dice.oneIn(6) ? List.of(command(APPEND, client, key), command) : List.of(command);
  }

  private Command command(int kind, SimClient client, String key) {
    boolean returnsOld = dice.oneIn(2);
    return switch (kind) {
      case APPEND -> new Command.Append(client.newValue(key, LEAST_BYTES));
      case 1 -> new Command.Put(value(client, key), life(), When.ABSENT, null, returnsOld);
      case 2 -> new Command.Put(value(client, key), life(), When.PRESENT, null, returnsOld);
      case 3 -> new Command.Put(value(client, key), Life.KEEP, When.ALWAYS, null, returnsOld);
      case 4 ->
          new Command.Put(value(client, key), life(), When.ALWAYS, client.lastSeen(key), false);
      case 5 -> new Command.Delete(null, returnsOld);
      case 6 -> new Command.Delete(client.lastSeen(key), false);
      case 7 -> new Expire(life(), 0, returnsOld);
      default ->
          new Expire(life(), dice.oneIn(2) ? Expire.IF_ENDLESS : Expire.IF_EXPIRING, returnsOld);
    };
  }

  private byte[] value(SimClient client, String key) {
    return client.newValue(key, Math.max(LEAST_BYTES, valueBytes.getAsInt()));
  }

  private Life life() {
    return Expiry.lifeOf(expiries.get());
  }
}
