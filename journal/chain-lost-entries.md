# When an entry is lost and its result is not

**A replica that catches up beside a lost disk makes the eras leap, and takes nothing of the chain from before on trust (S17).** It adds no message and no saved field, and costs nothing until two members of a partition fail together.
`LostEntryScenariosTest` has each history, and `sim/teeth/chain-home.txt` a break for each part.

## The problem

With one sync, there is a moment when only the home's disk has an entry, and only the second's memory. A read may return its result, or a pull copy it. If the second then restarts and the home's disk is lost, the position and the receipts are gone, and the result may not be.
Rounds had no such moment, since two disks held a proposal before any held its result.

| What then went wrong | Found by | Cure |
|---|---|---|
| The request is repeated, and **applies twice** | Reading | No request from before the leap runs. A second refuses a home that has not heard of it |
| The next change gets the lost result's version. The old disk returns, and **an acknowledged write is lost** | A tester, on real processes | Each leap opens a higher range of steps. Rounds keep the lowest, since a lost entry may be its slot's switch |
| The third holds an intent that had lost to that entry. It is adopted over the result, and **its acknowledged write is lost** | Reading | An empty intent under the new fence outranks it |
| An empty disk stands in and never fences. A key expires, the real disk returns with its renewal, and **the key is back** | A tester, on real processes | No expiry is shown until that member has been pulled from, as a disk that has fenced |
| That disk also shows its lost positions as durable, so **a change is acknowledged on one disk** | The tester, by reading | No change runs until then either |
| The entry was its slot's switch. A round closes the proposal that it had made void, and **that write is acknowledged, but lost** | Reading, then `ChainUpgradeScenariosTest` | A round's receipt answers no request from before the leap |
| That round runs beside an empty disk that has not fenced. Its result is read, the real disk returns, and **the result is undone** | The same | No round runs until then either |
| A sealed snapshot stands in, is listed, and dies before it fences. The third comes in through the trustee, a key expires, the real disk returns, and **the key is back** | The tester by reading, then a scenario | A restart without proof that has not fenced counts as such an empty disk does. A sealed replica waits for its partner's fence instead |

The same tester found by reading that no disk need be lost. The survivor of an orderly stop could seal the home out with an intent only in memory, and then restart. It now stores its open entries first (S10).

A snapshot that nobody notices does the same as a wipe. So a restart without proof counts as a lost disk, and a power cut of two nodes brings a leap.

## Why one of them always notices

Any pair that could go on includes the entry's home or its second. Whichever of them catches up first finds the other not whole, or removed. If it finds the other whole, that one has closed its claims, or has made the leap itself.
A leap comes only after every member was listed under a new fence. An entry that any member's disk holds is then known by its position, and no older offer can still be decided. So every other intent may be dropped.

## The last three cures on real processes

A tester (a model) who wrote none of them tried eac5c7f0. A sealed snapshot brought 12 of 12 expired keys back before, in both of two runs, and those reads are now refused. After 20 restarts of a pair, at this commit and the one before, no key went on refusing changes. Two storms of an upgrade, a snapshot and wipes gave no wrong answer.
A lost switch was shown only in the simulator.

## What lost

These were judged by reasoning.

- **Copying a result only with its receipts** (S13 for every entry). A read may return the home's result because the third has *passed* it by a plain write. No item is copied then, and the repeat still applies twice.
- **A birth that carries its fence.** A request that was read first, as from a client of 0.5.0, has only its era. It would also cure only the first row.
- **Going by known-bad disks.** A snapshot from a few seconds ago is not known bad.
- **Counting a fence for the empty disk,** so that the real one returns as an old copy. The real one may return while the others are still being listed, before the count is made.
- **Showing a result only once two disks have its entry.** Plain reads of a changing key would wait for a second sync, and pulls would have to as well.

These were built.

- **Stranding results for a sealed partner too** (61ee590b). A tester (a model) ran it on real processes, with the third node down. One restart of the pair during an upgrade left 25 and 116 of 200 keys refused until the third was back, since a node of 0.5.0 takes on what was stranded for itself, and lists it back. Two restarts did the same to 14 keys without an upgrade. So a sealed replica now waits for that fence. It could serve no request alone. But if the partner dies before it fences, the third can no longer come in through it, so plain keys wait too.
- **Waiting for every sealed partner.** A replica that had not sealed yet must catch up first, or its partner can't fence. It still strands, until a pull from the fenced partner.

## What it costs

Requests that are in flight through such a failure end uncertain, and watches end. A partition whose rebuilt member dies before it has fenced, beside a restart, refuses changes and reads of older expired keys until that member is back or replaced.
So does one whose only sealed member restarts, is listed, and dies before it has fenced. `LostEntryScenariosTest` expects that failure. The rules for rounds hold before `upgrade finish` too, since a node may hear of that late.

The cures strand results more often, which showed an older flaw in seed 9406483, with `--conditional`. Each replica forgot what was stranded at a tick, and took it back from a peer with its next pull, for ever. One that has its proof now takes none.

## What is left

- The model finds the first row, and holds the third's cure. It never found that history in 20,000 aimed schedules, and none of its disks return.
- Each find had the same root, and was mended path by path, so there may be another path. [One rule](chain-home.md#what-is-left) might end them all.
- A replica that had not sealed strands results for its partner. If that runs 0.5.0, or has stranded every key too, the two refuse changes until the third is back. This is argued only.
- Each leap takes 1,024 eras. After an accepted loss, about 4,000 leaps reach the eras of the next one. A disk that the next loss gives up could then show later purges than the members.
