package io.steadytail.server.security;

import static java.util.Comparator.comparing;

import io.steadytail.transport.Visitor;
import java.math.BigInteger;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose password is hashed next, and whose is turned away, so that those who guess delay
 * only one another. Not thread-safe.
 *
 * <p>Passwords that {@link PasswordHash#hintsAt seem right} come first. Names that no user has come
 * last, and before them visitors who have hung up. The others go first the fewer attempts their
 * address has made, then the fewer it has made for their user, and then the fewer all addresses
 * have made for that user. Last, since one host can have any number of addresses, the fewer have
 * come from their {@link Network networks}. Attempts count if they wait, or have proved wrong since
 * the queue was last empty.
 */
final class HashQueue<T> {
  static final int MAX_WAITING = 256;
  private static final int MAX_SOURCES = 16_384;

  /**
   * Where attempts come from.
   *
   * @param user null for every name that no user has, since a guesser can make up any number
   */
  record Source(@Nullable InetAddress address, @Nullable String user) {}

  /** An address's first bytes: as many as a site or a link commonly shares. */
  private record Network(boolean isIpv4, int length, long prefix) {
    static Network wide(Source source) {
      return of(source.address(), 2, 6);
    }

    static Network narrow(Source source) {
      return of(source.address(), 3, 8);
    }

    private static Network of(@Nullable InetAddress address, int ipv4Bytes, int ipv6Bytes) {
      if (address == null) {
        return new Network(false, 0, 0);
      }
      boolean isIpv4 = address instanceof Inet4Address;
      int length = isIpv4 ? ipv4Bytes : ipv6Bytes;
      return new Network(
          isIpv4, length, new BigInteger(address.getAddress(), 0, length).longValue());
    }
  }

  /** Counts attempts. */
  private static final class Tally {
    private final Map<Optional<InetAddress>, Integer> byAddress = new HashMap<>();
    private final Map<Source, Integer> bySource = new HashMap<>();
    private final Map<Optional<String>, Integer> byUser = new HashMap<>();
    private final Map<Network, Integer> byNetwork = new HashMap<>();

    void add(Source source) {
      byAddress.merge(Optional.ofNullable(source.address()), 1, Integer::sum);
      byNetwork.merge(Network.wide(source), 1, Integer::sum);
      byNetwork.merge(Network.narrow(source), 1, Integer::sum);
      bySource.merge(source, 1, Integer::sum);
      byUser.merge(Optional.ofNullable(source.user()), 1, Integer::sum);
    }

    int ofUser(Source source) {
      return byUser.getOrDefault(Optional.ofNullable(source.user()), 0);
    }

    int ofAddress(Source source) {
      return byAddress.getOrDefault(Optional.ofNullable(source.address()), 0);
    }

    int of(Network network) {
      return byNetwork.getOrDefault(network, 0);
    }

    int of(Source source) {
      return bySource.getOrDefault(source, 0);
    }
  }

  private static final class Place<T> {
    final T attempt;
    final Source source;
    final boolean seemsRight;
    Visitor visitor;

    Place(T attempt, Source source, Visitor visitor, boolean seemsRight) {
      this.seemsRight = seemsRight;
      this.attempt = attempt;
      this.source = source;
      this.visitor = visitor;
    }
  }

  /** Whether a visitor has hung up may change at any time, so it is read once for each choice. */
  private record Rank(
      int index,
      boolean mayBeAGuess,
      boolean isNobody,
      boolean hasHungUp,
      int ofAddress,
      int ofSource,
      int ofUser,
      int ofWideNetwork,
      int ofNarrowNetwork) {
    static final Comparator<Rank> BEST_FIRST =
        comparing(Rank::mayBeAGuess)
            .thenComparing(Rank::isNobody)
            .thenComparing(Rank::hasHungUp)
            .thenComparingInt(Rank::ofAddress)
            .thenComparingInt(Rank::ofSource)
            .thenComparingInt(Rank::ofUser)
            .thenComparingInt(Rank::ofWideNetwork)
            .thenComparingInt(Rank::ofNarrowNetwork)
            .thenComparingInt(Rank::index);
  }

  private final List<Place<T>> places = new ArrayList<>();
  private Tally wrong = new Tally();

  /** Returns the attempt that has to give way, which may be this one, or null if all fit. */
  @Nullable T add(T attempt, Source source, Visitor visitor, boolean seemsRight) {
    places.add(new Place<>(attempt, source, visitor, seemsRight));
    return places.size() > MAX_WAITING ? removeFirstBy(Rank.BEST_FIRST.reversed()) : null;
  }

  /** Another visitor has sent the same, so the first one's hanging up no longer counts. */
  void join(T attempt, Visitor visitor) {
    for (Place<T> place : places) {
      if (place.attempt.equals(attempt) && place.visitor.hasHungUp().getAsBoolean()) {
        place.visitor = visitor;
      }
    }
  }

  /** Some attempt must be waiting. */
  T take() {
    return removeFirstBy(Rank.BEST_FIRST);
  }

  /** Notes how an attempt that was taken has ended. */
  void finish(Source source, boolean wasRight) {
    if (places.isEmpty() || wrong.bySource.size() == MAX_SOURCES) {
      wrong = new Tally();
    } else if (!wasRight) {
      wrong.add(source);
    }
  }

  private T removeFirstBy(Comparator<Rank> order) {
    var waiting = new Tally();
    places.forEach(place -> waiting.add(place.source));
    var ranks = new ArrayList<Rank>();
    for (Place<T> place : places) {
      Network wide = Network.wide(place.source);
      Network narrow = Network.narrow(place.source);
      ranks.add(
          new Rank(
              ranks.size(),
              !place.seemsRight,
              place.source.user() == null,
              place.visitor.hasHungUp().getAsBoolean(),
              wrong.ofAddress(place.source) + waiting.ofAddress(place.source),
              wrong.of(place.source) + waiting.of(place.source),
              wrong.ofUser(place.source) + waiting.ofUser(place.source),
              wrong.of(wide) + waiting.of(wide),
              wrong.of(narrow) + waiting.of(narrow)));
    }
    return places.remove(ranks.stream().min(order).orElseThrow().index()).attempt;
  }
}
