package io.steadytail.client;

import io.steadytail.core.ValueType;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.quorum.Reply.Held;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Gives a coordinator its own copy of each value read, to see how many of them it keeps alive. */
final class ValueTap implements Network {
  /** What scripted replicas' values are said to be. */
  ValueType type = ValueType.STRING;

  private final Network network;
  private final List<Reference<byte[]>> values = new ArrayList<>();

  ValueTap(Network network) {
    this.network = network;
  }

  long liveBytes() {
    System.gc();
    return values.stream()
        .map(Reference::get)
        .filter(Objects::nonNull)
        .mapToLong(value -> value.length)
        .sum();
  }

  @Override
  public Link connect(Endpoint to, Receiver receiver) {
    return network.connect(
        to,
        new Receiver() {
          @Override
          public void onMessage(Link link, Message message) {
            receiver.onMessage(link, message instanceof Held held ? tapped(held) : message);
          }

          @Override
          public void onUp(Link link) {
            receiver.onUp(link);
          }

          @Override
          public void onDown(Link link) {
            receiver.onDown(link);
          }
        });
  }

  private Held tapped(Held held) {
    byte[] value = held.value() == null ? null : held.value().clone();
    values.add(new WeakReference<>(value));
    return new Held(
        held.id(),
        held.stamp(),
        held.version(),
        held.expiresAtMillis(),
        held.valueBytes(),
        value,
        held.role(),
        held.floor(),
        held.reserved(),
        held.time(),
        held.load(),
        held.valueBytes() < 0 ? ValueType.STRING : type);
  }

  @Override
  public void listen(Receiver receiver) {
    network.listen(receiver);
  }
}
