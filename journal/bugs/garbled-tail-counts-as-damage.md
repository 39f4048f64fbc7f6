# A power cut that garbled the end of the log counted as damage

**Found by** the simulator, which was then narrowed to avoid it.

**How it showed.** A power cut garbled a whole block past the end of the log, or one sector of a write that was otherwise complete. Nothing acknowledged was hit, but the disk counted as damaged. On two of a partition's nodes at once, the partition waited for `accept-loss`.

**Cause.** An acknowledged last batch that rotted left the same bytes: see [torn-or-damaged.md](../torn-or-damaged.md). So no change to recovery alone could be right, as an independent tester (a model) agreed.

**Fix.** After a batch is synced, a commit mark in the segment's label block is written and synced, and only then is the batch acknowledged. What is bad before the mark is damage, and what is bad past it is not. The two are never in flight together, so a cut that garbles the mark leaves a clean end, which the older rule accepts. The mark also shows an acknowledged batch that the disk dropped, which used to pass for a torn one.

| Cheaper cure | Why not |
|---|---|
| Take it for a torn write, since catch-up covers one old disk | Two rotten tails would then lose an acknowledged write in silence |
| The mark in the batch's own sync, or alongside the next batch | One cut can leave the mark new and the batch garbled, or garble both |
| A parity block in each batch | It mends one block, but a cut can garble all that is in flight |

**Tests.** `GarbledTailTest`, and `FormatTest` for older folders, which have no mark. `RandomFaultsTest` and the simulator garble unsynced sectors and up to a block after any write, without mending, on every node at once. That must cost nothing. The `tails` fault garbles a whole block on real processes.

**Two older bugs that it brought out.** The first try failed two slow-disk scenarios, and was not kept. The mark had only made commits slow enough to show these. Each scenario now passes unchanged, and fails without its fix.

| Scenario | Cause | Fix |
|---|---|---|
| `aLoneRequestHasOneProposerHoweverSlowTheSyncs` | A proposer whose step took over 100 ms took that for silence, though its own disk was as slow. Its coordinator started a rival, and they voided each other's rounds | It is silence only once some vote has come, and the next takes twice as long |
| `aRebuiltCopyIsCalledWholeOnlyOnceAPowerCutWouldLeaveItSo` | A starting replica waited one retry interval for a peer to save its reservation. Each new try brought a higher term to save, so none ever ended | A greeting that carries an unopened reservation is awaited like other calls that wait for a peer's disk. A commit that outlasts those has made its node step aside |

**Cost.** Each commit takes a second 4 KiB write and a second sync, one after the other. So the disk's part of a write's latency doubles, and so do the log's operations while the disk keeps up. It takes no space. The mark is part of format 4.

**What is left.** A garbled mark and a garbled end together are two faults, and count as damage. So does a garbled end that 0.2.0 left.
