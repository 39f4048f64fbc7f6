# A backup that was written into the existing files passed for the original

*[One rule for restored files](../restored-files.md) replaces the ledger and the link, and closes what this page leaves open. `FileLedgerTest` is now `LastRunTest`.*

**Found by** the developers, as limits of [the ledger](../old-copies.md#restores-without-a-clock). A reviewer (a model) pointed out that 0.3.0 had noticed some of them.

**How it showed.** On three real nodes of 0.4.0, the folders were backed up, 100 keys were overwritten, and the backups were put back within the minute. `status` was healthy, and 20 of 20 reads gave the old value.
That was so with `cp -a` after an orderly stop, with `cp -a` after `kill -9`, and with a script that writes only the changed files, as `rsync --inplace` does.

**Cause.** Only times of creation were checked, and such a restore creates no file.

**The first fix.**

| What passed | What shows it now |
|---|---|
| A backup from the last minute before an orderly stop | `origin` is renewed once the stores have closed |
| One from the last minute before a crash | The ledger notes when each file was last touched. A write leaves that time equal to the time of modification, and a tool that sets the latter back does not |
| Any backup, on a file system without times of creation | The same lines, which are kept there through an orderly stop too |
| A file that the ledger lacks, or a folder from before ledgers, with or without `origin` | It was created after the store's last write, and then given an older time. That is 0.3.0's rule, but a file whose last change was a write is never suspected, so a clock that is set back does no harm |
| A backup from while the disk was full, when `origin` could not be renewed | `origin` is then an empty file, whose time of modification follows from its time of creation |

A change of owner touches every file too, and Kubernetes makes one at each mount. Taking that for a restore would have made every power cut there need an operator.
So the data folder has a symbolic link, `owner`. A change of owner touches it, while `cp` replaces it and `rsync` leaves it alone.

The ledger also had a false alarm. A scrub that opens a run just after a merge has deleted it leaves an empty file of that name for a moment. After a crash just then, the folder counted as a copy. Empty files are now passed over.

**Tests.** `FileLedgerTest` and `OriginTest`. On real processes, the three restores above, `cp -r`, and `cp -a` followed by `chown -R` now refuse all 20 reads. A crash followed by `chown -R` alone serves them.
On ext4 without times of creation, plain restarts served and `cp -a` was refused. Eighteen kills under heavy writes, and one on a full disk, made no false copy.

**Cost.** A sync for each shard each minute, and three at a stop. After a crash, `chmod -R`, a relabelling of single files or a hard link makes the folder a copy. Without times of creation, so does `chown -R`, also after an orderly stop.
0.4.0 takes the empty `origin` of a full disk for a copy.

**What it left.** A backup from the last minute before a crash passes if it is written in place, leaves the link alone, and either is followed by `chown -R`, or skips `origin` and gives the other files new times.
Every byte and every time is then as if the node had crashed at the backup, or had made its last write late.
Renewing `origin` more often would shorten the minute. Only a new file in every commit would close it, which was not tried.
A folder without `origin` whose files all have new times passes too, as does a new file with a new time that the ledger lacks.

A tester (a model) of this fix read a false copy in it. If the clock had been set back since the link was last touched, a change of owner after a crash went unrecognised, and looked like a restore. Any other time now counts as a change (`norDoesOneAfterTheClockWasSetBack`).

The same tester showed three more on real processes.

| What happens | Why the obvious cure was not taken |
|---|---|
| `tar --atime-preserve` reads a running node's files, and it crashes within the minute. Its folder counts as a copy, which it did not in 0.4.0 | Noting each touch while the node runs would also excuse a restore that is made just before the node is killed |
| `chown -R` before a restore hides it too | Excusing only the touches of that moment needs a bound on how long `chown -R` takes |
| 0.4.0 takes the mark of a full disk for a copy's | A mark in a second file would vanish with a restore from before the disk filled |

## The second fix: a touch is no evidence

All three came from asking when a file was last *touched*. Reading it, changing its owner and restoring it all do that, so no rule can tell them apart. Only a time of creation is beyond every tool.

A running node now makes one file, `beat`, anew each second. Its time of modification follows from its time of creation, and an older one can't be made to fit, however it is put back.
It needs no block and no sync. So `origin` is again what 0.4.0 expects, and stays as it is on a full disk.
The ledger is for restores that skip `beat`: it shows a file that was replaced, or whose time of modification went back. It also shows that the link `owner` was replaced, as `cp` does.
A node that finds a wrong `beat` while it runs renews nothing more, so its next start counts the folder as a copy.

| Option | Why not |
|---|---|
| Excuse touches from while the node ran, and those that reached `origin` too | A `tar` that runs across a crash does neither, and still makes a false copy |
| Renew `origin` itself each second | Two syncs a shard each second, and a full disk has no block for it |
| A new file in every commit | Tried only as a script of the same system calls, on a busy ext4. A commit's median went from 386 to 654 µs, and a power cut can still undo the file. With the sync that prevents that it was 974 µs, and the 99th percentile went from 0.8 to 3.6 ms. A snapshot of the volume would pass all the same |

**Tests.** In `FileLedgerTest`: `aTimeOfAccessThatIsSetBeforeACrashMakesNoCopy`, `aChangeOfOwnerAfterABackupWasWrittenInPlaceDoesNotHideIt` and the three after it. In `OriginTest`: `aDiskWithNoRoomForANewOriginKeepsTheOldAndStillTellsABackup`.
The tests of restores now let the node beat once after the backup. Without that, the test of a restore and that of `tar` left the very same folder, and asked for opposite verdicts.
Three real nodes stayed healthy through `tar --atime-preserve` before and after `kill -9`, `chmod -R`, `chown -R`, and a return to 0.4.0 after a stop with no free byte. They refused a backup 1.5 s old that was written over the changed files, with new times, between two runs of `chown -R`.

**Cost.** Each shard makes a small file and reads up to 500 files' times each second. Two more syncs a shard at a start.

**What it left.**

- A backup from the last second before a crash passes if it is written in place and the link is left alone (`andSoShouldOneThatLeavesTheLinkAlone`, expected to fail). The first fix noticed some of these, by the touch that also made its false copies.
- So does a restore in place that skips `beat` and `origin`, if its files get new times, the ledger is put back with them, or `chown -R` runs too.
- A file system without times of creation has only the touch. There, anything that touches a stopped node's `beat` still makes the folder a copy.

**Checked** by a checker (a model) who did not write it. These are costs, and no proof that nothing can be done. A new file in every commit cures the last second, and the first fix caught some of it at the price of false copies, which lose no data.
A restore that skips `beat` has a cheap cure that is left to try. That file is then current, so it could hold the store's last durable position, and a store that opens behind it is a copy, whatever its times.

## The third fix: the beat says how far the log had come

`beat` now holds the store's id and the number of its next batch, as of its last finished commit (`HighWater`). A restore either puts `beat` back, which its times show, or skips it.
Then the store opens behind that number, and counts as having lost keys, as after damage.

| Choice | Why |
|---|---|
| The opening judges, and not the check of the folder before it | Only a replay finds the log's end. The verdict goes into the manifest before any new batch, so a crash can't erase it |
| The number comes from memory, after the commit mark's sync | The files could show a batch that is in the page cache only. A power cut would then leave a sound store behind its beat |
| The beat that a start makes carries the old number | The node may be killed before its store has opened |
| A store that is behind goes on from the beat's number | A beat that can't be renewed would otherwise condemn it at every start |
| A copied `beat` gives no number, and `node adopt --force` deletes it | The tool may have read it after the logs |
| Nor does one that is older than an `origin` of 0.4.0 | An independent tester (a model) of this fix restored a backup under 0.4.0, adopted it there, and upgraded again. The beat that was left condemned every sound folder. `butNotOnceAReleaseThatIgnoresTheBeatHasAdoptedIt` shows it. Going by any later `origin` was tried first. A second tester then killed a start between its `origin` and its `beat`, and a restore passed. So `origin` now says that its node keeps a beat |

**Tests.** `FileLedgerTest.aBackupThatSkipsTheMarksAndGetsNewTimesIsBehindTheBeat` and `DamageTest.filesFromBeforeTheHighWaterHaveLostKeysOnce` failed without the check.
For the other direction, the engine's rig keeps the very latest number through every kill, power cut, failed sync and full disk, and `RandomFaultsTest` allows no lost keys there.

**Cost.** One more line in `beat`, which 0.4.0 ignores. `status` calls such a disk bad, and not a copy. A disk that loses synced writes is now noticed too.

**What is left.**

- **The last second before a crash** (`andSoShouldOneThatLeavesTheLinkAlone`, expected to fail). The number doesn't help, since the last beat is older than the backup.
  Take two histories. In one, the node is killed at the moment of the backup, and `tar --atime-preserve` or `chmod` then touches its files. In the other, it commits more, is killed before its next beat, and the backup is written in place with its times.
  Both leave the same names, inodes, bytes, and times of creation and modification, and both touch the files. The first must start as sound, so no check at a start can refuse the second.
  Only a commit that changes the folder, by a new inode or a rename, would part them. A new inode was measured above at 2.5 times a commit's latency, and was not built. Release 0.4.0 misses these backups too, and those of the whole last minute.
- **A disk with no free byte** leaves `beat` empty, so a restore in place that skips it passes as before (`andShouldBeNoticedThoughAFullDiskLeftTheBeatEmpty`, expected to fail). An extended attribute, a file's name or a sparse file's length could hold the number without a block. None was tried.

## Two more ways past the beat

**Found by** an independent tester (a model) of the third fix. With each, two restored nodes served old values for 20 of 20 keys, as they did before that fix.

| Way | Fix | Test in `FileLedgerTest` |
|---|---|---|
| The backup left `beat` out, and the restore deleted it | The ledger says that there is a beat. A power cut can take its name too, but then leaves its draft | `aRestoreThatDeletesTheBeatIsNoticed` |
| A folder was restored without `beat`, and then handed over. `node adopt` deleted the number | `node hand-over` and an adoption with its ticket pass the number on, so the first opening judges it | `aHandOverPassesOnHowFarTheLogHadCome` |

**An outage that this brought.** `node hand-over` makes `beat` anew. An independent tester (a model) showed that, without times of creation, a copy from the next two seconds then passes for the original, and `node adopt` refuses it unless it is forced.
Leaving the beat as it was cured that, and was undone: the next tester restored a folder between two hand-overs, and lost 20 of 20 writes (`aRestoreBetweenTwoHandOversIsNoticed`).
`aPromptCopyOfAHandOverShouldShowWithoutTimesOfCreation` is expected to fail.

**Cost.** Deleting a stopped node's `beat` by hand makes its folder a copy. Without times of creation, so does a `chown` between `node adopt` and the first start.

**Left.** A restore that deletes the ledger too, and keeps an `origin` from the last minute, still passes (`andSoShouldOneThatDeletesTheLedgerToo`, expected to fail).
`origin` could vouch for the beat, but it is made first, so a sound folder whose first start was killed between the two would count as a copy. That was not tried.

**Also left, and brought by these fixes.** A folder is upgraded, restored and adopted under 0.4.0, and upgraded again. If that start is killed in the 10 ms between its `origin` and its `beat`, the old number counts again, and the sound folder is taken for damaged.
An independent tester (a model) showed it twice, and `norShouldItBeIfTheNextStartEndsBeforeItsBeat` is expected to fail. The bug that it replaces lost writes, so the fix stays. Deleting such a beat before the start makes its `origin` was not tried.
