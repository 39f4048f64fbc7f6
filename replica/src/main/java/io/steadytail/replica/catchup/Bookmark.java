package io.steadytail.replica.catchup;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Digest;
import io.steadytail.engine.Position;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.FinishLineNote;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Stranded;
import org.jspecify.annotations.Nullable;

/**
 * Takes one pull from page to page, and knows where it may end: at the source's head, or at the
 * finish line that {@link Lister} has set for it.
 */
final class Bookmark {
  /**
   * What the source showed at a moment when its head was where the pull may end.
   *
   * @param ownHead the sequence number of our own history when that page was asked for
   */
  record End(Standing standing, Stranded stranded, long ownHead) {}

  private final Partition partition;
  private long ticket = FinishLineNote.FIRST_TICKET;
  private long ownHead;
  private @Nullable End end;

  Bookmark(Partition partition) {
    this.partition = partition;
  }

  /** Whether every peer knows finish lines, and digests by counter. */
  static boolean isUnderstood(Partition partition) {
    return partition.shard.peers().clusterVersion() >= ClusterVersion.RELEASE_0_6;
  }

  Body.ListChanges ask(Position after, Work work, Body.Purpose purpose, @Nullable Digest held) {
    ownHead = partition.shard.store().replication().headSequence();
    long shown = isUnderstood(partition) ? ticket : FinishLineNote.NO_TICKET;
    return new Body.ListChanges(after, work, purpose, held, shown);
  }

  /** Returns the pull's end, if this page is its last. */
  @Nullable End hear(Standing shown, Body.Listing page) {
    if (page.showsHead()) {
      end = new End(shown, page.stranded(), ownHead);
    }
    FinishLineNote finishLine = page.finishLine();
    ticket =
        finishLine.ticket() == FinishLineNote.NO_TICKET
            ? FinishLineNote.FIRST_TICKET
            : finishLine.ticket();
    return page.last() || finishLine.stage() == FinishLineNote.Stage.REACHED ? end : null;
  }

  /** The next page will set another. */
  void giveUpFinishLine() {
    ticket = FinishLineNote.FIRST_TICKET;
    end = null;
  }
}
