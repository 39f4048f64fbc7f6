package io.steadytail.cluster.admin;

import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.protocol.map.Member;
import java.util.List;

/** Tells an operator which of a node's background work is later than it may be. */
final class Arrears {
  private Arrears() {}

  static List<Problem> ofSeals(Member node, Report report) {
    Integer unsealed = report.unsealed();
    if (unsealed == null || unsealed == 0) {
      return List.of();
    }
    String what = node.name() + " has yet to go on without a silent node";
    String remedy = "restart no other node meanwhile, or their keys will wait for the silent one";
    return List.of(new Problem(what, unsealed, null, remedy));
  }
}
