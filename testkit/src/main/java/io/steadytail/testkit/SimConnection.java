package io.steadytail.testkit;

import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Message;

/** One life of a link: what was sent on it never arrives on the next. */
final class SimConnection {
  final VersionRange versions;
  private final SimNetwork network;
  private final SimLink dialer;
  private final SimLink acceptor;

  SimConnection(SimNetwork network, SimLink dialer, SimLink acceptor, VersionRange versions) {
    this.versions = versions;
    this.network = network;
    this.dialer = dialer;
    this.acceptor = acceptor;
    dialer.station.host.connections.add(this);
    acceptor.station.host.connections.add(this);
  }

  SimLink otherEnd(SimLink end) {
    return end == dialer ? acceptor : dialer;
  }

  void send(SimLink from, Message original) {
    SimLink to = otherEnd(from);
    Message message = network.sent(from.station, original, versions.newest());
    for (int i = 0; i < network.filters.size(); i++) {
      Runnable release = () -> transmit(from, to, message);
      SimNetwork.Filter filter = network.filters.get(i);
      if (!filter.passes(from.station.endpoint, to.station.endpoint, message, release)) {
        return;
      }
    }
    if (!network.happens(network.weather.loss())) {
      transmit(from, to, message);
      if (network.happens(network.weather.duplication())) {
        transmit(from, to, message);
      }
    }
  }

  /** Each end hears of it after what is already on its way there. */
  void reset() {
    dialer.station.host.connections.remove(this);
    acceptor.station.host.connections.remove(this);
    dialer.station.loop.schedule(inOrderDelayNanos(acceptor), () -> dialer.lost(this));
    acceptor.station.loop.schedule(inOrderDelayNanos(dialer), () -> acceptor.lost(this));
  }

  long inOrderDelayNanos(SimLink from) {
    long nowNanos = from.station.loop.nowNanos();
    from.lastArrivalNanos = Math.max(from.lastArrivalNanos, nowNanos + network.delayNanos());
    return from.lastArrivalNanos - nowNanos;
  }

  private void transmit(SimLink from, SimLink to, Message message) {
    if (!from.station.reaches(to.station.endpoint.host())) {
      return;
    }
    if (!to.station.loop.isAlive()) {
      // A host that lost its power says nothing, until its next life refuses the old connection.
      SimNetwork.Station successor = network.listening.get(to.station.endpoint);
      if (to == dialer || (successor != null && successor.loop.isAlive())) {
        reset();
      }
      return;
    }
    long delayNanos = inOrderDelayNanos(from);
    long transferNanos = network.transferNanos(to.station, message);
    if (transferNanos > 0) {
      delayNanos += transferNanos;
      from.lastArrivalNanos += transferNanos;
      to.receivingUntilNanos = from.lastArrivalNanos;
      to.station.receivingUntilNanos =
          Math.max(to.station.receivingUntilNanos, to.receivingUntilNanos);
    }
    if (network.happens(network.weather.straggling())) {
      delayNanos += network.random.nextLong(network.weather.maxStraggleNanos() + 1);
    }
    to.station.loop.schedule(delayNanos, () -> to.arrived(this, message));
  }
}
