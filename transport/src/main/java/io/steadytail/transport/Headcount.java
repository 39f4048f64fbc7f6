package io.steadytail.transport;

import io.netty.channel.Channel;
import io.steadytail.core.OpenFiles;
import io.steadytail.transport.Strangers.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives out the places for a server's sockets, both those that it accepts and those that a node
 * dials, so that together they stay within their {@linkplain OpenFiles share} of its files.
 *
 * <p>No kind can keep out a more important one. {@link Strangers} have only what is free, and give
 * way to any newcomer. Clients may not take the last eighth, and the newest gives way if staff, who
 * are nodes and operators, need more than half of that. Staff leave a few places for the control
 * lane, by which an operator finds out what is wrong. Any thread may call it.
 */
final class Headcount {
  static final int USUAL_LIMIT = OpenFiles.OF_THIS_PROCESS.forConnections();

  /** Clients and strangers also cost memory, however many files there may be. */
  private static final int MOST_VISITORS = 24_000;

  enum Kind {
    CLIENT,
    STAFF,
    /** Staff on the control lane. */
    CONTROL
  }

  private final int limit;
  private final int visitorLimit;
  private final Strangers strangers = new Strangers();
  private final SequencedSet<Channel> clients = new LinkedHashSet<>();
  private final Set<Channel> staff = new HashSet<>();
  private final Set<Channel> inReserve = new HashSet<>();
  private final Set<Channel> dialled = new HashSet<>();

  /** The clients that stay open when their sign-in ends, with whether it still holds. */
  private final Map<Channel, BooleanSupplier> signIns = new HashMap<>();

  Headcount(int limit) {
    this.limit = limit;
    visitorLimit = Math.min(limit, MOST_VISITORS);
  }

  /** Those that were accepted. */
  synchronized int connections() {
    return held() - dialled.size() + strangers.size();
  }

  /** Counts a new connection as a stranger. */
  void arrive(Channel channel) {
    count(channel, () -> strangers.add(channel, Stage.SILENT));
  }

  /** Counts a link that this node opens. The cluster needs it, so it is never refused. */
  void dial(Channel channel) {
    count(channel, () -> dialled.add(channel));
  }

  synchronized void advance(Channel channel, Stage stage) {
    strangers.advance(channel, stage);
  }

  /** Gives a stranger a place for as long as it is open, if there is one for its kind. */
  boolean admit(Channel channel, Kind kind) {
    boolean admitted = seat(channel, kind);
    makeRoom();
    return admitted;
  }

  /** Gives a client a place, or leaves it the one that it has, while it is signed in. */
  synchronized boolean admitWhile(Channel channel, BooleanSupplier isSignedIn) {
    boolean admitted = clients.contains(channel) || seat(channel, Kind.CLIENT);
    if (admitted) {
      signIns.put(channel, isSignedIn);
    }
    return admitted;
  }

  /** Makes strangers again of the clients that are no longer signed in. */
  synchronized void review() {
    for (var each = signIns.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Channel, BooleanSupplier> signIn = each.next();
      if (!signIn.getValue().getAsBoolean()) {
        clients.remove(signIn.getKey());
        strangers.add(signIn.getKey(), Stage.SILENT);
        each.remove();
      }
    }
  }

  private void count(Channel channel, Runnable add) {
    synchronized (this) {
      add.run();
    }
    var unused = channel.closeFuture().addListener(ignored -> leave(channel));
    makeRoom();
  }

  private synchronized boolean seat(Channel channel, Kind kind) {
    Set<Channel> seats = strangers.contains(channel) ? seatsFor(kind) : null;
    if (seats != null) {
      strangers.remove(channel);
      seats.add(channel);
    }
    return seats != null;
  }

  private @Nullable Set<Channel> seatsFor(Kind kind) {
    if (kind == Kind.CLIENT) {
      return held() < limit - limit / 8 && clients.size() < visitorLimit - visitorLimit / 8
          ? clients
          : null;
    } else if (held() - clients.size() < staffLimit()) {
      return staff;
    }
    return kind == Kind.CONTROL && inReserve.size() < limit / 32 ? inReserve : null;
  }

  /** Closing runs a connection's handlers, so it happens outside the lock. */
  private void makeRoom() {
    takeSurplus().forEach(Sockets::cut);
  }

  private synchronized List<Channel> takeSurplus() {
    List<Channel> surplus = new ArrayList<>();
    while (held() > staffLimit() && !clients.isEmpty()) {
      surplus.add(clients.getLast());
      leave(clients.getLast());
    }
    // Everybody begins as a stranger, so there must always be room for some.
    int free = Math.min(limit - held(), visitorLimit - clients.size());
    while (strangers.size() > Math.max(free, Math.ceilDiv(visitorLimit, 32))) {
      surplus.add(strangers.removeNext());
    }
    return surplus;
  }

  private synchronized void leave(Channel channel) {
    strangers.remove(channel);
    clients.remove(channel);
    signIns.remove(channel);
    staff.remove(channel);
    inReserve.remove(channel);
    dialled.remove(channel);
  }

  private int staffLimit() {
    return limit - limit / 16;
  }

  private int held() {
    return clients.size() + staff.size() + inReserve.size() + dialled.size();
  }
}
