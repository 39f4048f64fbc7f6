package io.steadytail.protocol.net;

/** Hears from links, on their loop, and never within a call to one of them. */
public interface Receiver {
  void onMessage(Link link, Message message);

  default void onUp(Link link) {}

  /** The connection ended or could not be made, so replies to earlier requests won't come. */
  default void onDown(Link link) {}
}
