package io.steadytail.cli.migrate;

import io.steadytail.cli.data.Loader;
import io.steadytail.core.ValueType;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One thread's writes to the cluster, in rounds. A round is read while the one before it is still
 * being saved, but a write always waits for the previous write of its key.
 */
final class OrderedWrites {
  private final Loader loader;
  private Map<KeyName, CompletableFuture<Boolean>> previous = new HashMap<>();
  private Map<KeyName, CompletableFuture<Boolean>> current = new HashMap<>();

  OrderedWrites(Loader loader) {
    this.loader = loader;
  }

  void put(byte[] key, ValueType type, byte[] value, RedisSource.Life life) {
    current.put(awaitTurn(key), loader.startPut(key, type, value, life::now));
  }

  void delete(byte[] key) {
    current.put(awaitTurn(key), loader.startDelete(key));
  }

  /** Returns once the round before this one is saved. */
  void endRound() {
    previous.values().forEach(Loader::await);
    previous = current;
    current = new HashMap<>();
  }

  void finish() {
    endRound();
    endRound();
  }

  private KeyName awaitTurn(byte[] key) {
    var name = new KeyName(key);
    CompletableFuture<Boolean> earlier = current.getOrDefault(name, previous.get(name));
    if (earlier != null) {
      Loader.await(earlier);
    }
    return name;
  }
}
