package io.steadytail.protocol.net;

import io.steadytail.core.VersionRange;

/** A link that is another, except in what it overrides. */
public interface ForwardingLink extends Link {
  Link link();

  @Override
  default boolean send(Message message) {
    return link().send(message);
  }

  @Override
  default boolean hasRoomFor(long valueBytes) {
    return link().hasRoomFor(valueBytes);
  }

  @Override
  default void passOverAddress() {
    link().passOverAddress();
  }

  @Override
  default boolean isUp() {
    return link().isUp();
  }

  @Override
  default boolean isSending() {
    return link().isSending();
  }

  @Override
  default boolean isReceiving() {
    return link().isReceiving();
  }

  @Override
  default boolean isPeerCatchingUp() {
    return link().isPeerCatchingUp();
  }

  @Override
  default Rights rights() {
    return link().rights();
  }

  @Override
  default VersionRange versions() {
    return link().versions();
  }

  @Override
  default void close() {
    link().close();
  }
}
