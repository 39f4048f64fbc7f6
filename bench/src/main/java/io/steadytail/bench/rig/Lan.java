package io.steadytail.bench.rig;

import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A capped link to each node. This process must have a network namespace of its own, which routes
 * between the links. No namespace has a name, so each vanishes with its last process.
 *
 * <p>Linux carries a packet all the way on its sender's core. A bridge would add to that, and so
 * charge the nodes for the work of a switch.
 */
public final class Lan {
  private static final String CAP = " root tbf rate 1gbit burst 256kb latency 50ms";

  /** The range that is set aside for benchmarks. */
  private static final String NETWORK = "198.18.0.";

  private static final int ROUTER = 253;
  private static final int NOBODY = 254;

  private final List<Process> holders = new ArrayList<>();

  Lan(Children children, int nodes) throws IOException, InterruptedException {
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
    for (int node = 0; node < nodes; node++) {
      Process holder =
          children.start(new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat"));
      if (holder.getInputStream().read() < 0) {
        throw new IOException("could not make a network namespace");
      }
      holders.add(holder);
      plugIn(node);
    }
  }

  static String host(int node) {
    return NETWORK + (node + 1);
  }

  /** Words that run the rest of a command on a node's side of its link. */
  List<String> enter(int node) {
    return List.of("nsenter", "--net", "--target", Long.toString(holders.get(node).pid()));
  }

  /**
   * Silently loses all of a node's packets, or stops doing so. With fixed neighbours, no failed
   * address lookup can reveal it.
   */
  public void blackHole(int node, boolean on) throws IOException, InterruptedException {
    Shell.callLine(neighbour(node, on ? NOBODY : node, "port" + node));
    Shell.callLine(inside(node) + neighbour(ROUTER, on ? NOBODY : ROUTER, "eth0"));
  }

  /** Loses so many of a node's packets each way, as they arrive, so that no sender is told. */
  public void lose(int node, int percent) throws IOException, InterruptedException {
    loseArrivals("", "port" + node, percent);
    loseArrivals(inside(node), "eth0", percent);
  }

  private static void loseArrivals(String where, String device, int percent)
      throws IOException, InterruptedException {
    String rules =
        """
        add table ip %1$s; \
        add chain ip %1$s lossy { type filter hook prerouting priority 0; }; \
        add rule ip %1$s lossy iifname %1$s numgen random mod 100 < %2$d drop\
        """
            .formatted(device, percent);
    Shell.callLine(where + "nft " + (percent == 0 ? "delete table ip " + device : rules));
  }

  private void plugIn(int node) throws IOException, InterruptedException {
    String inside = inside(node);
    Shell.callLine(
        "ip link add port%d address %s up type veth peer name eth0 address %s netns %d"
            .formatted(node, mac(ROUTER), mac(node), holders.get(node).pid()));
    Shell.callLine("tc qdisc add dev port" + node + CAP);
    Shell.callLine(inside + "tc qdisc add dev eth0" + CAP);
    Shell.callLine(
        "ip address add %s peer %s dev port%d".formatted(host(ROUTER), host(node), node));
    Shell.callLine(
        inside + "ip address add %s peer %s dev eth0".formatted(host(node), host(ROUTER)));
    Shell.callLine(inside + "ip link set eth0 up");
    Shell.callLine(inside + "ip link set lo up");
    Shell.callLine(inside + "ip route add " + NETWORK + "0/24 via " + host(ROUTER));
    blackHole(node, false);
  }

  private String inside(int node) {
    return String.join(" ", enter(node)) + " ";
  }

  private static String neighbour(int node, int answeredBy, String device) {
    return "ip neighbour replace %s lladdr %s dev %s"
        .formatted(host(node), mac(answeredBy), device);
  }

  private static String mac(int node) {
    return "02:00:00:00:00:%02x".formatted(node + 1);
  }
}
