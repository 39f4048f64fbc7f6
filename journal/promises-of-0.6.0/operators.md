# What 0.6.0 newly promises to operators

A model compiled this list from the documents. It leaves out what 0.5.0 already promised.

## Live migration

| Promise | Page |
|---|---|
| `import --follow` copies one database's strings, hashes, sets and sorted sets with their expiries, from every primary, and keeps them current | docs/migration.md |
| If `import --cutover` exits with 0, the cluster has every write and the follower has ended. Otherwise the follower carries on | docs/migration.md |
| A cutover refuses unless the copy is complete and current, Redis was quiet for half a second, and omissions and evictions are accepted | docs/reference/migration.md |
| `export --follow` makes Redis equal to the cluster, and its cutover exits with 0 only then | docs/migration.md |
| `export --overwrite` spares Redis's keys that don't fit | docs/migration.md |
| A follower rides out failed nodes, failovers, moved slots, flushes and swapped databases, and may be killed and run again | docs/reference/migration.md |
| If anything happens to a primary during `export`, everything is copied again | docs/reference/migration.md |
| An older follower changes nothing that its successor copied or that is written after a cutover, however long it was frozen | docs/reference/migration.md |
| `export --cutover` refuses unless it reaches each Redis process that may hold a late write | docs/migration.md |
| A cluster has one migration at a time. After a cutover, a follower without `--overwrite` refuses if any key matches | docs/reference/migration.md |
| `--check` lists the keys that won't fit, and `--verify` names every key that differs | docs/reference/migration.md |
| A key outlives its original by at most the time that it took to copy | docs/reference/migration.md |
| One pass rides out a dropped connection, copies collections of over 1 MiB, and names every problem | CHANGELOG.md |

## Healing

| Promise | Page |
|---|---|
| Five or more nodes remove a dead one after two minutes if keys wait for it, and only if no write can be lost | docs/membership.md |
| No node is removed by itself while many are silent, fewer than three would remain, or one of its partitions lacks another copy | docs/reference/recovery.md |
| A snapshot serves no old values together with a removed node, unless the removal was forced or the cluster is small | docs/reference/recovery.md |
| Replacing a disk while other nodes restart, or while all are stopped, needs no `accept-loss` | docs/reference/recovery.md |
| With `snapshots = never`, nor does a power cut that kills one disk | docs/configuration.md |
| A snapshot from an orderly stop, beside one wiped disk, gives no stale read | CHANGELOG.md |
| `accept-loss` needs only the lost node's name, and warns of no loss if one disk is lost | CHANGELOG.md |
| After `node adopt --force`, or a loss of every partition, writes are refused until `standby open` | docs/reference/standby.md |

## Upgrade, standby and backups

| Promise | Page |
|---|---|
| The upgrade from 0.5.0 rolls in any order, and any node can go back without loss until `upgrade finish` | docs/upgrading.md |
| A gateway or Java client of 0.5.0 works after the finish, but has no transactions and can't read a large collection | docs/upgrading.md |
| Backups of every release are restored. 0.5.0 restores a new one that has no large collection | docs/upgrading.md |
| A standby loses no key whose life was extended, and serves an expired value until the mirror deletes it | docs/reference/standby.md |
| A full standby takes deletes | CHANGELOG.md |
| Old copies that are adopted by force take no writes after the standby was promoted | CHANGELOG.md |
