# What a replica does when reservations pile up

## The problem

A replica keeps a [reservation](bugs/failed-set-undoes-conditional.md) until it holds the value, or has proof that nobody ever will. Past 32 MiB, it merged the rest into one that applied to every key, and only a pull from both peers ended that.

An independent tester (a model) cut a node off from its peers, but not from clients. It took 300,000 reservations and no value. When it came back and another node died, the two whole nodes refused 95% to 100% of conditional writes, of new keys too.
In the simulator, a node that missed its values for slowness did the same, and so did one during a long move, when nothing lapsed.

## Options

| Option | Verdict |
|---|---|
| Drop the merged one once the replica has caught up | Not safe: a pull from one peer says nothing of the other |
| Keep a Bloom filter of the merged keys | Full after a few thousand |
| Forget open reservations when catch-up starts over | Built. It is what a start does, and as safe: the new fence voids their stores, and the pull finds the rest. It does not reach the slow disk |
| **Decline a reservation that finds no room** | Built. The write goes on with the other two, or is refused before its value is sent. Open reservations are then always exact |
| Let reservations lapse during a move | Built for the copying step, which is the long one |

Stranded reservations have their own 16 MiB, beside 16 MiB for open ones. They last until a member is back, and would otherwise keep plain writes out for that long.

A newcomer may have copied a failed write that its source then lost. That source has restarted, which already made the newcomer an old copy. But it counted as empty until its first item was durable, so it now counts what it has taken.

## What failed

With 270 keys of 1 KiB, the slow node's list no longer fitted in a listing, and its partner sealed with a filter for the rest. I first let a sealed replica replace its filter with its partner's exact list.
That did not help, since the slow node had by then inherited the filter back. A partition now takes no more open reservations than a listing can name, which is 1 MiB.

One change stayed from that attempt. A restarted replica gave up its filter as soon as it saw its partner's list, which leaves out the versions that the partner holds. It now waits until it has pulled them.

## Cost

If two of a key's nodes each have some 80,000 writes of one shard unresolved, or 1 MiB of one partition's keys, plain writes of other keys are refused until values arrive or lapse. Before, they went on and all conditional ones were refused.

## Not cured

[What is saved of stranded reservations](bugs/stranded-writes-hold-every-key.md) is still 2 KiB and a filter. That bound is on the disk, which must take a partition's state when it is full.
