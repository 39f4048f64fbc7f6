# Two removed nodes that start again or thaw serve old values (open if no member reaches them)

Superseded by [the lease](../lease.md), which closes the open cases wherever the pair is not most of the cluster.

**Found by** an independent tester (a model) of the operator's tools. Another, of the core, found the thawed pair.

**How it showed.** A and B sealed out C, and then died together. They were removed, D and E joined, and the loss was accepted. While C was stopped, A and B started again.
Clients of their ports read old values, and every write that they acknowledged was lost. It lasted until C was back.

**Cause.** A sealed pair needs no third to restart. A and B could hear of their removal only from nodes that they knew. D and E knew them, but never called.
All three members of a partition, given up together, could do the same without a seal.

**Fix, if the network works.** Once a map has two removed nodes, each node that holds a seat calls up to eight of them every second, in turn, and shows its map's position. A removed node then fetches the map, and closes its replicas.
Calls alone left a race. So a replica now takes no fence in the first 3 s of its process, if no peer of it is whole and some node of its map has not answered it (`Coverage.mayHaveBeenGivenUp`).
A whole peer has waited already, or caught up from one that had. Founders don't wait.

**Tests.** `RemovedPairTest`, in which the first calls are lost, and a break in `sim/teeth/map.txt`. `aSealedPairThatNoMemberReaches` is expected to fail.

**Cost.** After a restart of all of a partition's running members, it serves up to 3 s later, unless they are the whole cluster. A death in those seconds [leaves the others waiting](outages-with-two-good-nodes.md).
Each seat keeps dialling removed nodes' addresses, for good. A link names its node, so another node at such an address is not affected.

## A pair that thaws

**How it showed.** A and B were frozen instead, given up, and thawed. They returned old values in one run of three. With the members' calls a second late, they returned 207 and lost 205 acknowledged writes.

**Cause.** Only a start waited. Thawed replicas were whole, and voted at once, while the control lane had yet to take a call.

**Fix.** A shard that finds a gap of 3 s in its own running casts no vote until it is assured (`Assurance`). It looks before each batch of requests and each peer's message, so no overdue timer has to run first.
It is assured by a pong to a ping from after the gap, from a peer that is assured itself, or from every node. A pong counts only once the shard has a map as new as its sender's, which would show a removal or a replacement.
Failing that it waits for 3 s of its own ticks. A whole peer spares a starting replica its wait only if it is assured.
In those seconds the node also asks up to eight of its seeds and members each second, where it asked one, and only while it had no leader. So it hears even if nobody calls it.

**Tests.** `aPairThatThawsAnswersNothingUntilItIsTold`, the two after it, `nodesThatNobodyCallsAskTheOneMemberThatIsUp`, and a second break. `membersThatThawServeAgain` bounds the cost.
`aThawedPairThatNoMemberReaches` is expected to fail.

**Cost.** A thawed node votes a round trip later. If all of its running peers were paused with it, that is 3 s, unless they are the whole cluster. `status` doesn't show the wait. A pong is 9 bytes longer.

## Still open

They serve if no call gets through in those 3 s, either way: across a split, or while every seat and every node that they know is down. Two that were replaced under their names get no calls, and depend on a node that they know.
Two also serve that were cut off and never paused,
or whose pause the monotonic clock did not count, as when a machine is suspended. So wipe or disable a node that you give up.
`RemovedPairTest.aPairWhoseClocksDidNotCountThePause` is expected to fail: such a pair answers until it is told.

No design closes that and keeps the promise that a sealed pair serves after both restart. In one history A and B seal, lose power and start, and C is still down. They hold every write, and must serve.
In the other they were given up meanwhile, and the calls are late. Their disks, clocks and messages are the same in both, for as long as the calls are late.
The same holds for a pause. So the wait can end early on an answer, but can't be for an answer alone: in the first history nobody is left to give one.

| What the pair could demand instead | Verdict |
|---|---|
| A partner that has run throughout, or else the third's word | Tried: it is one line, and the cut-off pair then serves nothing. But `aSealedPairServesAfterBothLosePower` fails, and the fault test `away` demands the same. Three removed members still serve |
| A seal that lapses after some time, which `accept-loss` waits out | Not built. It rests on wall clocks across a reboot, and breaks the same promise after any longer power cut |
| The word of most of the nodes | Of three, the pair is most |
