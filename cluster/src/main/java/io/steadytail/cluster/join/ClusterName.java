package io.steadytail.cluster.join;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;

/**
 * Which cluster a node's settings say that it is in (R10). Seeds can't say so, since an address may
 * pass to another cluster.
 *
 * @param text empty if they name none
 * @param required whether the node listens beyond loopback, where other clusters may be
 */
public record ClusterName(String text, boolean required) {
  public static final ClusterName NONE = new ClusterName("", false);

  @JsonIgnore
  public boolean isGiven() {
    return !text.isEmpty();
  }

  /** Such a node founds no cluster, and joins only one from before there were names. */
  @JsonIgnore
  public boolean isMissing() {
    return required && !isGiven();
  }

  /**
   * Whether a node with an empty folder may be in that cluster. One that has yet to get its name
   * still takes its own members back, whose word it needs for that.
   */
  public boolean allows(ClusterMap map, Member node) {
    if (!isGiven()) {
      return !required || map.name().isEmpty();
    }
    Member listed = map.named(node.name());
    return text.equals(map.name())
        || (map.name().isEmpty() && listed != null && listed.isPlacedLike(node));
  }
}
