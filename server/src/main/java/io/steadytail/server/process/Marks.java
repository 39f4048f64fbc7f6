package io.steadytail.server.process;

import io.steadytail.engine.log.HighWater;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the marks by which the next start will judge a shard's {@link LastRun}. It blocks. */
final class Marks {
  private static final Logger LOG = LoggerFactory.getLogger(Marks.class);

  private final Path shard;
  private final Host host;
  private final HighWater highWater = new HighWater(this::noteEnd);
  private volatile @Nullable MemoryMark memory;
  private volatile HighWater.@Nullable Mark end;
  private boolean wasEndKnown;
  private long latestNanos;
  private boolean mayBeat;
  private boolean isClosed;
  private boolean originIsDue;
  private boolean hasBeat;
  private boolean hasWarned;
  private boolean wasOverwritten;

  Marks(Path shard, Host host) {
    this.shard = shard;
    this.host = host;
  }

  HighWater highWater() {
    return highWater;
  }

  /**
   * Call it before the store opens.
   *
   * @param isCopy if so, the marks go on showing that until {@link #vouch}
   */
  synchronized void begin(LastRun last, boolean isCopy) throws IOException {
    last.reached().ifPresent(highWater::expect);
    if (!isCopy) {
      last.end().ifPresent(highWater::noteLastEnd);
    }
    latestNanos = last.latestChangeNanos();
    wasEndKnown = last.isEndKnown();
    mayBeat = !isCopy;
    // The beat comes first: it vouches for a change of owner once the old marks are gone.
    keep();
    try {
      memory = MemoryMark.create(host, shard);
    } catch (IOException cause) {
      LOG.warn(
          "Can't keep a mark in {}, so a change of owner after a crash will make {} a copy: {}",
          host.memory(),
          shard,
          cause.toString());
    }
    last.end().ifPresent(this::noteEnd);
    originIsDue = !isCopy && Files.exists(shard.resolve(Origin.FILE));
    beginLife();
    clearOldMarks();
  }

  /** Call it once the replicas have saved where the files came from. */
  synchronized void vouch() {
    mayBeat = !isClosed;
    originIsDue = true;
    keep();
  }

  /** Call it each second. What fails is tried again by the next call. */
  synchronized void keep() {
    try {
      if (!mayBeat || isOverwritten()) {
        return;
      }
      hasBeat = false;
      // Files that were written before the clock was set back must not seem newer than the beat.
      latestNanos =
          Math.max(latestNanos, TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()));
      Beat.renew(shard, highWater.get(), latestNanos);
      hasBeat = !Beat.isCopy(shard);
      if (originIsDue) {
        beginLife();
      }
    } catch (IOException cause) {
      // The store reports a disk that is full or failing.
      LOG.debug("Can't renew the beat of {}: {}", shard, cause.toString());
    }
  }

  /** Call it once the store has closed. No beat follows. */
  synchronized void keepLast() {
    keep();
    isClosed = true;
    mayBeat = false;
    if (hasBeat && !wasOverwritten && (end != null || wasEndKnown)) {
      try {
        new StopMark(end).write(shard);
        MemoryMark.delete(host, shard);
      } catch (IOException cause) {
        LOG.debug("Can't mark {} as stopped: {}", shard, cause.toString());
      }
    }
  }

  /** It runs on the shard's loop, at every commit. */
  private void noteEnd(HighWater.Mark reached) {
    end = reached;
    MemoryMark mark = memory;
    if (mark != null) {
      mark.set(reached);
    }
  }

  /** An origin says that the folder has a beat, so it never comes before one. */
  private void beginLife() throws IOException {
    if (originIsDue && hasBeat) {
      try {
        Origin.mark(shard);
        originIsDue = false;
        clearOldMarks();
      } catch (IOException cause) {
        warnOnce(cause);
      }
    }
    MemoryMark mark = memory;
    if (mark != null) {
      mark.setLife(Origin.markedAtNanos(shard));
    }
  }

  private void clearOldMarks() {
    try {
      // Without a free inode the old beat stays, and the stop's mark would still count beside it.
      StopMark.deleteAll(shard);
      if (hasBeat) {
        LastRun.resetCanary(shard);
      } else {
        Origin.sync(shard);
      }
    } catch (IOException cause) {
      warnOnce(cause);
    }
  }

  private void warnOnce(IOException cause) {
    if (!hasWarned) {
      hasWarned = true;
      LOG.warn("Can't yet mark {} so as to tell it from its copies: {}", shard, cause.toString());
    }
  }

  /** New marks would vouch for a backup that was put back while the node ran. */
  private boolean isOverwritten() throws IOException {
    if (!wasOverwritten && hasBeat && Beat.isCopy(shard)) {
      wasOverwritten = true;
      LOG.warn("Files were put back into {}. Restart the node: it will count as a copy", shard);
    }
    return wasOverwritten;
  }
}
