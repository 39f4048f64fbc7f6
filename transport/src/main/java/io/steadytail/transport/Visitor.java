package io.steadytail.transport;

import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a connection that signs in.
 *
 * @param address null if the connection broke before that was known
 * @param hasHungUp whether it has closed its side, though it may still read. Any thread may ask.
 */
public record Visitor(@Nullable InetAddress address, BooleanSupplier hasHungUp, Place place) {
  public static final String NO_PLACE = "ERR max number of clients reached";

  /** Set on a Redis connection that reaches its front without one. */
  static final AttributeKey<Place> PLACE = AttributeKey.valueOf("place");

  /** A connection's place among the clients. Without it, it gives way to newer connections. */
  public interface Place {
    /** For a connection that needs no sign-in to have one. */
    Place GIVEN = isSignedIn -> true;

    /** Returns false if none is free. Another thread asks {@code isSignedIn} now and then. */
    boolean holdWhile(BooleanSupplier isSignedIn);
  }

  public Visitor(@Nullable InetAddress address, BooleanSupplier hasHungUp) {
    this(address, hasHungUp, Place.GIVEN);
  }

  public static Visitor of(Channel channel) {
    return new Visitor(
        channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : null,
        () -> !channel.isOpen() || (channel instanceof DuplexChannel two && two.isInputShutdown()),
        Objects.requireNonNullElse(channel.attr(PLACE).get(), Place.GIVEN));
  }
}
