package io.steadytail.cluster;

import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.cluster.wire.VersionState;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Loop;
import io.steadytail.core.Release;
import io.steadytail.core.VersionRange;
import io.steadytail.core.disk.Disk;
import io.steadytail.protocol.map.ClusterMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster version that a node runs at, in a control file of its own.
 *
 * <p>It never falls, even when a forked map's does. And it is saved before anything is turned on,
 * so an older release refuses the folder before it can meet what it would misread.
 *
 * <p>The version rises in two steps. Every node first pledges that its folder will refuse releases
 * that lack it, and only then does the map change. So however late that change comes, no node has
 * gone back meanwhile.
 */
final class HeldVersion {
  private static final Logger LOG = LoggerFactory.getLogger(HeldVersion.class);

  /** Every release must be able to read this, so it only ever gains fields. */
  record Saved(int inUse, int pledged) {}

  private final SavedFile<Saved> file;
  private final VersionRange range;
  private final IntConsumer turnOn;
  private Saved newest = new Saved(ClusterVersion.FIRST, ClusterVersion.FIRST);
  private Saved durable = newest;

  HeldVersion(Loop loop, Disk disk, VersionRange range, IntConsumer turnOn) {
    file = new SavedFile<>(loop, disk, "version", Saved.class);
    this.range = range;
    this.turnOn = turnOn;
  }

  void load(Runnable done) {
    file.load(
        saved -> {
          if (saved != null) {
            newest = saved;
            durable = saved;
          }
          done.run();
        });
  }

  /** Why this release can't run on the folder, if so. Ask before anything else is read. */
  @Nullable String objectionToFolder() {
    return newest.pledged() > range.newest() ? misfit("this folder", newest.pledged()) : null;
  }

  /** Why this release can't follow a map, if so. */
  @Nullable String objectionTo(ClusterMap map) {
    int version = versionUnder(map);
    return range.canRun(version) ? null : misfit("the cluster", version);
  }

  /** What to tell a node that asks to join over a link with these versions, if it can't. */
  @Nullable String objectionToJoining(VersionRange shared, ClusterMap map) {
    int version = versionUnder(map);
    return shared.canRun(version)
        ? null
        : "the cluster is at version %d, and this node's release is too %s for that: run %s"
            .formatted(version, version > shared.newest() ? "old" : "new", Release.VERSION);
  }

  /** Call it before the stores open, with the map that the folder has saved. */
  void start(ClusterMap saved) {
    turnOn.accept(versionUnder(saved));
    onMap(saved);
  }

  void onMap(ClusterMap map) {
    int version = map.clusterVersion();
    if (version > newest.inUse()) {
      save(new Saved(version, Math.max(version, newest.pledged())));
    }
  }

  /** Runs {@code done} once the pledge is durable, or at once if this release can't give it. */
  void pledge(int version, Runnable done) {
    if (range.includes(version) && version > newest.pledged()) {
      save(new Saved(newest.inUse(), version));
    }
    file.whenSaved(done);
  }

  /** The map's, unless a fork has lost a rise that this node has seen. */
  int versionUnder(ClusterMap map) {
    return Math.max(newest.inUse(), map.clusterVersion());
  }

  VersionState state() {
    return new VersionState(range, durable.inUse(), durable.pledged());
  }

  private void save(Saved next) {
    newest = next;
    file.save(next);
    file.whenSaved(
        () -> {
          boolean rose = next.inUse() > durable.inUse();
          durable = next;
          if (rose) {
            LOG.info("This node now runs at cluster version {}", next.inUse());
            turnOn.accept(next.inUse());
          }
        });
  }

  private String misfit(String what, int version) {
    return "%s is at cluster version %d, and release %s has only %s: %s"
        .formatted(
            what,
            version,
            Release.VERSION,
            range.describe(),
            version > range.newest()
                ? "there is no way back after 'upgrade finish', so start the newer release"
                : "start the release before this one, and run 'steadytail upgrade finish' first");
  }
}
