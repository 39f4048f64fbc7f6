package io.steadytail.protocol.net;

/**
 * One loop of one node.
 *
 * @param lane a shard's index, or {@link #CONTROL}
 */
public record Endpoint(String host, int port, int lane) {
  /** The loop that serves the map, membership and administration. */
  public static final int CONTROL = -1;
}
