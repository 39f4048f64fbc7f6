package io.steadytail.protocol.net;

/** Anything sent on a {@link Link}. A {@link Codec} gives each family its bytes. */
public interface Message {
  /** Whether no datagram may carry it, since its sender could not tell that it was lost. */
  default boolean needsStream() {
    return false;
  }
}
