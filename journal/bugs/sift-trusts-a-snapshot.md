# `accept-loss` dropped a damaged disk's writes on the word of a snapshot

**Found by** the simulator, in seeds 500046784 and 520063377 of release 0.4.0. An independent tester (a model) of membership then showed it on real processes.

**How it showed.** B was away. A and C acknowledged 300 writes. A was put back to a snapshot, and C lost its index files but not its log. After `accept-loss A C`, 258 to 295 of the writes were gone. With A wiped instead, all were kept.

**Cause.** The damage took C's saved states, and with them its count of fences. So C seemed an [old copy](old-copy-revives-lapsed-write.md), which drops every version that two good disks lack. The sift counted A as good, although the wait for the operator had counted it as lost.

**Fix.** Each rule had its own idea of which disks count. `Worth` now has the one scale: trusted, doubted, values only, and given up. A disk that may be a snapshot is doubted. It shows which keys were purged, but not that a write has failed.
A newcomer's sift and a full node's made the same mistake, and now need two trusted disks.

| Option | Verdict |
|---|---|
| A doubted disk's word never drops a version | Wrong. If it is sound and the partner's disk really is old, a failed write undoes an acknowledged conditional one. `norDoesOneOnAnOldCopyOfThePartnersDisk` shows that, and `status` promises that a sound disk loses nothing |
| Go only by the doubted disk's cursor into the partner | A conditional write can be acknowledged before anyone has pulled from a rebuilt disk. Not built |
| Keep the count of fences in the manifest | Changes the format. Not built |
| **Ask which of the two copies is older** | Built |

An undamaged copy that lacks a fence is the older one, and drops what its peers lack, as before. A damaged copy saves that it may have lost its state, and keeps everything.
If the doubted disk last pulled from another disk of that node, either may be the older. The damaged copy then drops only the versions that could undo a conditional write.

**Tests.** In `AcceptedSnapshotScenariosTest`, `aPartnerThatHasLostItsStateGivesTheWritesSinceTheSnapshot` and the two after it failed without the fix. `evenIfDamageHasTakenThatCopysState` guards the other side. `RecoveryTest` checks each copy's worth in every combination of states.

**Cost.** Three bytes in a damaged partition's saved state, which release 0.4.0 passes over.

## Two more histories

A developer found both by reading, and scenarios then showed them. Each needs a real snapshot.

| History | What was dropped | Fix |
|---|---|---|
| The partner is a later snapshot, and the third node has heard of a fence after both | The writes between the two | A replica saves the last fence under which it was whole. It counts as the older copy only if the doubted disk was found under a later one |
| The partner's disk was replaced after the snapshot, and then damaged | A plain write over the snapshot's conditional one | A doubted disk shows the ceiling that it was found with. It can't have gone on without a version above that |

The tests are `aPartnerThatIsALaterSnapshotGivesTheWritesBetweenTheTwo`, `evenOverAConditionalWriteOfTheSnapshot` and the one after it. The cost is a few bytes of saved state.
A snapshot that 0.4.0 wrote lacks the first of them, and is judged as before.
