package io.steadytail.protocol.feed;

import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.quorum.Request;
import org.jspecify.annotations.Nullable;

/** A request from the holder of a {@link WriteGate}'s term. It is answered as usual. */
public record Mirrored(long term, Request request) implements Bulky {
  @Override
  public byte @Nullable [] value() {
    return request instanceof Bulky bulky ? bulky.value() : null;
  }

  @Override
  public Mirrored withValue(byte[] whole) {
    if (request instanceof Bulky bulky) {
      return new Mirrored(term, (Request) bulky.withValue(whole));
    }
    throw new IllegalArgumentException("a value came for a request that takes none");
  }
}
