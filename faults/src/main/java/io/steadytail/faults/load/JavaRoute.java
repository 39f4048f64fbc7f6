package io.steadytail.faults.load;

import io.steadytail.client.Expiry;
import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.UncertainException;
import io.steadytail.faults.history.Op.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The Java client. Its writes take one key each. */
record JavaRoute(SteadytailClient client) implements Route {
  @Override
  public String name() {
    return "java";
  }

  @Override
  public List<Answer> send(List<Request> requests) {
    return requests.stream().map(this::send).toList();
  }

  private Answer send(Request request) {
    try {
      return Answer.ok(
          switch (request.kind()) {
            case GET -> get(request);
            case PUT -> {
              long ttl = request.ttlMillis();
              client.put(
                  request.key(0),
                  request.value(0),
                  ttl == 0 ? Expiry.NEVER : Expiry.after(Duration.ofMillis(ttl)));
              yield List.of();
            }
            case DELETE -> {
              client.delete(request.key(0));
              yield List.of();
            }
          });
    } catch (RefusedException e) {
      return Answer.failed(Outcome.REFUSED, e);
    } catch (UncertainException e) {
      return Answer.failed(Outcome.UNCERTAIN, e);
    }
  }

  private List<Long> get(Request request) {
    List<String> keys = request.keys();
    if (keys.size() == 1) {
      return List.of(Values.numberOf(keys.getFirst(), client.get(request.key(0))));
    }
    var values = client.getAll(IntStream.range(0, keys.size()).mapToObj(request::key).toList());
    return IntStream.range(0, keys.size())
        .mapToObj(i -> Values.numberOf(keys.get(i), values.get(i)))
        .toList();
  }
}
