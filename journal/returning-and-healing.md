# A return under the seal, and healing without an operator

**Verdict.** Five rules shorten the time without a seal, and end most outages in which nothing was lost. None adds a message between replicas, or a way to take a fence. All wait for cluster version 5.
Escrow and its witness stay. Three nodes still wait if a second process dies within two seconds of the first.

| | Rule | Gain by itself | Cost |
|---|---|---|---|
| 1 | A replica that was sealed out reserves its term, lists, and only then opens it | In the scenario, 2 pages are listed while reads lack the seal's bound, where 20 were | One more listing call to each peer |
| 2 | A peer whose connections have ended is sealed out at once | Seals begin 0.4 to 1.9 s after a kill, not 3 to 6 s | None after the death of a machine, which ends no connection |
| 3 | The leader removes a dead node that keys have awaited for two minutes | A death while a peer reboots heals | A rebuild, and the node must join under a new name |
| 4 | A disk is current if its log ends where its last process left it, and another member is still at its fence | Four more incidents heal, where only processes died. So does a crash beside a lost witness | 10 bytes in each saved state |
| 5 | `snapshots = never` | The same after a power cut | A false word loses writes unnoticed |

## Measurements

**`zone` still misses.** One run of rules 1 and 2 on a quiet machine of 32 cores, before nodes rehearsed, met 6 windows of 7 and failed no request. A run without them, on another machine and with 300,000 keys, met 3 of 7.

```
bin/steadytail bench zone --form short --cores 0-30 --time-scale 0.35 --keys 500000
```

| Phase | Read p99 in each second, in ms |
|---|---|
| Calm | 2.1 to 2.8 |
| The five seconds after the kill | 11.4, 5.3, 7.8, 2.7, 5.2 |
| Sealed | 2.4 to 4.0 |
| From 7 to 17 s after the start, while the zone lists and copies | 4.9 to 8.0 |

With the rehearsal, and with the listing ahead paced as background work, one run on a noisier host met 3 windows of 6. It had no control beside it, so it shows nothing, and that change was left out.
What remains is the first seconds after the kill, and the fetching of values. Neither has been traced.

**The incidents** ran once each on six real nodes under a checked load, with `replace-after = 25s`. No answer was wrong. Their "power cuts" kill only processes, so rule 4 covers them. A real one needs rule 5, which has run only in the simulator.

| Incident | Healed after |
|---|---|
| All die, and one disk is emptied | 21 s |
| All die, and one stays dead | 46 s |
| A disk is replaced while the cluster is stopped | 21 s |
| A node dies, and a second crashes 1 s later | 36 s |
| A node dies while a peer reboots | 29 s |
| A node dies while a zone is upgraded | It did not, in a run whose programs were rebuilt under it. A seal's witness has since been chosen outside the stopped zone, which heals it in the simulator |

## The problems

A restarted node ended its peers' seal about 13 s after its start, and voted everywhere some 20 s later. Two replicas without a seal are the slowest state: each read that finds them apart waits for a write-back.
And six of eleven ordinary incidents left keys refused until a person acted, though only one node had lost anything.

A, B and C are a partition's members. The arguments rest on three facts of the protocol. They are on paper and in the simulator, and not in the protocol's model.

| | Fact |
|---|---|
| F1 | A term opens only once every member that is not removed has saved its reservation, which ends that member's seal. Escrow is the one exception |
| F2 | A process that starts votes only in a new term, or through a seal of its partner |
| F3 | It votes only after it has listed enough sources up to their heads, as they stood under its fence |

## 1. Reserve, list, then open

A seal does two jobs. It lets one of the pair restart from the other alone, and it lets either bound a read. A return must end the first at once, but not the second.

C has A and B reserve a new term, as before. It then lists both, notes in memory which keys it lacks and where each listing stopped, opens the term, and lists on from there.
A and B leave the opening to C while it is well and reaches them. Until their fence changes, they still answer reads as sealed.

**Why it is safe.** To everyone else, the delay is like a late answer to C's reservation. C stores nothing meanwhile, and moves no cursor.
F3 holds, since a listing was always a run of pages: a key that changes between two turns up in a later one. Only the last page's standing was ever judged, and that still comes after the fence.

A read uses the bound only with two votes under the old fence, which only A and B can give. Any operation under a later fence needs a vote of one of them under that fence. So none had ended when the read began, and every earlier write is on both.

| During the listing | What happens |
|---|---|
| One of the pair dies | C opens the term, and the other is its trustee, as before |
| C dies, or can't call out | The pair opens the term, and seals again. The start counts as fruitless |
| A source restarts, is rebuilt or is put back | The listing goes on from its position only if that history has reached it, as with a cursor |
| A listed version is overwritten, or was a failed write | The key is noted needlessly, so C abstains on it until it is whole |

**The first draft listed before the reservation** ("List what a returning replica missed before it ends the seal"). If one of the pair then died, the key waited for that node, and three of `TrusteeScenariosTest`'s scenarios failed. They now pass unchanged.

**Values stay after the fence.** A copy that is sealed out may take a version only if both others have it, or it could bring back a failed write. That costs a second call for each fetch.
Besides, C gets no writes while it is out, so a paced fetch might never catch up. A rebuild still opens its term at once.

## 2. A dead process

A peer *seems dead* once its connection has ended and it has missed two pings. A stall or a pause ends no connection, so neither is sealed out any sooner. The seals are spread over 1.5 s, as for a peer that steps aside.
This [lost once](bugs/outages-with-two-good-nodes.md#weighed-and-not-built), because a quick restart would cost a seal. But real restarts take longer than 6 s anyway.

The first version sealed a returning node out again, while its peers still waited to dial it. So the peer must have been heard since the term opened.

## 3. Removing a node that keys wait for

A replica that waits for one silent member says whether `Recovery` would go on without it, with no second disk lost. The leader acts once some replica has said so for two minutes, or for `replace-after` if that is less.
In every partition of that node, each other member must be whole or say so. The other brakes stay.

The node may only be cut off, and hold a seal. So it is [barred first](bugs/removed-seal-serves-a-snapshot.md), and only clusters in which that works do this: five nodes or more, or four of equal weight.
The bar needs no wait, so the two minutes are a choice: longer than most reboots, and well within the four that were asked for.

## 4. A disk proves that it is current

A whole replica saves its fence and its store's opening. A start carries those on only if that opening was the last, and the log reaches the mark that its process left, in memory or at an orderly stop.
The restart is not doubted once a member with a good disk, in answer to this very process, shows a fence of that rank and no later reservation. Neither fence may leave the other member out.

**Why it is safe.** Let L be the life in which this disk was last whole. The disk holds all that L acknowledged. It remains to show that no other life of B has voted since, on another copy of the disk.
By F2 that life opened a term or went through a seal. By F1 a new term is reserved at C, unless C holds an escrow against B, which its fence would show. A restart through C's seal raises C's fence.
One through A's needs B to have left C out while whole, and L's end would show that. C's word is wrong only if C is a snapshot too, and two snapshots are outside the promises.

| Wrong on the way | Why |
|---|---|
| Judge only the last start | A snapshot starts, crashes, and passes at its next start |
| Save a bit at each start that has no mark | The new mark is there before the bit is durable. An opening's id fails safe, also beside an older release |
| Compare the saved fence | A snapshot learns a later fence from C, restarts, and then matches it |
| Take any mark of this store | A tester (a model) lost 32 writes of 32 on real nodes. A mark in memory goes by the folder's origin, which a full disk can't renew, so one from another process passed. Marks now name their opening |
| Save the fence twice | The larger state jammed the full disk of one of `FullClusterTest`'s cases |

A replica that has lost nothing in this way has also opened no term under its escrow. So it waives that as it starts, and needs no witness.

**It proves nothing** after a power cut, or if the third member was left out. A machine that is restored with its memory is a clone.

## 5. The operator's word

With `snapshots = never`, a node doubts none of its own restarts. It is a node's setting, since it speaks of that node's volume. Pulses, cursors and the check for copied files still condemn a disk, and a proxy's doubt stays.

Without it, `accept-loss` needs only the lost node's name, and finds the restarts beside it. A dead node must still be removed first: a moment's silence should not give up a disk before its cost has been printed.

## Options that lost

| Option | Why not |
|---|---|
| Keep the whole seal through the returning member's fence | A and C could then acknowledge a write while B counts as holding them all |
| Fence only a few partitions at a time, and list afterwards | Each stays unsealed for its whole listing, and the hottest has the longest |
| Delete escrow | Rule 3 covers its case in two minutes where it takes seconds, and not at all on four nodes in three zones. Pairs of 0.5.0 need the witness anyway |

## What is left

- **Three nodes, when a second process dies before the seal.** A disk that rule 4 proves could stand in for a whole partner: C leaves A out, pulls B, and B restarts through that seal.
  B has forgotten its reservations, so both would have to take every key for stranded, and conditional writes would wait for A. Not built.
- **The simulator's judge** (`Mishaps`) still excuses a wait after a waived escrow or a seal made plain, and does not know of rule 4. So seeds don't notice a needless wait there.
- **One command for a dead machine** after a power cut, without `snapshots = never`. It takes two, and on three nodes `standby open` too.
- **Checks.** Only the 2,650 seeds of the suite have run, and not 20,000. The zone's upgrade and the lost witness have healed only in the simulator.

## Against 0.5.0, on a quiet machine

`bench zone --form short --cores 0-30 --time-scale 0.35 --keys 500000` ran three times on each build, in turn. The new one also has [the rehearsal](rehearsal.md), so this is the gain of both together. No request failed.

| Build | Windows met | Worst window's read p99, ms | Whole after its start, s |
|---|---|---|---|
| 3d19cda5 | 3, 3 and 3 of 7 | 9.5, 8.3, 9.7 | 37, 37, 38 |
| 994563ec | 4, 1 and 4 of 6 | 6.7, 7.6, 5.5 | 30, 31, 31 |

The worst tail is lower in each pair, but the objective is still missed, and the worst new run met fewer windows than the old ones.
