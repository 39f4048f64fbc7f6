package io.steadytail.faults.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Stages;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One of the two clusters of a {@link StandbyRunbook}. */
record Region(Outages outages, SteadytailClient client) {
  static Region of(LocalCluster cluster, Recorder recorder, Random random) {
    return new Region(
        new Outages(cluster, new Operator(cluster, recorder), recorder, random),
        SteadytailClient.connect(ClientSettings.of(cluster.addresses().toArray(String[]::new))));
  }

  String seeds() {
    return String.join(",", outages.cluster().addresses());
  }

  String admin(String... arguments) throws IOException, InterruptedException {
    return outages.cluster().admin(arguments);
  }

  /** Makes the changes that a rejoin has saved. */
  void apply(String saved) throws IOException, InterruptedException {
    Map<String, String> has = contentsAfter("");
    Map<String, String> wanted = contentsAfter(saved);
    for (String key : has.keySet()) {
      if (!wanted.containsKey(key)) {
        client.delete(key.getBytes(UTF_8));
      }
    }
    wanted.entrySet().removeAll(has.entrySet());
    wanted.forEach((key, value) -> client.put(key.getBytes(UTF_8), value.getBytes(UTF_8)));
  }

  /**
   * The load's keys and values, after these further lines from the feed of a cluster of its size.
   */
  Map<String, String> contentsAfter(String changes) throws IOException, InterruptedException {
    Map<Integer, Map<String, String>> byPartition = new HashMap<>();
    String lines = admin("changes", "--once") + "\n" + changes;
    for (String line : lines.lines().filter(each -> each.startsWith("{")).toList()) {
      JsonNode event = JsonMapper.shared().readTree(line);
      var keys = byPartition.computeIfAbsent(event.path("partition").asInt(), _ -> new HashMap<>());
      switch (event.path("event").asString()) {
        case "put" -> keys.put(event.path("key").asString(), event.path("value").asString());
        case "delete" -> keys.remove(event.path("key").asString());
        case "relist" -> keys.clear();
        default -> {}
      }
    }
    Map<String, String> all = new HashMap<>();
    byPartition.values().forEach(all::putAll);
    all.keySet().removeIf(key -> !key.startsWith(Stages.PREFIX));
    return all;
  }
}
