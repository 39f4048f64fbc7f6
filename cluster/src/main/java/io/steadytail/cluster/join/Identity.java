package io.steadytail.cluster.join;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.util.Objects;

/** Whose folder this is, with the last map that it saw, which names the cluster. */
public record Identity(int id, String name, ClusterMap map) {
  public Member member() {
    return Objects.requireNonNull(map.member(id));
  }

  /** A map that had forgotten the node may have given its id or its name to another. */
  public boolean isListed() {
    Member member = map.member(id);
    return member != null && member.name().equals(name);
  }

  public boolean isRemoved() {
    return !isListed() || map.isRemoved(id);
  }
}
