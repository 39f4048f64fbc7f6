package io.steadytail.faults.load;

import io.steadytail.client.Expiry;
import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.UncertainException;
import io.steadytail.faults.history.Op.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The Java client. Its writes take one key each. Once an operation has ended its arrays are the
 * application's, so they are overwritten at once, to show if the client still uses them.
 */
record JavaRoute(SteadytailClient client, boolean async) implements Route {
  static final char SPOILT = '!';

  @Override
  public String name() {
    return async ? "java-async" : "java";
  }

  @Override
  public boolean speaksRedis() {
    return false;
  }

  @Override
  public List<Answer> send(List<Request> requests) {
    return requests.stream().map(this::send).toList();
  }

  private Answer send(Request request) {
    List<byte[]> keys = IntStream.range(0, request.keys().size()).mapToObj(request::key).toList();
    try {
      if (request.isCall()) {
        return Answer.replied(new JavaCalls(client, request).send(async));
      }
      return Answer.ok(
          switch (request.kind()) {
            case GET -> numbers(request, get(keys));
            case PUT -> put(keys.getFirst(), request.value(0), request.ttlMillis());
            case DELETE -> delete(keys.getFirst());
          });
    } catch (RefusedException e) {
      return Answer.failed(Outcome.REFUSED, e);
    } catch (UncertainException e) {
      return Answer.failed(Outcome.UNCERTAIN, e);
    } finally {
      // Not always, since a stray value under a spoilt key would never be read.
      if (ThreadLocalRandom.current().nextBoolean()) {
        keys.forEach(JavaRoute::overwrite);
      }
    }
  }

  private List<byte @Nullable []> get(List<byte[]> keys) {
    if (keys.size() > 1) {
      return async ? await(client.getAllAsync(keys)) : client.getAll(keys);
    }
    byte[] key = keys.getFirst();
    return Collections.singletonList(async ? await(client.getAsync(key)) : client.get(key));
  }

  private static List<Long> numbers(Request request, List<byte @Nullable []> values) {
    List<Long> numbers = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      numbers.add(Values.numberOf(request.keys().get(i), values.get(i)));
      overwrite(values.get(i));
    }
    return numbers;
  }

  private List<Long> put(byte[] key, byte[] value, long ttlMillis) {
    Expiry expiry = ttlMillis == 0 ? Expiry.NEVER : Expiry.after(Duration.ofMillis(ttlMillis));
    try {
      if (async) {
        await(client.putAsync(key, value, expiry));
      } else {
        client.put(key, value, expiry);
      }
      return List.of();
    } finally {
      overwrite(value);
    }
  }

  private List<Long> delete(byte[] key) {
    if (async) {
      await(client.deleteAsync(key));
    } else {
      client.delete(key);
    }
    return List.of();
  }

  static <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  static void overwrite(byte @Nullable [] array) {
    if (array != null) {
      Arrays.fill(array, (byte) SPOILT);
    }
  }
}
