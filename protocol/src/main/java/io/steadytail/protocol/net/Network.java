package io.steadytail.protocol.net;

import io.steadytail.core.VersionRange;
import java.util.Optional;
import java.util.UUID;

/** One loop's way to reach others. */
public interface Network {
  /** Starts connecting, and returns a link that is not up yet. */
  Link connect(Endpoint to, Receiver receiver);

  /**
   * The same for a coordinator's link to a shard that it seldom needs. Such links to one node share
   * a socket, and may drop or reorder messages as a client's do.
   */
  default Link connectSparingly(Endpoint to, Receiver receiver) {
    return connect(to, receiver);
  }

  /** Names who hears from the links that others open to this loop's lane. */
  void listen(Receiver receiver);

  /** Whether any link that this loop dialled {@linkplain Link#isReceiving is receiving}. */
  default boolean isReceiving() {
    return false;
  }

  /** Why the last attempt at this address failed, if more is known than that nobody answered. */
  default Optional<String> refusalAt(Endpoint address) {
    return Optional.empty();
  }

  /** Says which node this loop is part of, before it listens. Links for another are refused. */
  default void answerTo(String node) {}

  /** The cluster versions that this end can run at. */
  default VersionRange versions() {
    return VersionRange.OF_THIS_RELEASE;
  }

  /** From now on, links work only with the nodes of this cluster. */
  default void settleOn(UUID cluster) {}

  /** A way out whose links name no cluster, so that the nodes of any cluster answer them. */
  default Network anonymous() {
    return this;
  }
}
