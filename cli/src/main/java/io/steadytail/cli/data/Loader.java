package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.SteadytailClient;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes many keys at once, and insists on each. One thread feeds it. */
final class Loader {
  /** They may all wait at one shard that paces them, and with 512 it would take itself for full. */
  private static final int MOST_KEYS = 448;

  /** A value takes another key's place for each of these, so about 28 MiB are held at most. */
  private static final int PLACE_BYTES = 64 << 10;

  private final Patience patience;
  private final Semaphore places = new Semaphore(MOST_KEYS);
  private volatile @Nullable RuntimeException failure;

  Loader(SteadytailClient client) {
    patience = new Patience(client);
  }

  void requireEmpty(String remedy) {
    long cursor = 0;
    do {
      long from = cursor;
      ScanPage page = patience.insist(() -> 0, client -> client.scan(from, 1));
      if (!page.keys().isEmpty()) {
        throw new CommandFailure("the cluster already holds keys; " + remedy);
      }
      cursor = page.nextCursor();
    } while (cursor != 0);
  }

  /** Waits for room, but not for the write. {@code expiry} is asked at each attempt. */
  void put(byte[] key, byte[] value, Supplier<Expiry> expiry) {
    int taken = 1 + value.length / PLACE_BYTES;
    take(taken);
    var _ =
        patience
            .start(key.length + value.length, client -> client.putAsync(key, value, expiry.get()))
            .whenComplete(
                (_, refusal) -> {
                  if (refusal == null) {
                    places.release(taken);
                  } else {
                    Thread.startVirtualThread(() -> repeat(key, value, expiry, taken));
                  }
                });
  }

  /** Returns once every key is saved. */
  void finish() {
    take(MOST_KEYS);
  }

  private void take(int count) {
    places.acquireUninterruptibly(count);
    RuntimeException first = failure;
    if (first != null) {
      throw first;
    }
  }

  private void repeat(byte[] key, byte[] value, Supplier<Expiry> expiry, int taken) {
    try {
      patience.insist(
          () -> key.length + value.length,
          client -> {
            client.put(key, value, expiry.get());
            return true;
          });
    } catch (RuntimeException last) {
      failure = last;
    } finally {
      places.release(taken);
    }
  }
}
