package io.steadytail.replica.partition;

import io.steadytail.core.Invariant;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Protos;
import io.steadytail.replica.peer.Stability;
import io.steadytail.replica.proto.StateProto.SavedState;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link PartitionState} that says how far the partition has purged, and how far this
 * copy has kept up (R7, R8). Changes that bear on the trust in the disk go through that class.
 */
public final class PurgeProgress {
  private Eras eras = Eras.FIRST;
  private @Nullable PurgeMark mark;
  private int agedEra;
  private int eraAgeTenths;
  private long completeUpTo = Stability.COMPLETE;

  /** What has been saved in this life, which no later state may fall short of. */
  private Eras savedEras = Eras.FIRST;

  private final Runnable markUnsaved;

  PurgeProgress(Runnable markUnsaved) {
    this.markUnsaved = markUnsaved;
  }

  Eras eras() {
    return eras;
  }

  void inherit(Eras shown) {
    change(eras.inheriting(shown));
  }

  void markOldCopy() {
    change(eras.ofOldCopy());
  }

  public void markClean(int era) {
    change(eras.withClean(era));
  }

  /** It has dropped what the others purged or went on without, but may still lack items. */
  public void markSifted() {
    markClean(eras.purged());
  }

  /**
   * For a copy that has pulled the tombstones and records, but may lack values that the next purges
   * take every member to hold. Returns whether anything changed.
   */
  public boolean markCleanWhileBehind(int era) {
    boolean changes = era > eras.clean() || completeUpTo == Stability.COMPLETE;
    markClean(Math.max(eras.clean(), era));
    completeUpTo = Math.min(completeUpTo, eras.forgotten());
    if (changes) {
      markUnsaved.run();
    }
    return changes;
  }

  /** As {@link Stability} describes it. */
  public long completeUpTo() {
    return completeUpTo;
  }

  /** It has since pulled those values. Returns whether anything changed. */
  boolean markComplete() {
    boolean changes = completeUpTo != Stability.COMPLETE;
    completeUpTo = Stability.COMPLETE;
    return changes;
  }

  public @Nullable PurgeMark mark() {
    return mark;
  }

  public void keepMark(PurgeMark next) {
    mark = next;
  }

  public void dropMark() {
    mark = null;
  }

  /** For how many tenths of its usual length this node has run in the present era. */
  public int eraAgeTenths() {
    return agedEra == eras.admission() ? eraAgeTenths : 0;
  }

  public void noteEraAge(int tenths) {
    agedEra = eras.admission();
    eraAgeTenths = tenths;
  }

  public void beginEra() {
    change(eras.next());
  }

  public void raiseFloor(long floor) {
    change(eras.withFloor(floor));
  }

  public void settlePurge(int era, long floor) {
    change(eras.purging(era, floor));
  }

  public void forgetUpTo(long counter) {
    change(eras.forgetting(counter));
  }

  /**
   * For a copy that an accepted loss left out. Were its eras past the leap, the members would seem
   * to have missed purges.
   */
  public void forgetErasPastLeapOf(AcceptedLoss loss) {
    if (eras.admission() >= AcceptedLoss.erasAfter(loss.mark()).admission()) {
      change(Eras.FIRST);
      savedEras = eras;
      mark = null;
    }
  }

  private void change(Eras next) {
    if (!next.equals(eras)) {
      eras = next;
      markUnsaved.run();
    }
  }

  void checkBeforeSaving() {
    Invariant.check(
        eras.clean() <= eras.admission() && eras.purged() <= eras.admission(),
        "no era is ahead of admission");
    Invariant.check(eras.equals(eras.inheriting(savedEras)), "eras and the floor never fall");
    savedEras = eras;
  }

  void writeTo(SavedState.Builder out) {
    out.setEras(Protos.write(eras)).setEraAgeTenths(eraAgeTenths());
    if (completeUpTo != Stability.COMPLETE) {
      out.setCompleteUpTo(completeUpTo);
    }
    if (mark instanceof PurgeMark(long sequence, long floor, int era)) {
      out.setPurgeMark(
          SavedState.PurgeMark.newBuilder().setSequence(sequence).setFloor(floor).setEra(era));
    }
  }

  void readFrom(SavedState in) {
    eras = Protos.read(in.getEras());
    noteEraAge(in.getEraAgeTenths());
    completeUpTo = in.hasCompleteUpTo() ? in.getCompleteUpTo() : Stability.COMPLETE;
    if (in.hasPurgeMark()) {
      SavedState.PurgeMark saved = in.getPurgeMark();
      mark = new PurgeMark(saved.getSequence(), saved.getFloor(), saved.getEra());
    }
  }
}
