package io.steadytail.client.pubsub;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.proto.PubSubProto.Body;
import io.steadytail.protocol.proto.PubSubProto.Name;
import io.steadytail.protocol.proto.PubSubProto.Result;
import io.steadytail.protocol.proto.PubSubProto.Search;
import io.steadytail.protocol.pubsub.Broker;
import io.steadytail.protocol.pubsub.Topic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Asks every broker for its channels. The list is whole if one of each partition's answers. */
final class ChannelSearch {
  private final Homes homes;
  private final Search search;
  private final long deadlineNanos;
  private final Outcome<List<Topic>> outcome;
  private final List<BrokerLink> unasked;
  private final Set<Endpoint> answered = new HashSet<>();
  private final Set<Topic> found = new TreeSet<>();
  private int unanswered;
  private long bytes;

  ChannelSearch(
      Homes homes,
      List<BrokerLink> brokers,
      Search search,
      long deadlineNanos,
      Outcome<List<Topic>> outcome) {
    this.homes = homes;
    this.search = search;
    this.deadlineNanos = deadlineNanos;
    this.outcome = outcome;
    unasked = new ArrayList<>(brokers);
    unanswered = brokers.size();
  }

  /** Returns whether no broker is left that is still being dialled. */
  boolean advance() {
    unasked.removeIf(this::ask);
    return unasked.isEmpty();
  }

  private boolean ask(BrokerLink broker) {
    switch (broker.state()) {
      case DIALLING -> {
        return false;
      }
      case DOWN -> countOne();
      case UP ->
          broker.ask(Body.newBuilder().setSearch(search), deadlineNanos, new Part(broker.to));
    }
    return true;
  }

  private void countOne() {
    if (--unanswered > 0) {
      return;
    }
    if (bytes > Broker.MAX_LISTED_BYTES) {
      outcome.failed(Failure.REFUSED, Broker.TOO_MANY_TO_LIST);
    } else if (IntStream.range(0, homes.current().placements().size())
        .anyMatch(partition -> Collections.disjoint(answered, homes.forPublishers(partition)))) {
      outcome.failed(Failure.REFUSED, "none of some channels' nodes can be reached");
    } else {
      outcome.succeeded(List.copyOf(found));
    }
  }

  private final class Part implements BrokerLink.Asker {
    private final Endpoint broker;

    Part(Endpoint broker) {
      this.broker = broker;
    }

    @Override
    public void succeeded(Result result) {
      answered.add(broker);
      for (Name name : result.getTopicsList()) {
        Topic channel = Topic.of(name);
        if (bytes <= Broker.MAX_LISTED_BYTES && found.add(channel)) {
          bytes += Broker.listedBytes(channel);
        }
      }
      countOne();
    }

    @Override
    public void failed(Failure failure, String reason) {
      bytes += reason.equals(Broker.TOO_MANY_TO_LIST) ? Broker.MAX_LISTED_BYTES + 1 : 0;
      countOne();
    }
  }
}
