package io.steadytail.transport;

import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a connection that signs in.
 *
 * @param address null if the connection broke before that was known
 * @param hasHungUp whether it has closed its side, though it may still read. Any thread may ask.
 */
public record Visitor(@Nullable InetAddress address, BooleanSupplier hasHungUp) {
  public static Visitor of(Channel channel) {
    return new Visitor(
        channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : null,
        () -> !channel.isOpen() || (channel instanceof DuplexChannel two && two.isInputShutdown()));
  }
}
