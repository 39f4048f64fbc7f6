package io.steadytail.faults.local;

import static java.util.stream.Collectors.joining;

import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Drops packets between processes, silently and one way at a time. It must run in a network
 * namespace of its own. Each server runs under a group id equal to its port, and a connection, or a
 * flow of datagrams, is marked with the group that opened it, so both ends of any packet are known.
 * Clients have mark 0.
 */
public final class Firewall {
  static final int CLIENTS = 0;

  private final List<String> rules = new ArrayList<>();

  static void install(int firstPort, int lastPort) throws IOException, InterruptedException {
    String mark =
        IntStream.rangeClosed(firstPort, lastPort)
            .mapToObj(port -> port + " : " + port)
            .collect(joining(", ", "ct mark set meta skgid map { ", " }"));
    Shell.call(
        "nft",
        """
        add table ip faults
        add chain ip faults out { type filter hook output priority 0; }
        add chain ip faults datagrams { type filter hook output priority 1; }
        add chain ip faults redirects { type nat hook output priority -100; }
        add chain ip faults in { type filter hook input priority 0; }
        add rule ip faults out tcp flags == syn %s
        add rule ip faults out meta l4proto udp ct direction original %s
        """
            .formatted(mark, mark));
  }

  static List<String> marked(Server server, List<String> command) {
    return Stream.concat(
            Stream.of("setpriv", "--clear-groups", "--regid", "" + server.port()), command.stream())
        .toList();
  }

  /** Plans to drop a share of what one port's owner sends to another's. */
  void drop(int from, int to, int percent) {
    String verdict = percent == 100 ? "counter drop" : chance(percent) + " counter drop";
    rules.add("add rule ip faults in ct mark %d th dport %d %s\n".formatted(from, to, verdict));
    rules.add("add rule ip faults in ct mark %d th sport %d %s\n".formatted(to, from, verdict));
  }

  /** Plans to drop the clients' packets to a port, if they are longer than {@code bytes}. */
  void dropLarge(int to, int bytes) {
    rules.add(
        "add rule ip faults in ct mark %d th dport %d meta length > %d counter drop\n"
            .formatted(CLIENTS, to, bytes));
  }

  /** Replaces the cut in force with the one planned. */
  void apply() throws IOException, InterruptedException {
    Shell.call("nft", "flush chain ip faults in\n" + String.join("", rules));
    rules.clear();
  }

  /** From now on, whoever dials one of {@code wanted} reaches {@code reached}. */
  static void redirect(List<Server> wanted, Server reached)
      throws IOException, InterruptedException {
    for (Server node : wanted) {
      Shell.call(
          "nft",
          "add rule ip faults redirects meta l4proto { tcp, udp } th dport %d redirect to :%d"
              .formatted(node.port(), reached.port()));
    }
  }

  static void endRedirects() throws IOException, InterruptedException {
    Shell.call("nft", "flush chain ip faults redirects");
  }

  /** Replaces the rules that every datagram passes. */
  static void treatDatagrams(List<String> treatments) throws IOException, InterruptedException {
    Shell.call(
        "nft",
        treatments.stream()
            .map(rule -> "add rule ip faults datagrams meta l4proto udp " + rule + "\n")
            .collect(joining("", "flush chain ip faults datagrams\n", "")));
  }

  static String chance(int percent) {
    return "numgen random mod 100 < " + percent;
  }

  static long packetsHit(String chain) throws IOException, InterruptedException {
    return Pattern.compile("packets (\\d+)")
        .matcher(Shell.call("nft", "list chain ip faults " + chain))
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }
}
