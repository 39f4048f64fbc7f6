package io.steadytail.replica.peer;

import java.util.List;

/**
 * An operator's word that one partition may go on without some of its disks (R11).
 *
 * @param mark that of the {@link AcceptedLoss} which it leads to
 * @param ownDisk whether it named the disk of the replica that holds it. Only that replica can say
 *     so, since its node may have another disk by the time a peer acts on it
 * @param removed the removed nodes that it named
 * @param keepers the nodes that had a copy, members or not, all of which must be used
 */
public record Acceptance(long mark, boolean ownDisk, List<Integer> removed, List<Integer> keepers) {
  public static final Acceptance NONE = new Acceptance(0, false, List.of(), List.of());

  public Acceptance withOwnDisk(boolean named) {
    return new Acceptance(mark, named, removed, keepers);
  }
}
