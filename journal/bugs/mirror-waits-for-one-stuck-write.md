# A mirror's writes waited for one that could not succeed

**Found by** a developer (a model), by reading, after an independent tester (a model) had filled a standby's index.

**How it showed.** A standby was full, and its source then deleted half of the keys. The deletes were never copied, so it stayed full. And a key that had been stuck for a moment waited for as long as another key of its partition was.

**Cause.** Of a partition's stuck writes only the first was tried again, and with 64 of them no new write was tried at all. In a full standby the first is a put that needs room.

**Fix.** Deletes have a line of their own. And each attempt of a line's first write gives one other a turn.

**Dropped,** on paper: to pass the first place on. Attempts grow longer only while one write keeps it, which a large value on a slow link needs.

**Tests.** `StuckMirrorScenariosTest`, with breaks in `sim/teeth/full-index.txt`.

**Cost.** A partition that can't be written gets up to 20 attempts at a time for each line, where it got one.

**Later.** Once stuck writes hold 48 MiB, the mirror reads no more of their partitions. It now [sweeps them instead](extended-life-is-absent-on-a-standby.md).
