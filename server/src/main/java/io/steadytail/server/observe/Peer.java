package io.steadytail.server.observe;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.server.node.NodeReport;
import java.util.List;

/** Where a node's HTTP port is, if it is as far from its data port as this node's is. */
record Peer(String name, String zone, String url, boolean self) {
  static List<Peer> all(NodeReport report, int httpPort) {
    ClusterMap map = report.map();
    Member self = map == null ? null : map.member(report.id());
    if (map == null || self == null) {
      return List.of(new Peer(report.name(), "", "", true));
    }
    return map.present().stream()
        .map(m -> of(m, httpPort - self.port(), m.id() == self.id()))
        .toList();
  }

  boolean serves(String origin) {
    return url.equals(origin) || url.equals(origin.replace("//localhost:", "//127.0.0.1:"));
  }

  private static Peer of(Member member, int portOffset, boolean self) {
    String host = member.host().contains(":") ? "[" + member.host() + "]" : member.host();
    String url = "http://" + host + ":" + (member.port() + portOffset);
    return new Peer(member.name(), member.zone(), url, self);
  }
}
