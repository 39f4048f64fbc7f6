# Ordering a node's disks

## The problem

A replaced process could end its successor, whose disk then counted as lost. With one more fault that lost a write
([the history](bugs/thawed-newcomer-outbids-successor.md)). The disks of a node shared its id, and the wall clock said which process had started later.
Three fixes each closed one path, and three remained: a wrong clock, a restart of the old machine, and a freeze before its stores were open.
`aWriteSurvivesThoughTheThawedClockIsBehind` lost its write in 5 runs of 5.

## The rule

A bid is (disk number, count of starts, life). A process opens its stores under one number, and never gets another. It ends when the map or any peer shows a higher one.
A folder that is empty, or knows of a higher number, first asks the leader for a new one. The leader dials the node's address anew, and agrees only if that very process answers.

The asker proposes the number: one more than the highest that it knows in the high half, and 32 random bits in the low half. So it recognises the grant in any copy of the map,
and a forked map repeats a number only by a chance of one in four billion.

| Case | What happens |
|---|---|
| Founders, and folders of older formats | They have number 0, which is what a missing field reads as. Their bids from the clock go on as counts |
| The map forgets a number | The node asks for the same one again. A rebuild keeps the highest that any map has |
| The map has forgotten it, and an empty disk gets a lower one | Peers show the higher one. The process saves that, ends, and asks for one above it |
| The control folder alone is lost or old | A new number. The shards are judged by their fences, as before. If the map has forgotten too, they go on under the higher number of their own saved bids |
| One shard's folder alone is lost | The number stays. Its bids start from 1, and outbid what peers remember of that disk after one more greeting |
| The map has no quorum | The waiting node takes part in rebuilding the map, and starts that itself after 5 s |
| An earlier disk is put back | A new number, if it answers at the node's address |

## Options

| Option | Verdict |
|---|---|
| A lower disk never runs again | Not built. A node that booted once without its mount would need an operator, and two such would need `accept-loss` though both disks are sound |
| A new node id for each disk | Not built. A replacement becomes a move, but three nodes have no spare, and the returning disk has the same problem |
| Peers give the number, with no leader | Not built. A disk that freezes before any peer has saved its number shares a count with its successor, and chance then orders the two |
| The number rises while the stores are open | Not built. It saves a returning disk one exit, but a thawed process must then be told from a returning one, which was the bug |
| Any member may confirm the address | Not built. It would get round a broken link to the leader, but one member with a stale name would let the old machine in |
| Wait for the usual rebuild of the map | Built first. A wiped node beside a dead one then waited over 20 s, and two existing tests failed. It now waits about 6 s |

## Wrong guesses

- **That `AddressCheck` and `SuccessorCheck` could go.** Copies of one folder have one number, and only those two keep a clone from ending its running original. Only `startedLater` went.
- **That the seat's token could name the process.** It is spent when the node takes a seat, so a node could have taken itself for another. There is a `life` for that now.
- **That any seed could brief a starting node.** One that is itself starting doesn't answer, which held a restart of all nodes up by 0.7 s.
- **That the control folder could keep the number alone.** With it lost and the map forked, sound shards got a lower number than their own, and took themselves for replaced. `ForkedMapTest` showed it once the numbers fell that way.
- **That the old scenarios still tested the bids.** The map now ends a replaced process first. `ClonedTwinScenariosTest` runs them again with one number.

## Cost

Nothing on the path of a request. One entry in the map's log for each empty disk, which starts a second or two later than it did.
It also needs most nodes running, and a link from the leader. Before, it needed one seed.

## What no store can cure

**An earlier disk at the node's address.** Take two histories. In one, a node boots without its mount, runs on an empty folder, and boots again with the mount. In the other, a machine is replaced,
the successor falls silent, and the old machine starts and is reached at the node's address. The cluster gets the same messages from the same address in both.
A store either takes the disk back in both, or asks an operator in both. We take it back: it catches up before it votes, and the successor counts as the one lost disk that the promises allow.
At any other address the operator is asked, since no accident with a mount looks like that.

**Clones.** A copy of a folder that starts while the original is silent can't be told from a restart of the original.

**Tests.** `DiskNumberTest`, `ThawedNewcomerScenariosTest`, `ClonedTwinScenariosTest`, and `sim/teeth/successors.txt`.

## Bids after a loss of all three copies

Conditional seed 25200791 at ab9064b2 did not converge. All three data folders were wiped, the control folders were not, and the loss was accepted. So the nodes kept their disk numbers, and counted their starts from one again.
An old data folder then came back. It remembered higher bids of the other two, took them for processes that had been replaced, and never listened to them. The wall clock had hidden this, since it made later bids higher.

Eras and counters already leap at each accepted loss, for the same reason, and now bids do too. The other cure was to ignore what a replica remembers from before a loss. That needs an exception wherever bids are compared,
and lets a process follow a fence without seeing its successor's bid. `ReturnAfterLossScenariosTest` has the case, and `sim/teeth/bids.txt` its break.
