# Old copies that were adopted by force recorded no loss

**Found by** a developer, by reading.

**How it showed.** On 0.4.0, three folders were copied while their nodes ran. 100 keys were then overwritten, and a consumer read those changes. The copies were started after `node adopt --force`.
The feed gave the consumer the 100 older versions, with no `relist`. In the simulator, an original disk that turned up later was not set aside.

**Cause.** The operator's word made a copy as good as the original.

**Fix.** The word still lets the copy count, but the replica saves that it rests on that word, and shows it in its standings. A catch-up that goes on with two such disks, or with one beside a lost disk, records a loss as `accept-loss` does.
The map does not count this loss, so its mark is one above the last, or the time of day if that is higher and no counted loss has come before. The folder also gets a new disk number, since it may have forgotten a removal.

| Option | Verdict |
|---|---|
| Refuse a copy that was made while its node ran | It equals a copy that was made after a crash, which is what `--force` is for |
| Take `--force` away, and leave only `accept-loss` | With no good copy, a key that a pair has purged returns. That would harm complete copies |
| **Record a loss** | Built |

**Tests.** `OldCopyScenariosTest.oldCopiesThatAreAdoptedByForceCountAsALoss` and the one after it, with breaks in `sim/teeth/copies.txt`. On real processes the consumer is now told to list all 8 partitions again.

**Cost.** After two or more of a partition's folders are adopted by force, consumers list everything again and a standby sees an accepted loss, even if the copies were complete. A forced pair also waits until its third node runs or is removed.

**What is left.** The writes that no copy holds are gone, and nothing can say whether there were any. If the same copies are put back twice in a partition that has had an accepted loss, both times get the same mark.
