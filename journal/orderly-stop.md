# A crash during a rolling restart

## The problem

C is stopped for an upgrade, and A and B seal. B crashes. C comes back, and must fence both to end the seal, so it waits for B. A and C both run, A holds
every write, and the partition is down until an operator acts. On six nodes 24% of requests failed so. There was a second gap: the seal came 3 to 6 s
after the stop, and a restart of B within that time waited for C.

The second is easy. A node that is told to stop says so in its pongs, goes on serving, and exits when its peers show that they have sealed, or can't.

## Why three nodes can't do it

Let a sealed survivor take the third back by itself. B is only cut off, and runs on.

1. A takes C back. A and C acknowledge w.
2. C's disk is put back to the copy from its stop, and C starts. It reaches B, but not A.
3. B has seen just what A saw in step 1: a silent partner, and C with the disk that it stopped with. It takes C back. B and C read without w.

One disk was lost, which is within the promise. The same happens if A is the one that forgets, and restarts through B's seal. B can't tell a dead A from one that went on without it,
so the decision has to be kept where neither a lost disk nor the cut can hide it.

| Idea | Why it fails |
|---|---|
| Trust a disk that says it was stopped cleanly | A snapshot of a stopped node says so too, and is the likeliest rollback of all |
| A lease that the partner renews | It lapses when the partner dies, which is when it is needed |
| Give all the power to one survivor, fixed in advance | Safe, but it helps half the partitions, and the other half lose the restart through a seal |
| Record the end of the seal in the map | A restart through a seal would have to read the map's latest word, and so wait for Raft |
| Record it durably on a majority of the other nodes | Witnesses lose disks too, outside the partition's budget of one. They would need a catch-up of their own, and every seal would depend on them |
| **One witness, in memory, for orderly stops only** | Chosen |

## The design

The seal for an orderly stop is put *in escrow*. Its holders name a witness: the next node by id that is no member, and the random number of its present life.
Neither counts as sealed. The witness keeps one decision for each partition and term, and the first claim makes it:

- **A goes on without B** (or B without A). The claimant must have been whole since before the seal, so its disk can't have been rolled back. It opens the next term, already
  sealed, with B out. C then restarts through that seal, by the path that existed. Catch-up needed no change.
- **The seal becomes plain,** which a survivor that has restarted needs.

A witness that restarts has another number and refuses everything, so it needs no disk and no quorum. Two survivors that both run make the seal plain without it: each drops its
escrow, and seals only after a pull that shows that the other has. They do so after two minutes, or when the witness is lost, or if they named different ones.

A survivor that is itself told to stop first *waives* the first way, and saves that. Only the process that has been whole since the seal can go on alone, so a waiver stays true whichever disk shows it.
Its partner then makes the seal plain with no witness, if it has run throughout or has waived too: neither can have opened a term, and neither ever will. One that has restarted can't waive, since it may have forgotten such a term.

The new term is not reserved at B, as terms otherwise are. That is as safe as going on without a removed member. Whoever starts later hears from A or C, and nobody votes in the new term
without having heard A's fence.

## Wrong guesses

- The escrow was first kept only in memory. Then a restart of both survivors waited for C, where a plain seal had served. It is now saved, and the second kind of claim was added.
- A survivor first claimed as soon as it missed its partner, in case the witness restarted next. But two survivors that are killed a moment apart would then spend the decision on a
  process that is about to die. It now claims only when C is back.
- Real processes under load showed a third. The pull that completes a seal stood in line with routine repair, eight partitions at a time, at the urgency of work that nobody waits for. On busy nodes
  805 of 2,048 partitions were unsealed 17 s after a node fell sick, and a stop that waited 6 s left 168 unsealed even on a quiet machine. The simulator's few partitions hid it. The pull now has its own 64 turns
  and the urgency of a listing for a vote (b9f521a). A stop waits up to 12 s, and also for a seal that the stopping node is half of.

## Evidence

`OrderlyStopScenariosTest` plays the history above, with each of the two forgetting, and with a witness that restarts. `sim/teeth` breaks each rule. Seeds have orderly stops with blows aimed into them.
A sweep of 1,200 seeds with four nodes and that fault always on had 7,970 stops, 125 partitions that went on without a survivor and 407 seals made plain by a witness. None failed.

No seed shows why a survivor must not seal while its partner has an escrow, because the partner drops its own as soon as it sees the pull. It keeps it only if its link is broken one way, so that it serves
B's pull but gets no answers. Then B, which has lost the witness, would seal, while A gets the witness's leave to go on with C. A's old disk would restart through B's seal, and the two would read without
the newest write. `aPeerThatGaveUpItsEscrowAloneTakesInNobodyWhoHasForgotten` plays that.

## What it costs

- A stop takes two or three seconds longer. A whole cluster that stops together does not wait.
- For two minutes, a survivor that crashes needs the witness or the stopped node to come back. If a power cut in that time takes the survivors and the witness, and the stopped node never returns, its keys wait for an operator.
- A crash just as C reserves its term still waits, since that has ended the seal. So does a seal after a crash, which is plain from the start.
