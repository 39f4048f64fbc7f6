package io.steadytail.protocol.net;

import io.steadytail.core.VersionRange;

/**
 * A two-way channel that belongs to one loop. Messages sent in one turn of the loop leave together.
 *
 * <p>Users assume nothing: a message may be lost, late, repeated or out of order.
 */
public interface Link {
  /** Returns false, having dropped the message, if the link is down or its buffer is full. */
  boolean send(Message message);

  /** The same. A link that encodes a message before it returns can spare the copy. */
  default boolean lend(Lent message) {
    return send(message.copy());
  }

  /**
   * Whether replies with so many bytes of large values fit now. Sending one that doesn't may cost
   * some link its connection.
   */
  default boolean hasRoomFor(long valueBytes) {
    return true;
  }

  /** Has what was just sent leave in this turn, even if the loop is pacing its packets. */
  default void hurry() {}

  /** Whether it is connected now. An outgoing link reconnects by itself until it is closed. */
  boolean isUp();

  /** The wrong cluster has answered, so later links to this host first try its other addresses. */
  default void passOverAddress() {}

  /** Whether its other end is on the same loop, so that a message costs no packet and no wait. */
  default boolean isLocal() {
    return false;
  }

  /** Whether a message is on its way in: part of it is here, and bytes are still coming. */
  default boolean isReceiving() {
    return false;
  }

  /** Whether a large message is on its way out, to an end that still shows signs of life. */
  default boolean isSending() {
    return false;
  }

  /**
   * Whether it reads nothing until its peer has caught up, and the peer has taken some bytes since
   * the last call. Such a peer only seems silent.
   */
  default boolean isPeerCatchingUp() {
    return false;
  }

  Rights rights();

  /**
   * The cluster versions that both ends can run at, while it is up. Its messages are encoded for
   * the newest, and must need no later one.
   */
  default VersionRange versions() {
    return VersionRange.OF_THIS_RELEASE;
  }

  void close();
}
