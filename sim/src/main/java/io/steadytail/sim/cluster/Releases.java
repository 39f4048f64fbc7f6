package io.steadytail.sim.cluster;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.sim.history.Violation;
import java.util.HashMap;
import java.util.Map;

/** Which release each machine starts. The next one is this code, with one more cluster version. */
public final class Releases {
  /** This code, held to the versions of the release before. */
  public static final VersionRange PREVIOUS =
      new VersionRange(ClusterVersion.OLDEST, ClusterVersion.NEWEST - 1);

  public static final VersionRange PRESENT = VersionRange.OF_THIS_RELEASE;
  public static final VersionRange NEXT =
      new VersionRange(ClusterVersion.NEWEST, ClusterVersion.NEWEST + 1);

  private final SimCluster cluster;
  private final Map<SimNode, VersionRange> installed = new HashMap<>();
  private VersionRange older = PRESENT;
  private VersionRange newer = NEXT;
  private int highestVersion;

  Releases(SimCluster cluster) {
    this.cluster = cluster;
  }

  /** Call it before the cluster is founded. */
  public void beginWithThePrevious() {
    older = PREVIOUS;
    newer = PRESENT;
    for (char name = 'A'; name <= 'Z'; name++) {
      cluster.network().setVersions(String.valueOf(name), older);
    }
  }

  /** The release that machines begin with. */
  public VersionRange older() {
    return older;
  }

  public VersionRange newer() {
    return newer;
  }

  public VersionRange of(SimNode node) {
    return installed.getOrDefault(node, older);
  }

  /** It takes effect at the node's next start. */
  public void install(SimNode node, VersionRange release) {
    installed.put(node, release);
    cluster.network().setVersions(node.name(), release);
  }

  /** An operator does as a node's last words say. */
  void onFailure(SimNode node, String reason) {
    if (reason.contains("start the newer release") || reason.contains("release is too old")) {
      cluster.coverage().count("upgrade: a node refused to go back");
      install(node, newer);
    }
  }

  void observe(ClusterMap map) {
    if (map.clusterVersion() > Math.max(highestVersion, older.newest())) {
      cluster.coverage().count("upgrade: the cluster version rose to " + map.clusterVersion());
    }
    highestVersion = Math.max(highestVersion, map.clusterVersion());
  }

  /** Only a fork can lose a rise, and then only with every control folder that knew of it. */
  void checkAtRest() {
    if (cluster.map().clusterVersion() < highestVersion && !cluster.mayHaveForgotten()) {
      throw new Violation("the cluster version fell from " + highestVersion);
    }
  }
}
