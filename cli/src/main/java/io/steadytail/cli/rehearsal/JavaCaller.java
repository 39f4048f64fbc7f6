package io.steadytail.cli.rehearsal;

import static io.steadytail.cli.rehearsal.Samples.COUNTER;
import static io.steadytail.cli.rehearsal.Samples.FIELD;
import static io.steadytail.cli.rehearsal.Samples.HASH;
import static io.steadytail.cli.rehearsal.Samples.STRING;
import static io.steadytail.cli.rehearsal.Samples.TEXT;
import static io.steadytail.cli.rehearsal.Samples.VALUE;

import io.steadytail.client.Expiry;
import io.steadytail.client.Hashes;
import io.steadytail.client.SteadytailClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** With few calls in flight a client sends datagrams, and with many it opens streams. */
final class JavaCaller implements ScratchLoad.Caller {
  interface Call {
    CompletableFuture<?> start(SteadytailClient client);
  }

  private static final Expiry SOON = Expiry.after(Duration.ofSeconds(2));

  static final Mix<Call> READS =
      Mix.<Call>of(14, client -> client.getAsync(STRING.any()))
          .and(1, client -> client.getAllAsync(List.of(STRING.any(), STRING.any(), STRING.any())))
          .and(2, client -> client.runAsync(HASH.any(), Hashes.getAll()));

  static final Mix<Call> WRITES =
      Mix.<Call>of(14, client -> client.putAsync(STRING.any(), VALUE.any()))
          .and(1, client -> client.putAsync(STRING.any(), VALUE.any(), SOON))
          .and(1, client -> client.deleteAsync(STRING.any()));

  static final Mix<Call> CHANGES =
      Mix.<Call>of(4, client -> client.incrementAsync(COUNTER.any(), 1))
          .and(1, client -> client.putIfAbsentAsync(STRING.any(), VALUE.any(), Expiry.NEVER))
          .and(
              3,
              client ->
                  client.runAsync(HASH.any(), Hashes.put(FIELD.any(), TEXT.any()).expiring(SOON)));

  private final SteadytailClient client;
  private final Mix<Call> mix;
  private final Semaphore places;

  JavaCaller(SteadytailClient client, Mix<Call> mix, int inFlight) {
    this.client = client;
    this.mix = mix;
    places = new Semaphore(inFlight);
  }

  @Override
  public void call(ScratchLoad.Share share) throws InterruptedException {
    share.awaitTurn();
    places.acquire();
    var _ =
        mix.draw()
            .start(client)
            .whenComplete(
                (_, failure) -> {
                  share.count(failure);
                  places.release();
                });
  }
}
