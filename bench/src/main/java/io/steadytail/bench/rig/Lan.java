package io.steadytail.bench.rig;

import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A switch with a capped link to each node. This process must have a network namespace of its own,
 * which holds the switch. No namespace has a name, so each vanishes with its last process.
 */
public final class Lan {
  private static final String CAP = " root tbf rate 1gbit burst 256kb latency 50ms";
  private static final int SWITCH = 253;

  private final List<Process> holders = new ArrayList<>();

  Lan(Children children, int nodes) throws IOException, InterruptedException {
    Shell.callLine("ip link add switch address " + mac(SWITCH) + " up type bridge");
    Shell.callLine("ip address add " + host(SWITCH) + "/24 dev switch");
    for (int node = 0; node < nodes; node++) {
      Process holder =
          children.start(new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat"));
      if (holder.getInputStream().read() < 0) {
        throw new IOException("could not make a network namespace");
      }
      holders.add(holder);
      plugIn(node, nodes);
    }
  }

  static String host(int node) {
    return "198.18.0." + (node + 1); // The range that is set aside for benchmarks.
  }

  /** Words that run the rest of a command on a node's side of its link. */
  List<String> enter(int node) {
    return List.of("nsenter", "--net", "--target", Long.toString(holders.get(node).pid()));
  }

  /** Silently loses all of a node's packets, or stops doing so. */
  public void blackHole(int node, boolean on) throws IOException, InterruptedException {
    Shell.callLine("ip link set port" + node + (on ? " nomaster" : " master switch"));
  }

  private void plugIn(int node, int nodes) throws IOException, InterruptedException {
    String inside = String.join(" ", enter(node)) + " ";
    Shell.callLine(
        "ip link add port%d master switch up type veth peer name eth0 address %s netns %d"
            .formatted(node, mac(node), holders.get(node).pid()));
    Shell.callLine("tc qdisc add dev port" + node + CAP);
    Shell.callLine(inside + "tc qdisc add dev eth0" + CAP);
    Shell.callLine(inside + "ip address add " + host(node) + "/24 dev eth0");
    Shell.callLine(inside + "ip link set eth0 up");
    Shell.callLine(inside + "ip link set lo up");
    // With fixed neighbours, a failed address lookup can't reveal a black hole.
    Shell.callLine(neighbour(node, "switch"));
    Shell.callLine(inside + neighbour(SWITCH, "eth0"));
    for (int other = 0; other < nodes; other++) {
      Shell.callLine(inside + neighbour(other, "eth0"));
    }
  }

  private static String neighbour(int node, String device) {
    return "ip neighbour add %s lladdr %s dev %s".formatted(host(node), mac(node), device);
  }

  private static String mac(int node) {
    return "02:00:00:00:00:%02x".formatted(node + 1);
  }
}
