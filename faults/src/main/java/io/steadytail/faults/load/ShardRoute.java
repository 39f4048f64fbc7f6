package io.steadytail.faults.load;

import io.steadytail.faults.history.Op.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * A Redis cluster client of the shards' ports. Each request goes to the port that was last named
 * for its first key.
 *
 * <p>A redirected write is not sent again, so that the record shows it if it was applied after all.
 * A read of its key follows the redirects instead, and the request has failed if they don't end.
 */
final class ShardRoute implements Route {
  private static final int MOST_REDIRECTS = 5;
  private static final long REDIRECT_PAUSE_NANOS = 100_000_000;
  private static final int TURNS_PER_RELOAD = 500;

  private final ShardPorts ports;
  private final SignIn signIn;
  private final SlotTable table = new SlotTable();
  private final Map<String, RedisRoute> connections = new HashMap<>();
  private boolean startAfresh = true;

  ShardRoute(ShardPorts ports, SignIn signIn) {
    this.ports = ports;
    this.signIn = signIn;
  }

  @Override
  public String name() {
    return "shard";
  }

  @Override
  public List<Answer> send(List<Request> requests) {
    connections.forEach(
        (address, connection) -> {
          // After a failure, an idle connection may be to a process that has gone.
          if (startAfresh || !ports.isPublished(address)) {
            connection.close();
          }
        });
    String seed = ports.anySeed();
    if (startAfresh || ThreadLocalRandom.current().nextInt(TURNS_PER_RELOAD) == 0) {
      connectionTo(seed).clusterSlots().ifPresent(this::load);
    }

    Map<String, List<Integer>> byPort = new LinkedHashMap<>();
    for (int i = 0; i < requests.size(); i++) {
      String named = table.portOf(requests.get(i).keys().getFirst());
      // A shard serves other keys too, which spares a node that is about to be stopped.
      String address = named != null && ports.isPublished(named) ? named : seed;
      byPort.computeIfAbsent(address, _ -> new ArrayList<>()).add(i);
    }
    List<Answer> answers =
        new ArrayList<>(Collections.nCopies(requests.size(), Answer.ok(List.of())));
    byPort.forEach(
        (address, places) -> {
          List<Answer> some =
              connectionTo(address).send(places.stream().map(requests::get).toList());
          for (int i = 0; i < places.size(); i++) {
            answers.set(places.get(i), follow(requests.get(places.get(i)), some.get(i)));
          }
        });
    startAfresh = answers.stream().anyMatch(answer -> answer.outcome().isFailure());
    return answers;
  }

  /** A port without slots may have died. Its idle connection would fail long after it is back. */
  private void load(List<?> slots) {
    table.load(slots);
    connections.forEach(
        (address, connection) -> {
          if (!table.names(address)) {
            connection.close();
          }
        });
  }

  private Answer follow(Request request, Answer first) {
    Answer last = first;
    for (int redirects = 0; last.outcome() == Outcome.MOVED; redirects++) {
      if (redirects == MOST_REDIRECTS) {
        return new Answer(
            Outcome.REFUSED, List.of(), "too many redirects, such as " + last.error());
      }
      // Nodes hear of a change at different times, and until then may name each other.
      LockSupport.parkNanos(redirects * REDIRECT_PAUSE_NANOS);
      String key = table.redirect(request.keys(), last.error());
      String address = table.portOf(key);
      if (address == null || !ports.isPublished(address)) {
        break;
      }
      last = connectionTo(address).send(List.of(Request.get(List.of(key)))).getFirst();
    }
    return first;
  }

  private RedisRoute connectionTo(String address) {
    return connections.computeIfAbsent(address, _ -> RedisRoute.toShard(address, signIn));
  }

  @Override
  public void close() {
    connections.values().forEach(RedisRoute::close);
  }
}
