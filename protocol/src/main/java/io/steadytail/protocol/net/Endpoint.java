package io.steadytail.protocol.net;

/**
 * One loop of one node.
 *
 * <p>An address can pass to another node, so a link to a named node comes up only if that node
 * answers (R10). Names are unique in a map, and a node knows its own before it has joined.
 *
 * @param lane a shard's index, {@link #CONTROL} or {@link #BROKER}
 * @param node the node's name, or {@link #ANYBODY}
 */
public record Endpoint(String host, int port, int lane, String node) {
  /** The loop that serves the map, membership and administration. */
  public static final int CONTROL = -1;

  /** The loop that serves publish and subscribe. */
  public static final int BROKER = -3;

  /** Whoever has the address, as with a seed. Nothing that it says may count as a member's vote. */
  public static final String ANYBODY = "";

  public Endpoint(String host, int port, int lane) {
    this(host, port, lane, ANYBODY);
  }

  public Endpoint ofAnybody() {
    return new Endpoint(host, port, lane);
  }

  public String address() {
    return host + ":" + port;
  }

  /** Whether a node of that name may answer a link that was dialled for the {@code wanted} one. */
  public static boolean mayAnswer(String name, String wanted) {
    return wanted.equals(ANYBODY) || wanted.equals(name);
  }
}
