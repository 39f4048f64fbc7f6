package io.steadytail.cluster.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Control.Envelope;
import io.steadytail.cluster.wire.Control.Invite;
import io.steadytail.cluster.wire.Control.Recall;
import io.steadytail.cluster.wire.Control.Recalled;
import io.steadytail.cluster.wire.RaftImage;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.cluster.wire.Seat;
import io.steadytail.cluster.wire.SeatState;
import io.steadytail.cluster.wire.Testimony;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.net.Link;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's part in the map's Raft group: the seat that it holds, if any, over its whole life. */
public final class SeatHolder {
  private static final long RESTART_SPREAD_NANOS = MILLISECONDS.toNanos(150);
  private static final long RETIRE_AFTER_NANOS = SECONDS.toNanos(10);

  /** What a seat needs of its node. */
  public interface Host {
    void send(int node, Control message);

    /** Versions may repeat and go back, since a restart replays the log. */
    void committed(ClusterMap map);

    void elected(MapLog log);

    /** Hands over what the node has seen of the map. A flood of calls is dropped. */
    void testify(Consumer<Testimony> to);
  }

  private final Loop loop;
  private final SavedFile<ImageStore.Saved> file;
  private final Host host;
  private long token;
  private int self;
  private String group = "";
  private @Nullable ImageStore store;
  private @Nullable Recollection recollection;
  private @Nullable MapLog log;
  private Loop.Timer restart = () -> {};
  private long listedAtNanos;
  private int timesUnlisted;

  public SeatHolder(Loop loop, Disk disk, Host host) {
    this.loop = loop;
    this.host = host;
    file = new SavedFile<>(loop, disk, "raft", ImageStore.Saved.class);
    token = loop.random().nextLong();
  }

  public void load(Runnable done) {
    file.load(
        saved -> {
          store = saved == null ? null : new ImageStore(file, saved);
          done.run();
        });
  }

  public long token() {
    return token;
  }

  public @Nullable Seat seat() {
    return store == null || store.isRetired() ? null : store.seat();
  }

  /** Null if it holds no seat, or has yet to resume it. */
  public @Nullable SeatState state() {
    if (store == null || store.isRetired() || !store.group().equals(group)) {
      return null;
    }
    RaftImage image = store.image();
    return new SeatState(
        group,
        store.seat(),
        recollection != null,
        image.lastTerm(),
        image.lastIndex(),
        image.configurations().getLast());
  }

  /**
   * Resumes the saved seat at the first call, and ends it once the map is of a later generation.
   */
  public void onMap(int nodeId, ClusterMap map) {
    self = nodeId;
    String current = ImageStore.groupOf(map);
    if (current.equals(group)) {
      return;
    }
    group = current;
    stop();
    if (store == null || !store.group().equals(group) || store.seat().node() != self) {
      store = null;
    } else if (!store.isRetired()) {
      recollection = new Recollection(loop, store, host, this::run);
    }
  }

  /** Takes its seat, if this process is among a generation's first. */
  public void onCharter(Control.Charter charter) {
    Seat offered = new Seat(self, token);
    if (charter.seats().contains(offered)) {
      onInvite(new Invite(offered, ImageStore.firstImage(charter.map(), charter.seats())));
    }
  }

  public void onInvite(Invite invite) {
    if (invite.seat().equals(new Seat(self, token)) && invite.image().group().equals(group)) {
      token = loop.random().nextLong();
      stop();
      store = new ImageStore(file, new ImageStore.Saved(invite.seat(), false, invite.image()));
      store.absorb(invite.image());
      run();
    }
  }

  public void onEnvelope(Envelope envelope) {
    if (store == null
        || !envelope.to().equals(seat())
        || !group.equals(envelope.message().getGroupId())
        || !(envelope.message().getSender() instanceof Seat sender)) {
      return;
    }
    if (recollection != null) {
      recollection.alsoAsk(sender.node());
      return;
    }
    record(store, envelope.starts());
    // A sender that hasn't heard of a start learns of it from our next message.
    boolean current =
        envelope.starts().getOrDefault(sender.node(), 0) >= store.startOf(sender.node());
    if (log != null && current) {
      log.handle(envelope.message());
    }
  }

  /** A node with no Raft file says so. */
  public void onRecall(Link link, Recall recall) {
    if (recall.group().equals(group)) {
      if (store != null) {
        record(store, Map.of(recall.node(), recall.start()));
      }
      RaftImage image = store == null ? null : store.image();
      // A retired seat never checks its disk.
      boolean unchecked = recollection != null || seat() == null;
      host.testify(
          testimony ->
              file.whenSaved(
                  () ->
                      link.send(
                          new Recalled(
                              self, recall.start(), recall.nonce(), image, unchecked, testimony))));
    }
  }

  public void onRecalled(Recalled answer) {
    if (recollection != null) {
      recollection.onRecalled(answer);
    }
  }

  /** A seat isn't told that it was removed, but sees that the leader keeps leaving it out. */
  public void onSeatsListed(List<Seat> seats) {
    if (store == null || store.isRetired()) {
      return;
    }
    if (seats.contains(store.seat())) {
      timesUnlisted = 0;
    } else if (timesUnlisted++ == 0) {
      listedAtNanos = loop.nowNanos();
    } else if (timesUnlisted > 5 && loop.nowNanos() - listedAtNanos > RETIRE_AFTER_NANOS) {
      stop();
      store.retire();
    }
  }

  public void stop() {
    restart.cancel();
    timesUnlisted = 0;
    if (recollection != null) {
      recollection.cancel();
      recollection = null;
    }
    if (log != null) {
      log.stop();
      log = null;
    }
  }

  /**
   * News of a start voids whatever that node said before it. Restarting MicroRaft drops the votes
   * and acknowledgements that it has counted.
   */
  private void record(ImageStore into, Map<Integer, Integer> starts) {
    if (into.recordStarts(starts) && log != null) {
      stop();
      restart = loop.schedule(loop.random().nextLong(RESTART_SPREAD_NANOS), this::run);
    }
  }

  private void run() {
    recollection = null;
    if (store != null) {
      log = new MapLog(loop, store, host);
    }
  }
}
