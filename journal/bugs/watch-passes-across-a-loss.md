# A watch could pass across a loss

**Found by** an independent tester (a model) of losses.

**How it showed.** A client watched a key, and `accept-loss` or a forced adoption then took the key's last conditional write. Another client wrote the key, and the first one's `EXEC` still ran and overwrote that: 80 of 80 keys. Java's `ifUnchanged` shares the rule.

**Cause.** A conditional write counts on from its base. So the first after a loss takes the version of the one that was lost, and a watch compared only versions.

**Fix.** Every loss makes the eras leap by 1,024 or more. A watch fails once the era is half that far ahead of its own, or has gone back (`Stamp.suggestsALoss`). Watches already carry their era, so this needs no cluster version.

**Tests.** `WatchAcrossLossScenariosTest`, with a break in `sim/teeth/watches.txt`.

**Cost.** A watch also ends after 512 ordinary eras, which usually take over eight hours, and at a loss that spared its key.

**Still open.** A forced adoption in a partition that has had a loss before leaps from the era of the copies. That may land near the watch's era: if the same copies are adopted twice (`orIfTheSameCopiesAreAdoptedTwice`, expected to fail), or if they were 513 to 1,025 eras behind the watch.

| Option | Verdict |
|---|---|
| Steps leap at a loss, or a watch names the last loss | The same copies can get the same era and mark twice, so the gap stays. Not built |
| A watch also carries a digest of what it found | It would keep a watch from passing on another value, whatever the eras. It changes the clients' protocol, and both the watch and its write must read the value. Left to try |

**What else compares versions,** by reading alone. Feed cursors name the last loss, and list again after another; backups and the mirror go by them. Stores and repeats carry their era, and are refused after a leap. `standby verify` could count a changing key as different.
