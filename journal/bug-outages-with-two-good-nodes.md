# Keys wait for one node, although the other two run on sound disks

**Found by** independent testers (models) of the core and of membership. **These are open.** No answer is wrong, and the keys are served once the node is back or removed.

**A restart before the seal.** A dies, and B restarts before it has sealed with C. B and C then see just what they would see in this history: A and B acknowledged a write that C
missed, and B's disk was put back to a copy from before it. One old disk is within the promises, so B must not vote. A mark of a clean stop doesn't help, since a copy has it too.
The window is the 3 to 6 s before the seal. Counting a refused connection as silence would narrow it after a crash of the process. That is safe, but is not built.
A founder that dies during `init` leaves the other two in the same wait. Founders could be let vote without a first fence, which has not been modelled.

**A restart of a survivor and of the witness, after an orderly stop.** A stops, and B and C hold the seal in escrow. B and the witness restart. C holds every write, but can't know it:
the witness may have let B go on with A, and B's disk may since have been put back. Saving the witness's grants would cure the wait, but then an old copy of the witness's folder and one of
a member's could lose writes. Dropping escrow would bring back the outage after [a crash during a rolling restart](orderly-stop.md).

**Tests.** `KnownOutagesTest` has all three, as expected failures.

## The argument, checked

An independent tester (a model) found that it holds for reboots and for the witness, if only disks and peers count as evidence. It overstates a crash of the process alone: a position of the log
that is kept outside the volume, in memory that a reboot clears, would tell that from a rollback. That has not been tried. Nor is the founder's outage shown to have no cure.

## Two cures that were weighed, and not built

- **A position outside the volume** proves only that B's disk is whole. B has still forgotten its reservations, which is safe only because a start takes a new fence, and a fence needs the third member or a seal.
  So it also needs a fence that two members can take unsealed, and a proof that two such pairs exclude each other. The position would have to be stored before each acknowledgement, and a machine that is restored with its memory would bring it back too.
- **Counting a refused connection as silence** leaves a window of up to 1.5 s, since seals are spread out to protect reads. It does nothing after a power cut, and makes every quick restart of a crashed process cost a seal.

## What must remain, and what need not

A further developer (a model) went through these, and built nothing.

| Wait | Verdict |
|---|---|
| A reboot before the seal, or of a survivor and the witness | It must remain, by the histories above. Only its length can change, and an earlier seal brings the next row to every quick restart |
| A death just as the third returns | It must remain if the dead one has not heard of the return, since it may be alive and still believe in its seal |
| A founder that dies during `init` | It need not. A founder's first process has no earlier life to fence. But the first fence also announces the process (R10), and without that a founder that was frozen could vote beside its successor |
| [One of a pair that purged is lost as the third returns](bug-leads-in-repair-and-the-map.md) | It need not. Until the third votes, the survivor holds every write. The third's running process knows that it has not, and the survivor would have seen another's fence. That is a new kind of seal, and has not been modelled |
