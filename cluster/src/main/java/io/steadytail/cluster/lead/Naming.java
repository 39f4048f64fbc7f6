package io.steadytail.cluster.lead;

import io.steadytail.cluster.wire.Control.ProposeName;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Names a cluster that has no name, once most of its nodes have the same one in their settings. A
 * name is for good, so one node's typing error must not decide it.
 */
final class Naming {
  private final Map<Integer, String> proposals = new HashMap<>();

  void onProposal(ProposeName proposal, ClusterMap map) {
    if (map.member(proposal.node()) != null) {
      proposals.put(proposal.node(), proposal.name());
    }
  }

  /** The name that the cluster should get now, if any. Nodes repeat their proposals. */
  @Nullable String decide(ClusterMap map) {
    if (proposals.isEmpty() || !map.name().isEmpty()) {
      return null;
    }
    List<Member> present = map.present();
    Map<String, Integer> inFavour = new HashMap<>();
    for (Member node : present) {
      String name = proposals.get(node.id());
      if (name != null && 2 * inFavour.merge(name, 1, Integer::sum) > present.size()) {
        return name;
      }
    }
    return null;
  }
}
