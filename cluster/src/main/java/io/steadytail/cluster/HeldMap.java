package io.steadytail.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.cluster.join.Identity;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Follow;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.MapFeed;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Rights;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the map: followed from others, fed to others, and kept on disk so that a restart
 * waits for nobody. The disk may lag, since an old map only delays a node.
 */
final class HeldMap {
  private static final long SAVE_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long RENEWAL_NANOS = SECONDS.toNanos(2);

  private final Loop loop;
  private final SavedFile<Identity> file;
  private final SpareMap spare;
  private final MapFeed feed;
  private final Consumer<ClusterMap> onChange;
  private Identity identity;
  private ClusterMap saved;
  private boolean unsaved;
  private @Nullable Link source;
  private long followedAtNanos;

  /** The followers that have shown another map of this version. */
  private final Set<Link> rivals = new HashSet<>();

  private boolean rivalled;

  /** The followers that have shown a map of this version or a later one. */
  private final Set<Link> upToDate = new HashSet<>();

  HeldMap(
      Loop loop,
      SavedFile<Identity> file,
      SpareMap spare,
      Identity identity,
      Consumer<ClusterMap> onChange) {
    this.loop = loop;
    this.file = file;
    this.spare = spare;
    this.identity = identity;
    saved = identity.map();
    this.onChange = onChange;
    feed = new MapFeed(loop);
    feed.publish(identity.map());
    spare.keep(identity.map());
  }

  ClusterMap current() {
    return identity.map();
  }

  Identity identity() {
    return identity;
  }

  Follow position() {
    return feed.latest();
  }

  /** Takes a map that was committed, if it is newer. */
  void offer(ClusterMap map) {
    if (identity.mayAdopt(map)) {
      replace(map);
    }
  }

  private void replace(ClusterMap map) {
    boolean urgent =
        !map.members().equals(current().members())
            || Generation.of(map.version()) != Generation.of(current().version());
    identity = identity.withMap(map);
    rivals.clear();
    upToDate.clear();
    rivalled = false;
    if (!unsaved) {
      unsaved = true;
      loop.schedule(SAVE_DELAY_NANOS, this::save);
    }
    if (urgent) {
      save();
      spare.keep(map);
    }
    feed.publish(map);
    onChange.accept(map);
  }

  /** Changes what the folder says of its disk, and starts to save that. */
  void amend(UnaryOperator<Identity> change) {
    identity = change.apply(identity);
    unsaved = true;
    save();
  }

  void save() {
    if (unsaved) {
      unsaved = false;
      file.save(identity);
      ClusterMap saving = current();
      file.whenSaved(() -> saved = saving);
    }
  }

  /** Whether it has that version or a later one, with members that a restart would find too. */
  boolean hasSaved(long version) {
    return current().version() >= version && hasSavedMembers() && spare.hasMembersOf(current());
  }

  /**
   * Whether it has that version or a later one, and a disk refuses or has yet to take the spare.
   */
  boolean failsToSave(long version) {
    return current().version() >= version && hasSavedMembers() && !spare.hasMembersOf(current());
  }

  private boolean hasSavedMembers() {
    return saved.members().equals(current().members());
  }

  void whenSaved(Runnable task) {
    save();
    file.whenSaved(task);
  }

  /** Follows whoever calls the roll here, so that changes come down the same tree. */
  void follow(Link caller, long itsVersion) {
    if (!caller.equals(source)
        || itsVersion > current().version()
        || loop.nowNanos() - followedAtNanos > RENEWAL_NANOS) {
      source = caller;
      followedAtNanos = loop.nowNanos();
      caller.send(position());
    }
  }

  void onDelta(Link link, MapDelta delta) {
    if (delta.advances(current())) {
      ClusterMap next = delta.applyTo(current());
      // The sender may have meant it for a forked map that we have since left.
      if (delta.placements().values().stream()
          .allMatch(placement -> next.members().keySet().containsAll(placement.holders()))) {
        offer(next);
      }
    } else if (delta.to() > current().version() && delta.from() != MapDelta.NOTHING) {
      link.send(position());
    }
  }

  void serve(Link link, Follow follow) {
    feed.follow(link, follow);
    if (follow.version() >= current().version()) {
      upToDate.add(link);
    }
    if (follow.version() > current().version() && link.rights().include(Rights.NODE)) {
      // It may be a node that joined after our map, which nobody here would think of asking.
      link.send(position());
    } else if (follow.version() == current().version() && !follow.equals(position())) {
      rivals.add(link);
    }
  }

  /**
   * Whether this map lists the claimant at another address, and may be news to it. It ends once it
   * has the map, so to give it its address back would only end its successor too.
   */
  boolean isOutdated(Link claimant, Member node) {
    Member listed = current().named(node.name());
    return listed != null
        && !listed.address().equals(node.address())
        && !upToDate.contains(claimant);
  }

  /** No roll reaches a removed node, so it can't itself ask the leader to outbid its map. */
  void onClaim(Link link, Member node) {
    Member listed = current().named(node.name());
    rivalled |= rivals.contains(link) && listed != null && current().isRemoved(listed.id());
  }

  /** Whether a node that this map has removed runs on under another of the same version. */
  boolean isRivalled() {
    return rivalled;
  }

  void forget(Link link) {
    rivals.remove(link);
    upToDate.remove(link);
    feed.forget(link);
  }
}
