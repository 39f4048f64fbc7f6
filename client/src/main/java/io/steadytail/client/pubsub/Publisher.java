package io.steadytail.client.pubsub;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.pubsub.BrokerLink.State;
import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.proto.PubSubProto.Body;
import io.steadytail.protocol.proto.PubSubProto.Result;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends each partition's requests to one of its brokers, in order and once.
 *
 * <p>A partition's <i>route</i> keeps its connection for as long as it can. Each new connection is
 * a new <i>turn</i>, by which a subscriber knows a message that later ones have overtaken. A route
 * leaves a running broker only once that has answered everything, and names it in later messages,
 * so that subscribers can wait for what it has yet to pass on.
 */
final class Publisher {
  private static final long MAX_HELD_BYTES = 64 << 20;
  private static final int REQUEST_BYTES = 256;

  private static final int MOST_FORMER_BROKERS = 3;

  private final Loop loop;
  private final Function<Endpoint, BrokerLink> links;
  private final long firstRoute;
  private final Map<Integer, Route> routes = new HashMap<>();
  private final Set<Route> blocked = new LinkedHashSet<>();
  private Homes homes;
  private long heldBytes;

  Publisher(Loop loop, Function<Endpoint, BrokerLink> links, Homes homes) {
    this.loop = loop;
    this.links = links;
    this.homes = homes;
    firstRoute = loop.entropy();
  }

  void follow(Homes newer) {
    homes = newer;
    routes.values().forEach(route -> route.brokers = newer.forPublishers(route.partition));
  }

  void ask(int partition, Body.Builder body, long deadlineNanos, Outcome<Long> outcome) {
    int bytes = REQUEST_BYTES + (body.hasPublish() ? body.getPublish().getSerializedSize() : 0);
    // Patient messages are bounded by their sender, and once they have timed out by their link.
    if (heldBytes + bytes > MAX_HELD_BYTES && !BrokerLink.isPatient(body)) {
      outcome.failed(Failure.REFUSED, "64 MiB of messages are on their way already");
      return;
    }
    heldBytes += bytes;
    Route route = routes.computeIfAbsent(partition, Route::new);
    route.waiting.add(new Request(route, body, bytes, deadlineNanos, outcome));
    route.advance();
  }

  void retry() {
    List.copyOf(blocked).forEach(Route::advance);
  }

  void refuseAll(String reason) {
    List.copyOf(blocked).forEach(route -> route.refuse(List.copyOf(route.waiting), reason));
  }

  private final class Route {
    final int partition;
    final ArrayDeque<Request> waiting = new ArrayDeque<>(1);
    List<Endpoint> brokers;
    int unanswered;
    private final ArrayDeque<Integer> formerBrokers = new ArrayDeque<>(0);
    private @Nullable BrokerLink link;
    private long connection;
    private long turn = -1;

    Route(int partition) {
      this.partition = partition;
      brokers = homes.forPublishers(partition);
    }

    void advance() {
      BrokerLink way = way();
      while (way != null && !waiting.isEmpty()) {
        Request request = waiting.remove();
        if (request.body.hasPublish()) {
          request
              .body
              .getPublishBuilder()
              .setRoute(firstRoute + partition)
              .setTurn(turn)
              .addAllFormerBrokers(formerBrokers);
        }
        unanswered++;
        way.ask(request.body, request.deadlineNanos, request);
      }
      if (way == null) {
        refuseOverdue();
      }
      if (waiting.isEmpty()) {
        blocked.remove(this);
      } else {
        blocked.add(this);
      }
    }

    private void refuseOverdue() {
      // Deadlines rise along the queue. While the old broker is answering, nothing is out of reach.
      boolean isMoving = link != null;
      long now = loop.nowNanos();
      refuse(
          waiting.stream()
              .takeWhile(each -> now - each.deadlineNanos >= 0)
              .filter(each -> !(isMoving && BrokerLink.isPatient(each.body)))
              .toList(),
          "none of the channel's nodes can be reached");
    }

    void refuse(List<Request> requests, String reason) {
      for (Request request : requests) {
        if (waiting.remove(request)) {
          heldBytes -= request.bytes;
          request.failed(Failure.REFUSED, reason);
        }
      }
    }

    private @Nullable BrokerLink way() {
      if (link != null && link.connection() == connection) {
        if (brokers.contains(link.to)) {
          return link;
        } else if (unanswered > 0) {
          return null;
        }
        formerBrokers.add(link.nameHash());
        if (formerBrokers.size() > MOST_FORMER_BROKERS) {
          formerBrokers.remove();
        }
      }
      link = choose();
      if (link != null) {
        connection = link.connection();
        turn++;
      }
      return link;
    }

    /** A broker that may lack subscribers is used only once no better one is being dialled. */
    private @Nullable BrokerLink choose() {
      List<BrokerLink> all = brokers.stream().map(links).toList();
      List<BrokerLink> up = all.stream().filter(each -> each.state() == State.UP).toList();
      for (BrokerLink each : up) {
        if (each.isSettled() && homes.isKnown(partition, each.to)) {
          return each;
        }
      }
      boolean mayImprove = all.stream().anyMatch(each -> each.state() == State.DIALLING);
      return mayImprove || up.isEmpty() ? null : up.getFirst();
    }
  }

  private final class Request implements BrokerLink.Asker {
    final Body.Builder body;
    final long deadlineNanos;
    private final Route route;
    final int bytes;
    private final Outcome<Long> outcome;

    Request(Route route, Body.Builder body, int bytes, long deadlineNanos, Outcome<Long> outcome) {
      this.route = route;
      this.body = body;
      this.bytes = bytes;
      this.deadlineNanos = deadlineNanos;
      this.outcome = outcome;
    }

    @Override
    public void succeeded(Result result) {
      outcome.succeeded(result.getCount());
    }

    @Override
    public void failed(Failure failure, String reason) {
      boolean onlyAsked = failure == Failure.UNCERTAIN && !body.hasPublish();
      outcome.failed(onlyAsked ? Failure.REFUSED : failure, reason);
    }

    @Override
    public void onGone() {
      heldBytes -= bytes;
      route.unanswered--;
    }
  }
}
