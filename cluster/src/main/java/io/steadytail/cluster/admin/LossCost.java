package io.steadytail.cluster.admin;

import java.util.ArrayList;
import java.util.List;

/**
 * What accepting the loss of some nodes' disks would cost, in partitions.
 *
 * @param withTwoCopies those that have lost one disk, and wait because another may be a snapshot
 * @param withGoodCopy those that go on from one good copy, and what the others still hold
 * @param withBadCopies those that have only damaged or old copies left
 * @param keysInBadCopies how many keys the fullest copy of each of those holds, summed
 * @param withNothing those of which no running node holds a key
 * @param stillWaiting those that have lost two copies, and also need the nodes {@code waitingFor}
 * @param unheard the nodes that don't say what they have, and so are not used
 * @param givenUp the nodes with copies that an earlier loss went on without, which are not used
 */
public record LossCost(
    int withTwoCopies,
    int withGoodCopy,
    int withBadCopies,
    long keysInBadCopies,
    int withNothing,
    int stillWaiting,
    List<String> waitingFor,
    List<String> unheard,
    List<String> givenUp) {

  /** Whether any partition would go on. */
  public boolean endsAWait() {
    return withTwoCopies + withGoodCopy + withBadCopies + withNothing > 0;
  }

  /** For an operator to read, worst first. */
  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    if (withNothing > 0) {
      lines.add(withNothing + " partitions have no key left on any running node, and start empty.");
    }
    if (withBadCopies > 0) {
      lines.add(
          ("%d partitions have only damaged or old copies, which are merged. The fullest hold %d"
                  + " keys. Writes that none holds are lost, and deleted keys that one holds return.")
              .formatted(withBadCopies, keysInBadCopies));
    }
    if (withGoodCopy > 0) {
      lines.add(
          withGoodCopy
              + " partitions keep a good copy. Writes and deletes that it had not yet got are"
              + " lost, except those that the other disks can still give.");
    }
    if (withTwoCopies > 0) {
      lines.add(
          withTwoCopies
              + " partitions keep two copies. They lose nothing, unless a node was put back to a"
              + " snapshot.");
    }
    if (stillWaiting > 0) {
      lines.add(
          "%d partitions go on waiting for %s, which must be named or started before the command is repeated."
              .formatted(stillWaiting, String.join(", ", waitingFor)));
    }
    if (endsAWait() && !unheard.isEmpty()) {
      lines.add(
          ("No answer from %s. A former or removed member may still have a copy, which is used only"
                  + " if that node runs now. Otherwise it is kept, but never read.")
              .formatted(String.join(", ", unheard)));
    }
    if (endsAWait() && !givenUp.isEmpty()) {
      lines.add(
          "An earlier accept-loss went on without some copies on %s. Those are kept, but not used."
              .formatted(String.join(", ", givenUp)));
    }
    return lines;
  }
}
