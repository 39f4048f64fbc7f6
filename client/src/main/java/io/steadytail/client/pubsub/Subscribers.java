package io.steadytail.client.pubsub;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.proto.PubSubProto.Publication;
import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.protocol.pubsub.TopicTable;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A process's subscribers. It keeps their brokers informed, and fills their inboxes. */
final class Subscribers {
  private static final long MAX_TOPIC_BYTES = 64 << 20;
  private static final long MAX_UNREAD_BYTES = 128 << 20;

  private final Function<Endpoint, BrokerLink> links;
  private final AtomicLong unreadBytes = new AtomicLong();
  private final Map<Inbox, Subscriber> subscribers = new LinkedHashMap<>();
  private final TopicTable<Interest> interests = new TopicTable<>();
  private final Map<Integer, Group> groups = new HashMap<>();

  private @Nullable Homes homes;
  private long topicBytes;

  private static final class Subscriber {
    final Inbox inbox;
    final Set<Topic> topics = new LinkedHashSet<>();
    @Nullable Joining joining;

    Subscriber(Inbox inbox) {
      this.inbox = inbox;
    }
  }

  /** The new topics of a subscriber that has yet to hear that it has them. */
  private record Joining(Set<Topic> topics, Outcome<Boolean> outcome) {}

  private record Interest(Topic topic, Set<Subscriber> subscribers) {}

  /** The topics of one partition, and its brokers. */
  private static final class Group {
    final Set<Topic> topics = new LinkedHashSet<>();
    List<BrokerLink> brokers = List.of();
  }

  Subscribers(Function<Endpoint, BrokerLink> links) {
    this.links = links;
  }

  /** Any thread may ask. */
  Inbox newInbox(Runnable onNews) {
    return new Inbox(unreadBytes, onNews);
  }

  void follow(Homes newer) {
    boolean isFirst = homes == null;
    homes = newer;
    if (isFirst) {
      subscribers.values().forEach(subscriber -> subscriber.topics.forEach(this::tellBrokers));
    }
    groups.forEach((partition, group) -> place(group, newer.forSubscribers(partition)));
  }

  private void place(Group group, List<Endpoint> endpoints) {
    var before = new HashSet<>(group.brokers);
    List<BrokerLink> earlier = group.brokers;
    group.brokers = endpoints.stream().map(links).toList();
    for (BrokerLink broker : group.brokers) {
      if (!before.remove(broker)) {
        group.topics.forEach(topic -> broker.tell(topic, countOf(topic)));
      }
    }
    earlier.stream()
        .filter(before::contains)
        .forEach(broker -> group.topics.forEach(topic -> broker.tell(topic, 0)));
  }

  void subscribe(Inbox inbox, List<Topic> topics, Outcome<Boolean> outcome) {
    String why = inbox.ending();
    if (why != null) {
      outcome.failed(Failure.REFUSED, why);
      return;
    }
    Subscriber subscriber = subscribers.computeIfAbsent(inbox, Subscriber::new);
    var fresh = new LinkedHashSet<>(topics);
    fresh.removeIf(subscriber.topics::contains);
    if (topicBytes + fresh.stream().mapToLong(Topic::heldBytes).sum() > MAX_TOPIC_BYTES) {
      outcome.failed(Failure.REFUSED, "this process has reached its limit of subscriptions");
      return;
    }
    var joining = new Joining(fresh, outcome);
    subscriber.joining = joining;
    Set<BrokerLink> told = new LinkedHashSet<>();
    for (Topic topic : fresh) {
      subscriber.topics.add(topic);
      topicBytes += topic.heldBytes();
      interests
          .getOrAdd(topic, () -> new Interest(topic, new LinkedHashSet<>(2)))
          .subscribers
          .add(subscriber);
      told.addAll(tellBrokers(topic));
    }
    awaitAll(
        told,
        () -> {
          if (joining.equals(subscriber.joining)) {
            subscriber.joining = null;
            outcome.succeeded(true);
            inbox.endEarly(true);
          }
        });
  }

  void unsubscribe(Inbox inbox, List<Topic> topics, Runnable done) {
    Subscriber subscriber = subscribers.get(inbox);
    awaitAll(subscriber == null ? Set.of() : remove(subscriber, topics), done);
  }

  void end(Inbox inbox, String why) {
    Subscriber subscriber = subscribers.remove(inbox);
    if (subscriber != null) {
      refuseJoining(subscriber, why);
      remove(subscriber, List.copyOf(subscriber.topics));
    }
    if (inbox.ending() == null) {
      inbox.end(why);
    }
  }

  void endAll(String why) {
    List.copyOf(subscribers.keySet()).forEach(inbox -> end(inbox, why));
  }

  /** A subscriber that one of its brokers doesn't know would miss messages unawares. */
  void onDropped(Topic topic, String why) {
    Interest interest = interests.get(topic);
    for (Subscriber each :
        interest == null ? List.<Subscriber>of() : List.copyOf(interest.subscribers)) {
      if (isJoining(each, topic)) {
        refuseJoining(each, why);
      } else {
        end(each.inbox, why);
      }
    }
  }

  private static boolean isJoining(Subscriber subscriber, Topic topic) {
    return subscriber.joining != null && subscriber.joining.topics.contains(topic);
  }

  private void refuseJoining(Subscriber subscriber, String why) {
    Joining joining = subscriber.joining;
    if (joining != null) {
      subscriber.joining = null;
      remove(subscriber, joining.topics);
      subscriber.inbox.endEarly(false);
      joining.outcome.failed(Failure.REFUSED, why);
    }
  }

  private Set<BrokerLink> remove(Subscriber subscriber, Collection<Topic> topics) {
    Set<BrokerLink> told = new LinkedHashSet<>();
    for (Topic topic : topics) {
      Interest interest = interests.get(topic);
      if (interest != null && subscriber.topics.remove(topic)) {
        topicBytes -= topic.heldBytes();
        interest.subscribers.remove(subscriber);
        if (interest.subscribers.isEmpty()) {
          interests.remove(topic);
        }
        told.addAll(tellBrokers(topic));
      }
    }
    return told;
  }

  private List<BrokerLink> tellBrokers(Topic topic) {
    if (homes == null) {
      return List.of();
    }
    int partition = homes.partitionOf(topic);
    Group group = groups.computeIfAbsent(partition, key -> new Group());
    if (group.topics.isEmpty()) {
      place(group, homes.forSubscribers(partition));
    }
    int count = countOf(topic);
    group.brokers.forEach(broker -> broker.tell(topic, count));
    if (count > 0) {
      group.topics.add(topic);
    } else if (group.topics.remove(topic) && group.topics.isEmpty()) {
      groups.remove(partition);
    }
    return group.brokers;
  }

  private int countOf(Topic topic) {
    Interest interest = interests.get(topic);
    return interest == null ? 0 : interest.subscribers.size();
  }

  /** A broker that is down is told when it is back. One that is up is waited for, however slow. */
  private static void awaitAll(Set<BrokerLink> brokers, Runnable done) {
    int[] left = {brokers.size() + 1};
    Runnable countOne =
        () -> {
          if (--left[0] == 0) {
            done.run();
          }
        };
    brokers.forEach(broker -> broker.whenTold(countOne));
    countOne.run();
  }

  void deliver(Publication publication) {
    Topic channel = Topic.of(publication.getChannel());
    var parcel = new Inbox.Parcel(channel, publication.getPayload().toByteArray());
    Set<Inbox> overfull = new LinkedHashSet<>(0);
    for (Interest interest : interests.hearing(channel)) {
      var delivery = new Inbox.Delivery(interest.topic, parcel);
      for (Subscriber subscriber : interest.subscribers) {
        subscriber.inbox.deliver(delivery, isJoining(subscriber, interest.topic));
        if (subscriber.inbox.bytes() > Inbox.MAX_BYTES) {
          overfull.add(subscriber.inbox);
        }
      }
    }
    overfull.forEach(inbox -> end(inbox, "its unread messages are over the limit of 32 MiB"));
    while (unreadBytes.get() > MAX_UNREAD_BYTES && !subscribers.isEmpty()) {
      end(
          Collections.max(subscribers.keySet(), Comparator.comparingLong(Inbox::bytes)),
          "this process's unread messages are over the limit of 128 MiB, and it has the most");
    }
  }

  /** Cuts off those who would miss a message. */
  void onLost(Publication publication) {
    interests
        .hearing(Topic.of(publication.getChannel()))
        .forEach(interest -> onDropped(interest.topic, BrokerLink.OVERRUN));
  }
}
