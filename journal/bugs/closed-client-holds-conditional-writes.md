# A closed client held up conditional writes for its whole timeout

**Found by** an independent tester (a model), on real processes.

**How it showed.** A Java client with a timeout of 40 s was closed during 40 puts of 1 MB. Three keys refused conditional writes for those 40 s.

**Cause.** Their values had been handed to a link, so the puts were uncertain and could not be released. The close dropped the values, and the replicas awaited them for the time that the client had named.

**Fix.** A write that ends uncertain with over a second left reserves its version once more, with one second. A replica goes by a write's last word. The reservation then lapses as usual, on proof.

| Option | Why not |
|---|---|
| Name no time at all | A lapse also ends the partition's lower versions, and a replica that was not asked for one does not know that it is under way |
| Lapse when the coordinator's link closes | A client that only reconnects would end uncertain, though it had time. So a client that is *killed* is still awaited for its timeout |

**Cost.** Three small messages for such a write. A node of 0.5.0 keeps the longer time.

**Test.** `SpareProposalScenariosTest.aClientThatIsClosedWithAValueUnsentIsNotAwaitedForItsWholeTimeout`, with a break in `sim/teeth/later-writes.txt`.
