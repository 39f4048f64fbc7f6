package io.steadytail.cli.admin;

import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.NodeStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.protocol.map.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** A status for people to read. */
final class StatusText {
  private static final String CLOSED = "closed to writes";
  private static final int PROBLEMS_SHOWN = 12;
  private static final double HOT_SHARE = 0.05;

  private StatusText() {}

  static String of(ClusterStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add(status.headline());
    lines.addAll(problems(status.problems()));
    lines.addAll(problems(status.warnings()));
    lines.add("");
    if (status.clusterName() != null) {
      lines.add("Cluster: " + status.clusterName());
    }
    role(status).ifPresent(lines::add);
    if (role(status).filter(role -> role.contains(CLOSED)).isPresent()) {
      lines.add(NextStep.OPEN);
    }
    lines.addAll(table(status));
    status.nodes().stream().flatMap(StatusText::shedding).forEach(lines::add);
    hottestKey(status).ifPresent(lines::add);
    lines.addAll(consumers(status));
    lines.addAll(unreadableKeys(status));
    return lines.stream().map(StatusText::plain).collect(Collectors.joining("\n"));
  }

  static List<String> problems(List<Problem> problems) {
    List<String> lines = new ArrayList<>();
    for (Problem problem : problems.subList(0, Math.min(problems.size(), PROBLEMS_SHOWN))) {
      Long millis = problem.forMillis();
      lines.add(
          "- "
              + problem.what()
              + (problem.partitions() > 0 ? ": " + problem.partitions() + " partitions" : "")
              + (millis == null ? "" : ", for " + span(millis)));
      lines.add("    " + problem.remedy());
    }
    if (problems.size() > PROBLEMS_SHOWN) {
      lines.add("- and " + (problems.size() - PROBLEMS_SHOWN) + " more: see --json");
    }
    return lines;
  }

  /** A primary's goes without saying. */
  private static Optional<String> role(ClusterStatus status) {
    List<String> roles =
        status.nodes().stream()
            .flatMap(node -> figure(node, "gates").valueStream())
            .map(StatusText::roleOf)
            .distinct()
            .sorted()
            .toList();
    return roles.size() > 1
        ? Optional.of("Role: partly " + String.join(", partly ", roles))
        : roles.stream().filter(role -> !role.equals("primary")).map("Role: "::concat).findAny();
  }

  private static String roleOf(JsonNode gate) {
    return switch (gate.path("role").asString()) {
      case "CLOSED" -> CLOSED;
      case "STANDBY" -> "read-only standby of " + gate.path("source").asString();
      default -> "primary";
    };
  }

  private static List<String> table(ClusterStatus status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "NODE",
            "ZONE",
            "ADDRESS",
            "STATE",
            "PARTITIONS",
            "WHOLE",
            "KEYS",
            "DATA",
            "MAP",
            "VERSION"));
    for (NodeStatus node : status.nodes()) {
      if (node.state() != Member.Status.REMOVED || node.partitions() > 0) {
        boolean up = node.serving();
        rows.add(
            List.of(
                node.name(),
                node.zone(),
                node.address(),
                state(node),
                String.valueOf(node.partitions()),
                up ? String.valueOf(node.whole()) : "-",
                up ? figure(node, "values").asString() : "-",
                up ? (figure(node, "liveBytes").asLong() >> 20) + " MiB" : "-",
                node.name().equals(status.leader()) ? "leader" : node.seat() ? "seat" : "",
                Objects.requireNonNullElse(node.version(), "-")));
      }
    }
    String format =
        IntStream.range(0, rows.getFirst().size())
            .map(i -> rows.stream().mapToInt(row -> row.get(i).length()).max().orElse(1))
            .mapToObj(width -> "%-" + width + "s")
            .collect(Collectors.joining("  "));
    return rows.stream().map(row -> format.formatted(row.toArray()).stripTrailing()).toList();
  }

  private static String state(NodeStatus node) {
    if (node.state() == Member.Status.REMOVED) {
      return "removed";
    } else if (!node.serving()) {
      return node.figures().isEmpty() ? "down" : "starting";
    } else if (node.state() == Member.Status.LEAVING) {
      return "leaving";
    }
    return node.draining() ? "draining" : "up";
  }

  private static Stream<String> shedding(NodeStatus node) {
    JsonNode scheduler = figure(node, "scheduler");
    return node.serving() && !scheduler.path("shedding").asString().equals("NOTHING")
        ? Stream.of(node.name() + ": " + scheduler.path("explanation").asString())
        : Stream.empty();
  }

  private static Optional<String> hottestKey(ClusterStatus status) {
    return status.nodes().stream()
        .max(
            Comparator.comparingLong((NodeStatus node) -> hottest(node).path("perSecond").asLong(0))
                .thenComparingDouble(StatusText::hottestShare))
        .filter(node -> hottestShare(node) >= HOT_SHARE)
        .map(
            node ->
                "Hottest key: \"%s\", with %d%% of one shard's requests on %s"
                    .formatted(
                        hottest(node).path("key").asString(),
                        Math.round(100 * hottestShare(node)),
                        node.name()));
  }

  private static List<String> consumers(ClusterStatus status) {
    Map<String, Long> lags = new TreeMap<>();
    for (NodeStatus node : status.nodes()) {
      figure(node, "feedLagMillis")
          .forEachEntry((name, millis) -> lags.merge(name, millis.asLong(), Math::max));
    }
    return lags.entrySet().stream()
        .map(lag -> "Consumer %s is %s behind".formatted(lag.getKey(), span(lag.getValue())))
        .toList();
  }

  private static List<String> unreadableKeys(ClusterStatus status) {
    return status.nodes().stream()
        .flatMap(node -> figure(node, "unreadableKeys").valueStream())
        .map(key -> "No node can read: \"%s\"".formatted(key.asString()))
        .distinct()
        .limit(PROBLEMS_SHOWN)
        .toList();
  }

  private static JsonNode hottest(NodeStatus node) {
    return figure(node, "hotKeys").path(0);
  }

  private static double hottestShare(NodeStatus node) {
    return hottest(node).path("share").asDouble(0);
  }

  private static JsonNode figure(NodeStatus node, String name) {
    return node.figures().getOrDefault(name, MissingNode.getInstance());
  }

  private static String span(long millis) {
    long seconds = millis / 1000;
    return seconds < 120 ? seconds + " s" : seconds / 60 + " min";
  }

  /** Names come from users, and must not steer the terminal. */
  static String plain(String line) {
    return line.replaceAll("\\p{Cc}", "?");
  }
}
