package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Coordinator;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A gateway's coordinator, with the map as it now is. */
final class Caller {
  /** That of a Redis command. */
  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  final SimLoop loop;
  final Coordinator store;

  private final Datacentre centre;

  Caller(Datacentre centre) {
    this(centre, Interpreter.NONE);
  }

  Caller(Datacentre centre, Interpreter lua) {
    this.centre = centre;
    loop = centre.world.newLoop();
    var map = new LocalMap();
    map.offer(centre.map());
    var settings = CoordinatorSettings.defaults().withInterpreter(lua);
    store = new Coordinator(loop, centre.network.attach(loop, "caller"), map, settings);
  }

  long deadline() {
    return deadline(TIMEOUT);
  }

  long deadline(Duration timeout) {
    return loop.nowNanos() + timeout.toNanos();
  }

  /** Waits for the result of an operation, which must not fail. */
  <T> T call(Consumer<Outcome<T>> operation) {
    var ended = new CompletableFuture<T>();
    var failed = new CompletableFuture<String>();
    var outcome =
        new Outcome<T>() {
          @Override
          public void succeeded(T result) {
            ended.complete(result);
          }

          @Override
          public void failed(Failure failure, String reason) {
            failed.complete(failure + ": " + reason);
          }
        };
    loop.execute(() -> operation.accept(outcome));
    centre.world.await(() -> ended.isDone() || failed.isDone());
    assertThat(failed.getNow(null)).as("the failure").isNull();
    return ended.join();
  }
}
