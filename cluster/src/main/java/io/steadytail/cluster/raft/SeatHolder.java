package io.steadytail.cluster.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Control.Envelope;
import io.steadytail.cluster.wire.Control.Invite;
import io.steadytail.cluster.wire.RaftImage;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.cluster.wire.Seat;
import io.steadytail.cluster.wire.SeatState;
import io.steadytail.core.Invariant;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import io.steadytail.protocol.map.ClusterMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the map's Raft group: the seat that it holds, if any, over its whole life.
 *
 * <p>A seat trusts its own file. Old copies of such files can fork the map, which costs only time
 * (R11): the nodes notice, and rebuild it.
 */
public final class SeatHolder {
  private static final long RETIRE_AFTER_NANOS = SECONDS.toNanos(10);

  /** What a seat needs of its node. */
  public interface Host {
    void send(int node, Control message);

    /** Versions may repeat and go back, since a restart replays the log. */
    void committed(ClusterMap map);

    void elected(MapLog log);
  }

  private final Loop loop;
  private final SavedFile<ImageStore.Saved> file;
  private final Host host;
  private long token;
  private int self;
  private String group = "";
  private @Nullable ImageStore store;
  private @Nullable MapLog log;
  private long listedAtNanos;
  private int timesUnlisted;

  public SeatHolder(Loop loop, Disk disk, Host host) {
    this.loop = loop;
    this.host = host;
    file = SavedFile.withReserve(loop, disk, "raft", ImageStore.Saved.class);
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
        group, store.seat(), image.lastTerm(), image.lastIndex(), image.listedSeats());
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
      run();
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
      store.giveUpVote();
      run();
    }
  }

  public void onEnvelope(Envelope envelope) {
    if (log == null
        || !envelope.to().equals(seat())
        || !group.equals(envelope.message().getGroupId())
        || !(envelope.message().getSender() instanceof Seat)) {
      return;
    }
    if (log.isStuckOn(envelope.message())) {
      stop();
      run();
    } else {
      log.handle(envelope.message());
    }
  }

  /**
   * A seat isn't told that it was removed, or that its log has forked. It gives up once the leader
   * keeps leaving it out, or listing other seats than its log does.
   */
  public void onSeatsListed(List<Seat> seats) {
    if (store == null || store.isRetired()) {
      return;
    }
    if (seats.contains(store.seat()) && seats.equals(store.image().listedSeats())) {
      timesUnlisted = 0;
    } else if (timesUnlisted++ == 0) {
      listedAtNanos = loop.nowNanos();
    } else if (timesUnlisted > 5 && loop.nowNanos() - listedAtNanos > RETIRE_AFTER_NANOS) {
      stop();
      store.retire();
    }
  }

  public void stop() {
    timesUnlisted = 0;
    if (log != null) {
      log.stop();
      log = null;
    }
  }

  private void run() {
    Invariant.check(log == null, "a seat runs one Raft node at a time");
    log = new MapLog(loop, requireNonNull(store), host);
  }
}
