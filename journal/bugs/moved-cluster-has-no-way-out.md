# A cluster that was moved by copying had no plain way out

*[Old copies](../old-copies.md) supersedes deleting `origin` by hand, with `node adopt`.*

**Found by** an independent tester (a model) of the fixes to the tools. [Counting copies as lost disks](old-copy-unnoticed.md) had caused it.

**How it showed.** All nodes were stopped, copied and started. They served nothing, and `status` spoke of bad disks and `accept-loss`, which merges them and can bring back deleted keys.
Deleting `shard-*/origin` helped only before the first start.

**Cause.** A replica saved that it was known bad, but not why.

**Fix.** It also saves whether the copying is all that is against it. `status` then names the copies and the way out, and a start without `origin` takes the mark back.
That is as safe as before the first start, since the chance ends with anything that could rest on the mark: a fence of its own, or a term that anybody reserves.
It also ends with any other sign of a bad disk, such as damage, a missed purge, or a peer's cursor past its end.

**Not done.** Serving without an operator. Folders that were all copied last month look the same.

**Tests.** `OldCopyScenariosTest`, with the breaks in `sim/teeth/copies.txt`.

**Cost.** One byte in a partition's state, in format 4. The first start still ends the copies' seals, so a cluster that was moved without one of its nodes then waits until that is back or removed.
