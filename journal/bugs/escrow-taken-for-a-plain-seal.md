# One snapshot beside one wiped disk gave a stale read, after an escrow

**Verdict.** Two records took a seal in escrow for a plain one. Neither does now. Requests cost the same. A key waits for `accept-loss` in one more case, below.

**How it showed.** C stops in order, and A and B hold their seal in escrow. B is cut off, the witness lets A take C back, and those two acknowledge a write. One of their disks is then wiped, and the other is put back to a snapshot from the time of the stop. The snapshot and B answered with the old value.

**Cause.** A restart beside a lost disk is trusted if the third member shows that no later term can have opened. That works because every member reserves a term first. An escrow is the one exception: A opens the next term without B.

| Snapshot of | The record that was wrong | Fix |
|---|---|---|
| C, which was stopped | B's said that it holds all that was acknowledged in its term, which was taken to be C's last | Only a plain seal leaves that record (`PartitionState.seal`) |
| A, which took it back | A's said that C could not vote from that fence on, so that losing C's disk lost nothing | Under an escrow it names nobody (`OwnIncarnation.noteParticipation`) |

**A wrong guess.** A model that studied the code found the first row, and suggested its fix. We read every other use of an escrow and found nothing more. But the new random fault drew either node for the snapshot, and its nine failing seeds of 200 failed just the same after that fix. They were all of the second row.

**Other uses, read and left.**

| Use | Why an escrow is enough there |
|---|---|
| A sealed vote bounds a read, and two sealed gates show a closed cluster | Both need the partner's vote under the same fence, so it had not gone on alone |
| A trustee is enough for a catch-up | Every member must have answered, and a lost partner now makes the restart doubted |
| Stranded reservations | They are compared only within one term |
| A proxy, a purge as a pair, a restart through a seal | They need a plain seal already |

**Dropped on paper.** One rule at the reader's end: a peer with an escrow shows that the next term may have opened. It would mend both rows in one place. But a survivor drops its escrow when that runs out, and would then show nothing.

**Tests.** `UnwitnessedRestartScenariosTest` has both histories. Each failed in 5 of 5 seeds, and has a break in `sim/teeth/snapshots.txt`. Seeds with four or more nodes and losses beyond the model now play this history (`BeyondTheModel.returnForSnapshot`). With every seed forced to do so, 9 of 200 failed before, and none of 600 after.

**Cost.** While a seal is in escrow, a restart beside a lost disk goes on only once the seal has become plain, which a running survivor and the witness or a waiver bring about at once. If the witness is lost too, or the other survivor had yet to pull under the escrow, the key waits for `accept-loss`.

**The simulator's judge had the same fault.** It held that a survivor with an escrow needs no operator when the third's disk is lost, and so failed seeds 71, 326 (`--conditional`) and 82570297 (`--conditional`) for waiting. That is the second row's history, which no node can tell from a snapshot. `Mishaps` now expects the wait there, and still demands that nothing is lost after it. A reviewer (a model) agreed, but found that it now also excuses two waits that safety does not need: under a waived escrow, and after the seal has become plain. That is still to be tightened.

**Not mended.** A record that 0.5.0 saved for an escrow stays until the partition's next term.

**Checked** by a model that wrote none of the fix. Four real nodes played both histories, with snapshots of ext4 volumes, and with `/dev/shm` emptied at each start. On 0.5.0, 100 of 200 reads gave the old value in either history, and none did without the snapshot. With the fix all 200 were refused. The simulator then drew variants: the snapshot's node and moment, a wiped disk or a removed node, restarts of B, a witness that restarts or dies, and an escrow that runs out. Without the fix 51 of 150 read the old value, and with it none of 1,000. A second reading of the code found no third record.
