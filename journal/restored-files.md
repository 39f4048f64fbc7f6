# One rule for restored files

**Verdict.** A store file that has changed since its node's last beat makes the folder a copy. A change of owner is excused only where the end of the log is known exactly, since the opening then proves that the store reaches it.
This replaces the ledger, the link `owner` and the renewal of `origin` each minute. It closes the four known ways past them, and both outages that they caused. One case is left, and it [equals a power cut](#what-is-left).

| Change | Its own gain | Its cost |
|---|---|---|
| Go by each file's `ctime` | A restore after a power cut shows, whatever it does to times and marking files | After a power cut, `chown -R` makes a false copy |
| A mark of the log's end in `/dev/shm` | A restore after `kill -9` shows at once, and so does a snapshot from the same life. `chown -R` and a late beat are harmless there | A load and a store to mapped memory for each commit, and a page for each shard. Not timed |
| A mark of an orderly stop, in an empty file's name | `chown -R` is harmless after a stop, also on a full disk | Two syncs at a stop, in place of the two for `origin` |
| A store of format 4 or later needs an `origin` or a beat | A restore that deletes every marking file shows | A folder that 0.3.0 or 0.4.0 adopted, and that never ran, needs `node adopt --force` |
| A start makes its beat before its `origin` | A kill between the two no longer revives a beat that 0.4.0 left | None |
| `node hand-over` waits until its beat is 2 s old | Without times of creation, a prompt copy no longer passes for the original | 2 s |

The code did not shrink. The ledger's 174 lines went, and the node's sources grew by about 350 in all. A running shard no longer reads up to 1,000 files' times each second.
The beat's two syncs a second stay, since a beat that a power cut can take says nothing. Each beat now waits for a turn from the scheduler, for at most 0.5 s, and is charged to it. The effect on the tail was not measured.

## On real processes

Three nodes ran on ext4 images. They were backed up, took 100 writes, and ended within the second. The store's files were then written back in place on all three.
For a power cut, the images were copied while mounted, `/dev/shm` was emptied, and 6 s passed. Each cell is one run.

| How they ended, and the restore | 0.5.0 | Now |
|---|---|---|
| Power cut | 100 wrong answers | 100 refused |
| Power cut; `beat` and `ledger` are deleted | 100 wrong | 100 refused |
| `kill -9`; old times, at once | 100 wrong | 100 refused |
| `kill -9` with no free byte | 100 wrong | 100 refused |
| Power cut with no free byte; old times, then `chown -R` | Not run | 100 refused |
| Orderly stop; old times, then `chown -R` | Not run | 100 refused |

With no restore, all 100 were served after a power cut, also with no free byte. So they were after `kill -9` or an orderly stop with `chown -R` and `chmod -R`, the latter also with no free byte.
Folders went from 0.5.0 to this build and back, after a kill, and after a stop with a change of owner. 0.5.0 noticed a restore into folders that this build had stopped.
A power cut and then `chown -R` made three copies, as designed.

`LastRunTest` plays 96 restores: three endings, four fates of the marking files, old or new times, a full disk or not, and a new owner or not.

## Checked

A tester who wrote none of it ran three real nodes, with `kill -9` and an empty `/dev/shm` for a power cut. Each cell is one run of 100 keys.

| History | As first built | Cause, and cure |
|---|---|---|
| The store's files are put back into running nodes on full disks. Power cut | 100 wrong. 0.5.0 refused them | An empty beat had no position. It is now in a file's name |
| An orderly stop, a start with no free inode, a power cut, and a restore of the whole folder | 100 wrong | The stop's mark outlived the start. Every start now deletes it |
| An orderly stop, and `tar --atime-preserve` | 100 refused | `tar` skips an empty file, so the canary now has a byte |
| An orderly stop with syncs of 0.7 s, a reboot and `chown -R` | 100 refused | The stop's mark had 2 s. It now has the rest of the stop's 25 s |
| `kill -9`, `chown -R`, and a start as the new user | 100 refused | Open. Another user's mark in memory is not trusted |
| An orderly stop with no free inode, a reboot and `chown -R` | 100 refused | Open. The stop's mark needs a new beat |
| Syncs of 4 s, and a power cut | 100 refused | Open. The beat lags by over 5 s |

The first history passed in one run of five. In the others a log was missing or damaged, which showed the restore, so only a unit test proves that cure. The second repeated.
With room on the disk, a restore into running nodes was refused, in place or by new files. A pause of 7 s before a power cut did no harm, nor did a new user after an orderly stop.
Of eight breaks of the rule, the unit tests missed four. Three now have tests. Only a real disk without inodes reaches `Beat.rewrite`.
No clock was stepped.

**A run that never has a free inode** keeps the beat of the stop before. A backup from that stop then fitted it, brought the stop's mark back, and passed for a change of owner. This was found by reading, and `LastRunTest` then showed it.
The mark now has times that fit as a beat's do. Every start deletes it, so a restored one is a new file, and does not count. The folder is then judged as after any power cut. Renaming the mark into a new beat was not built: the two can have one time of creation.

## What is left

**A power cut, a backup from after the last beat, and a restore within 5 s of that beat.** Take two histories.
In the first, the node commits batch N, is backed up, commits N+1 and loses power, and the backup is written in place at time t. In the second, the node's write of N lands at t, and it then loses power.
Names, inodes, bytes and all three times are equal, and memory is empty in both. If all three nodes do this, no peer knows more. The second must serve, so no check at a start can refuse the first.
A restore that sets old times equals the second history with a `touch` at t. Only a commit that makes a new inode would part them, at [2.5 times the latency](bugs/restores-in-place.md).
A machine takes longer than 5 s to reboot. But a container can lose its `/dev/shm` faster, and a clock that was set back widens the window by as much.

**After a power cut, `chown -R` equals a restore followed by `chown -R`,** if the backup is from after the last beat and keeps its times. The change of owner overwrites the only time that differed.
So one of the two must be misjudged. 0.5.0 served both. Now both are refused, which loses nothing, and the Kubernetes manifest sets `fsGroupChangePolicy: OnRootMismatch`.

**Release 0.5.0 leaves no sign of an orderly stop,** and an upgrade must survive `chown -R`. So at the first start, a folder that has changed owners, or whose disk was full, is judged by its beat's position, as 0.5.0 would.

Two restores that 0.5.0 saw in the ledger are now seen only if they lose something: a file that is written in place with its old time within 5 s of the last beat, and one that is put back while the node runs. The log is then short, or fails its checksums.

A beat that lags by over 5 s as the power goes makes a false copy. Each shard beats on a thread of its own, from before its store opens, and rewrites the old beat if there is no inode for a new one.

## Options that lost

These were argued, and not built.

| Option | Why not |
|---|---|
| `ctime` alone, with 2 s of slack | It misses a prompt restore after `kill -9`. A stalled beat, or a container that changes owners at each start, would make copies after any crash |
| The mark in memory alone | It says nothing after a reboot |
| The boot time in place of the slack | A volume can move to a machine that has been up for longer |
| The stop's mark in `beat` | It needs a block. A full cluster is stopped and remounted just when its volumes are grown |
| A file that is renamed at each commit, in place of `/dev/shm` | A rename can wait for the journal, before every acknowledgement |
| A mark in memory without its life | It would condemn a backup that an operator has adopted |

**A wrong guess.** The first build took any folder of 0.5.0 for one that had stopped in order. On real processes, a power cut under 0.5.0, a restore and an upgrade then gave 100 wrong answers. Now only a change of owner earns that trust.
