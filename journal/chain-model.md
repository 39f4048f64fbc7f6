# A model of the chain

**The chain's rules hold in a Java model, after four cures that the model and its writing brought.** The chain is to replace the Paxos record of each key: two replicas decide a slot's next entry in memory, and then store it like a plain write.
`sim/src/test/java/io/steadytail/sim/model/chain` has the model, and its `Flaw` lists the rules, S2 to S13. Each of its 42 flaws is found. Without a flaw, 30,000 schedules found nothing, but a search aimed at moves then found the fourth case below. It is a random search, not a proof.

It began as a port of a throwaway in Rust, with the five cases that a second reading had added to that. It adds purging while changes are under way, leaps of eras, moves, damaged and rolled-back disks, `FLUSHDB` and the upgrade.
It is judged by [the search that the simulator uses](check-across-keys.md).

## What it changed in the design

| History | Found | Cure |
|---|---|---|
| A newcomer takes a decided entry, and only its disk syncs it. All crash. A disk that is not yet whole forgets its positions, but the results stay, so **a retry applies twice** | 1 of 10,000 schedules | A newcomer takes no entries. It gets positions only by pulls |
| A newcomer inherits a claim that only the leaver had. It can't offer, so **the move never ends** | 1 of 10,000 | It tells the voters, which close the claim |
| A claim was void once it was two eras old. But eras leap when a loss is accepted, so **a decided entry loses its position** | By reading, then as `VOID_BY_AGE` | No claim is ever void. Claims hold back eras, and also the last step of a purge |
| During the upgrade, the leaver alone has entry 1. Two that restarted have listed it but not fetched it, and close an old record. **One version gets two values** | 1 of about 14,000 aimed schedules | A position that is only listed bars the old rounds too |

My first cure for the third was wrong: it let a purge void a claim. A second that has already shown an era can still accept an older entry, whose home then syncs it and ends its own claim. The chain forked in 5 of 30,000 schedules, after 8,000 had passed under a slightly stricter rule. That is `VOID_BY_PURGE`.

It also allowed three simplifications:

- Only claims and intents from an earlier fence are inherited. They are a fixed set, so a catch-up under load ends.
- An inherited claim covers its whole slot, so its keys need not travel.
- A pull may leave out the receipts. The replica then declines requests that were born by then.

A rebuilt disk does not vote until its inherited claims are closed. With one peer left, nobody could close them. So it offers and seconds entries that are adopted or empty, and no others.

## Checks beside the clients' history

With S13, several flaws did not show in what clients saw, in up to 30,000 schedules. So the model also checks that no two entries reach disks at one position, and that a whole replica holds the items of its position.
The first found `NO_INHERITED_INTENT` within 2,300 schedules. Two other flaws showed only once some schedules were aimed at them, and `NEWCOMER_TAKES_ENTRIES` now takes about 200,000. So a rarer one may remain.

## What it leaves out

- A seal takes a new fence here, but in the product it keeps the rank of its ballots. A test of the storage side found that difference.
- A fence stands for an epoch too. Fences, lapses, the removal of tombstones and the closing of an old record are single steps.
- A pull lists one snapshot, and a rollback never crosses a purge, so nothing is sifted.
- A purge waits until no plain write is under way. A sealed pair never purges.
- The upgrade has one open record, and no old round in flight.
- Scripts, `WATCH`, the standby's gate, proxy votes, full disks and all costs.
