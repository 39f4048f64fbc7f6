# A watch could pass across a loss

**Found by** an independent tester (a model) of losses.

**How it showed.** A client watched a key, and `accept-loss` or a forced adoption then took the key's last conditional write. Another client wrote the key, and the first one's `EXEC` still ran and overwrote that: 80 of 80 keys. Java's `ifUnchanged` shares the rule.

**Cause.** A conditional write counts on from its base. So the first after a loss takes the version of the one that was lost, and a watch compared only versions.

**Fix.** Every loss makes the eras leap by 1,024 or more. A watch fails once the era is half that far ahead of its own, or has gone back (`Stamp.suggestsALoss`). Watches already carry their era, so this needs no cluster version.

**Tests.** `WatchAcrossLossScenariosTest`, with a break in `sim/teeth/watches.txt`.

**Cost.** A watch also ends after 512 ordinary eras, which usually take over eight hours, and at a loss that spared its key.

## Eras can recur

**Found by** that fix's author. A forced adoption leaps from the era of the copies. That may land near the watch's era: if the same copies are adopted twice, or if they were 513 to 1,025 eras behind the watch.

**Fix.** A replica's record of a loss names the positions of the copies that it took in. Those never recur, since each opening of a store is random. Votes and promises carry a digest of that record (`Stamp.loss`), and a watch keeps those of two replies.
It ends unless the two replicas that judge it show one of them. Each replica may make its own record of one loss, but any two pairs share a replica.

The digests travel only on links of version 4. The rule of eras stays, since it is all that guards a client or a node of 0.4.0.

| Option | Why not |
|---|---|
| Steps leap at a loss, or a watch names the last loss's mark | The same copies can get the same era and mark twice |
| A watch carries a digest of the value | A counter gets its lost value again, and a read in between has seen the older one. Each watch would also have to read the value |
| Only the coordinator compares | A transaction with a long timeout can be on its way during the adoption |
| Replicas agree on one record | That would change which copies count as left out of the loss |

**Tests.** Five more scenarios of that class, and three breaks.
On real processes, with the same copies adopted twice, none of 40 watches passed. Through a gateway of 0.4.0, which has only the eras, 19 of 40 did. So the gap stays until clients and gateways are upgraded.

**Cost.** 20 bytes for each watch, and 8 for each vote of a partition that has had a loss. There a watch may also end once for no write, if a replica moves or is rebuilt meanwhile.

**What else compares versions,** by reading alone. Feed cursors name the last loss, and list again after another; backups and the mirror go by them. Stores and repeats carry their era, and are refused after a leap. `standby verify` could count a changing key as different.
