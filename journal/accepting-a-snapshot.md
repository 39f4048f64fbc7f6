# Going on with a disk that may be a snapshot

C is left out, B restarts, and A's disk is lost. B [may be a snapshot](old-copies.md#a-saved-seal-is-not-trusted-beside-a-lost-disk), so the partition waits for `accept-loss`.

## The problem

Naming B made its disk count again. One lost disk was left, so nobody went the way of an accepted loss. Seed 42010156 with `--membership` showed it at 814a5f5e, by an uncertain write that only a removed A held.
Scenarios with a real snapshot then showed more:

| Case | What happened |
|---|---|
| A is removed, but runs | The command counted its copy, and nobody took it in. Acknowledged writes were lost |
| A's disk turns up later | No loss was on record, so it was not set aside. We expected it to undo a later write, but in the scenario it did not |
| A is removed and gone | The ceiling did not leap, so new versions were below those that clients had seen |
| A is wiped, and C is away | B's seal let A in, with no canvass and no record |

## The rule

The operator's word no longer ends the doubt. B stays a lost disk, and the word accepts two losses, as it does anywhere else.

One thing differs. Elsewhere a good disk may vote at once, since every quorum includes a rebuilt one, which takes in the other copies and records the loss. Here B and C are both good.
So each replica that ends its catch-up while the doubt stands does that work itself, before it votes (`Recovery.isAfterLoss`). The first to be whole ends the doubt, and the others pull from it.
A good replica that missed the order takes it from its peers' standings, as a bad one always did.

| Option | Verdict |
|---|---|
| Only salvage from a removed partner | Cures the first case alone. Not built |
| Mark B bad | Its lack of a key would no longer show a delete, so purged keys could return. Not built |
| The same loss as any other, with every running copy | Built first, and wrong. With a sound B, a former member's failed write undid an acknowledged conditional write, in 5 of 5 seeds. `status` promises that a sound disk loses nothing |
| **The same, with only the holders' copies** | Built. A former member has seen no write since B's snapshot. With two disks lost in earnest, every copy is used as before |

The ceiling now leaps after every recorded loss. It used to leap only where a named disk was rebuilt, which left out removed nodes.

## The simulator asked for too much

Seed 188 with `--conditional`, at 5d5a247e, failed with and without this rule. The partner's disk was an old copy, and its sift dropped a write that the two others lacked and no client had been promised.
Seed 52120063 with `--conditional`, at 48c91119, did the same.
`Remains` demanded the newest value on any disk. But to keep such a write is wrong: `norDoesOneOnAnOldCopyOfThePartnersDisk` then loses an acknowledged conditional write, with B sound.

So `Remains` no longer demands what only an old copy or a former member holds, if two disks are good and the key's loss is not excused. The history then demands its every acknowledged write, so only failed ones can go.
It demands all that it did of a removed partner, of a newcomer, and of any key whose loss is excused.

## Cost

- If C is away, A and B wait until it runs or is removed. The docs said so already.
- Nobody votes until the values are fetched, where the listing used to be enough.
- A former member or a newcomer whose copy took no part is set aside, and needs `node discard`, even if B was sound.

## Left open

- An idle shard hid a snapshot of any age. That is [now cured](idle-snapshots.md).
- If B is a snapshot, and the pair purged a later delete, the key returns. With A wiped, no disk shows the delete. With A removed but running, it [no longer does](bugs/removed-partners-purge.md).
- If A's disk is damaged, it is [no longer sifted](bugs/sift-trusts-a-snapshot.md) as an old copy on B's and C's word.
- `node adopt --force` recorded no loss. It [now does](bugs/forced-adoption-records-no-loss.md).

## A good disk that salvages

Seed 61307390, with both options, brought a deleted key back at 1323357f. Until this change only known-bad disks salvaged, so a salvage asked only its peers whether a missing key had been purged.
Here the salvaging disk was the only good one, and it took the key from its removed partner's old copy. It now counts its own word too.
