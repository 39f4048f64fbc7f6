# A former member erased the last copy after `accept-loss`

**Found by** the developers, as a limit in [accept-loss.md](../accept-loss.md). An independent tester (a model) of suspected losses showed it on real processes.

**How it showed.** A node was killed just after it handed partitions over. Their three members lost their disks, and the loss was accepted. The node
came back with an intact disk, and 197 of its 4,979 values were gone for good, with `status` healthy.

**Cause.** A leaver dropped its copy once the members said that they were whole. After an accepted loss, whole no longer means that they hold what it does.

**Fix.** A replica that becomes whole through a loss records an `AcceptedLoss`: a rising mark, and the copies that it took in. That spreads with the watermarks, and
answers to inquiries carry it. A node that has items, hears of a mark above its own and is not on the list sets its copy aside, durably:

- It is not dropped, and a drain waits for it. `status` counts its values, and names `node discard`, which alone erases it.
- If the map gives the node that partition again, the newcomer checks the first standing that it hears, before it sifts or pulls, and goes no further. It still answers fences, so members can restart.
- A later `accept-loss` neither counts nor takes it.

A newcomer that was down for the command is now always salvaged, since the members have to fence it anyway.

| Option | Verdict |
|---|---|
| Merge the copy when it returns | Clients have read those keys as absent, and may have taken locks or deleted them since. A purged delete would be undone |
| Compare before every drop | A key that the members lack may have been deleted and purged, so ordinary moves would keep copies |
| Count losses from zero | Three wiped disks count from zero again, so the mark starts from the time |
| Let `accept-loss NAME` discard it | Naming the node for another partition's loss would erase it unasked |

**Tests.** `aFormerMemberThatMissedTheCommandKeepsItsCopyUnusedUntilItIsDiscarded`, `aCopyThatMissedALossIsNotReusedWhenItsNodeIsGivenThePartitionAgain` and
`aSecondLossNeitherUsesNorErasesACopyThatIsSetAside` in `AcceptLossScenariosTest`, each with a break in `sim/teeth/losses.txt`. In seeds, a keeper now misses half of the commands, and
`Remains` demands its values until the operator discards them. An accepted loss excuses only the keys of partitions that wait, or have fewer than two whole members.

**Cost.** About 13 bytes in each partition's state and each message between replicas, under data format 4. A move to such a node, or its drain, waits for an operator.

**Limits.** No command reads a copy that is set aside. Giving up a single damaged value records no loss. A second loss of all three disks goes unrecorded for a former member if the clock is
behind the time of the first.
