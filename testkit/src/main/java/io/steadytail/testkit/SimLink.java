package io.steadytail.testkit;

import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import org.jspecify.annotations.Nullable;

/** One end of a simulated link. The end that dialed dials again whenever it is down. */
final class SimLink implements Link {
  private static final long MIN_REDIAL_NANOS = 10_000_000;
  private static final long MAX_REDIAL_NANOS = 200_000_000;

  final SimNetwork.Station station;
  long lastArrivalNanos;
  long receivingUntilNanos;

  private final SimNetwork network;
  private final Receiver receiver;
  private final @Nullable Endpoint target;
  private @Nullable SimConnection connection;
  private Rights rights = Rights.NODE;
  private long redialNanos = MIN_REDIAL_NANOS;
  private boolean closed;

  private SimLink(
      SimNetwork network, SimNetwork.Station station, @Nullable Endpoint to, Receiver receiver) {
    this.network = network;
    this.station = station;
    this.target = to;
    this.receiver = receiver;
  }

  static SimLink dialing(
      SimNetwork network, SimNetwork.Station station, Endpoint to, Receiver receiver) {
    SimLink link = new SimLink(network, station, to, receiver);
    station.loop.schedule(network.delayNanos(), () -> link.dial(to));
    return link;
  }

  @Override
  public boolean send(Message message) {
    if (connection == null || !station.loop.isAlive()) {
      return false;
    }
    connection.send(this, message);
    return true;
  }

  @Override
  public boolean isUp() {
    return connection != null;
  }

  @Override
  public boolean isSending() {
    return connection != null && connection.otherEnd(this).isReceiving();
  }

  @Override
  public boolean isReceiving() {
    return isUp() && station.loop.nowNanos() < receivingUntilNanos;
  }

  @Override
  public Rights rights() {
    return rights;
  }

  @Override
  public VersionRange versions() {
    return connection == null ? station.versions() : connection.versions;
  }

  @Override
  public void close() {
    closed = true;
    if (connection != null) {
      connection.reset();
      connection = null;
    }
  }

  void arrived(SimConnection on, Message message) {
    if (connection == on) {
      receiver.onMessage(this, message);
    }
  }

  void lost(SimConnection which) {
    if (connection == which) {
      connection = null;
      down();
    }
  }

  private void dial(Endpoint to) {
    if (closed) {
      return;
    }
    SimNetwork.Station server = station.find(to);
    VersionRange shared = server == null ? null : station.versions().sharedWith(server.versions());
    if (server == null
        || shared == null
        || server.listener == null
        || !server.loop.isAlive()
        || server.loop.isPaused()
        || !station.reaches(server.endpoint.host())
        || !server.reaches(station.endpoint.host())) {
      down();
      return;
    }
    redialNanos = MIN_REDIAL_NANOS;
    SimLink accepted = new SimLink(network, server, null, server.listener);
    SimConnection opened = new SimConnection(network, this, accepted, shared);
    server.loop.execute(() -> accepted.up(opened));
    up(opened);
  }

  private void up(SimConnection opened) {
    connection = opened;
    rights = opened.otherEnd(this).station.host.rights;
    receiver.onUp(this);
  }

  private void down() {
    Endpoint to = target;
    if (to != null) {
      station.loop.schedule(redialNanos + network.delayNanos(), () -> dial(to));
      redialNanos = Math.min(2 * redialNanos, MAX_REDIAL_NANOS);
    }
    receiver.onDown(this);
  }
}
