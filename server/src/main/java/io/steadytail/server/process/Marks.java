package io.steadytail.server.process;

import io.steadytail.engine.log.HighWater;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps fresh the files that tell a running store's folder from its backups. Its methods block. */
final class Marks {
  private static final Logger LOG = LoggerFactory.getLogger(Marks.class);
  private static final int BEATS_PER_ORIGIN = 60;

  private final Path shard;
  private final HighWater highWater;
  private FileLedger ledger;
  private long beats;
  private boolean originIsDue;
  private boolean hasBeat;
  private boolean wasOverwritten;

  Marks(Path shard, HighWater highWater) {
    this.shard = shard;
    this.highWater = highWater;
    ledger = new FileLedger(shard);
  }

  /** Call it each second. What fails is tried again by the next call. */
  void keep() {
    renew(true);
  }

  /** For a store that has yet to open. */
  void keepWithoutLedger() {
    renew(false);
  }

  private void renew(boolean withLedger) {
    try {
      if (isOverwritten()) {
        return;
      }
      if (beats++ % BEATS_PER_ORIGIN == 0) {
        originIsDue = true;
        ledger = new FileLedger(shard);
      }
      if (originIsDue || Files.notExists(shard.resolve(Origin.FILE))) {
        tryToMark();
      }
      hasBeat = false;
      Beat.renew(shard, highWater.get());
      hasBeat = !Beat.isCopy(shard);
      if (withLedger) {
        ledger.update();
      }
    } catch (IOException cause) {
      // The store reports a disk that is full or failing.
      LOG.debug("Can't renew the marks of {}: {}", shard, cause.toString());
    }
  }

  /** Once the store has closed, this makes every backup that lacks a write older than the marks. */
  void keepLast() {
    originIsDue = true;
    keep();
  }

  /** New marks would vouch for a backup that was put back while the node ran. */
  private boolean isOverwritten() throws IOException {
    if (!wasOverwritten && hasBeat && Beat.isCopy(shard)) {
      wasOverwritten = true;
      LOG.warn("Files were put back into {}. Restart the node: it will count as a copy", shard);
    }
    return wasOverwritten;
  }

  private void tryToMark() {
    try {
      Origin.mark(shard);
      originIsDue = false;
    } catch (IOException cause) {
      if (beats == 1) {
        LOG.warn("Can't yet mark {} so as to tell it from its copies: {}", shard, cause.toString());
      }
    }
  }
}
