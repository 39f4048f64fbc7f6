# A lease that most nodes grant, and a lineage for force

## The problem

Silence counted as permission. A node that started or thawed asked around for 3 s, and served if nobody objected. One that was only cut off never doubted at all, and any fragment could remove the rest and
accept their loss. On five real nodes, a removed pair that restarted while the other three were paused gave 58 stale reads of 200, and lost all 58 writes that it acknowledged.
[The earlier page](bugs/removed-pair-serves-again.md) said that no design closes this. That holds only where the pair is most of the cluster.

## The rule (R13)

1. The *electorate* of a map is its members, with their disks and addresses. A node grants a lease to those whose electorate is its own.
2. A lease ends two minutes after the oldest of a majority's grants. Without one a replica casts no vote and takes no fence.
3. A map is *settled* once so many nodes have saved its members that the rest are no majority of any earlier electorate.
4. `accept-loss` acts 135 s after the map that gave the disks up was settled. If it can't be settled, the command needs `--force`, which raises the *lineage*.

**Why it is safe.** Every lease goes back to a majority that had one electorate at some time t, and ends by t + 120 s. A disk that was given up has only electorates from before that, since it ends when it sees a later one.
From the moment of settling, none of those has a majority, even after restarts. So 135 s later it has no lease, if no clock runs a tenth slower than the others.

**Why a removal and a move need no wait.** An ordinary move fences two caught-up members of the old three, which refuse the old epoch from then on. The removed node is then alone in that epoch, and one vote is no quorum.
A second removal changes nothing: that node was fenced into the later epoch, of which the first is no member, and its own replacement fences two of that epoch's three. A rebuilt disk does the same with fences (R5).
Only an accepted loss goes on without fencing two. So only it waits, and only if the map has given up two disks or more.

## Renewal

| Option | Verdict |
|---|---|
| The leader's roll call | No new message. But it needs a leader, and a restarted node would wait for the next roll, or for an election |
| Each node asks a majority | 1,000 calls for each node and each start |
| A tree from whichever node's lease is oldest | Flat, but it needs an election of its own, and a cold start has 1,000 roots |
| Gossip of every node's age | The simplest, but a byte for each node in each message |
| A small committee | Its death stops the cluster, and changing it is the same problem again |
| **Gossip of one lease, and of one tally with a bit for each node** | Built: `LeaseKeeper` |

What makes it cheap is that a lease is a fact about the cluster and not about its holder, so any node can pass it on. A restart needs one answer from one of four partners.
Times travel as what is left, only in answers, and count from before the call. So no clocks are compared, and a delay can only shorten a lease.

| In the simulator (`ScaleTest`) | 3 nodes | 60 | 1,000 |
|---|---|---|---|
| Messages that a node sends each second, mean and most | 3, 3 | 3, 4.3 | 3, 5 |
| Their bytes, mean and most | 558, 558 | 579, 846 | 998, 1,740 |
| The shortest lease of any node, at one moment | 118 s | 114 s | 112 s |

Only the tally grows, by a bit for each node. A node also talks to about eight more lanes: 22 for 14 at 1,000 nodes. While its lease is missing or under 80 s, it calls four nodes five times a second.

Our first rule weighed all nodes alike, which would stop four nodes in three zones when the zone with two is lost. So a zone with half of the nodes weighs just less than the others together.
We break no tie between halves: that would help one zone of two, and make `--force` necessary for the other.

## Which majority

"Most of the map's nodes have saved the removal" was the first idea, and is wrong in three ways. Each has a test in `LineageTest`.

| History | Why it fools the simple count |
|---|---|
| One node of three removes the others, and four join | Five of seven have saved it |
| A minority that has the Raft seats removes the rest one at a time | The last removals each have a majority |
| A minority that has the seats takes new nodes, while the others give it up | It becomes a majority of its own map |

A history of electorates in the map would be exact only with a record of what each removed node had seen. Without that, any cluster that has turned its machines over would need force.
So the map has one number, the *margin*: how many members may still be unaware. A change sets it to the largest minority of the old electorate, or keeps it if it was lower, and subtracts the disks that it gives up.
The leader clears it when few enough nodes have yet to save the members. Drained nodes leave a quarter at a time, so that shrinking never uses it up. And a leader takes new nodes only while most answer.

When disks got numbers, a newcomer's first number looked like a replacement, and planned growth asked for force. So the map lists a newcomer with no disk until it has one.
`SplitChaosTest` checks the margin against random splits, removals, joins and restarts.

## Disks that forget

The proof takes it that a node which has saved a removal keeps it. An empty folder takes its map from whoever answers first. Two of five nodes were removed and their loss accepted, without force.
After a power cut they started beside a member that had lost its disk, and it was their third grant: 7 stale reads of 50 on real processes. They also rebuilt the map, and that map won when the others came back.

**The rule** (`Electorate.mayAdmitDisks`). A disk without a number grants nothing. It gets a number, and counts in a rebuild, only in the first two of these cases. The third was built, and then taken out.

| Case | Why |
|---|---|
| A majority of the listed disks answers | One of them would know of any change that was settled |
| Every node answers | Else nothing could start after most disks are lost. To fool it, every node that saved the removal must have lost its control folder. It is also the operator's way out: remove the silent nodes |
| There are three or four nodes, a majority answers, and their lease has not ended | One dead and one wiped is otherwise a stop, which it was not in 0.3.0. An accepted loss comes only after the lease has ended |

| Option | Verdict |
|---|---|
| Only the first two cases | **Kept.** A dead node beside a wiped one, among three or four, waits for `node remove`. Nothing is lost, since the seal still holds |
| A lone survivor of three always counts the empty disk | Wrong. We took it that one node of three can be given up only by force. But the other two can remove it while it is cut off and sealed. It then refills the first of them that is wiped, and both serve its old values (`aRemovedSurvivorDoesNotFillAnEmptyDisk`) |
| The third case at any size | Not built. Five nodes don't need it for one dead node, and a removed pair could use it to renew for ever |
| The third case only when the number is given | Built first. The rebuild takes 6 s, and a lease that ended meanwhile stopped the cluster. So the disk grants as soon as it has been passed a lease |
| Keep the old electorate in the map until its majority has saved the new | Exact, but a new field and a second count in every tally. Not built |

**Newcomers** did the same with no disk lost. Four nodes split in half as a fifth started. The leader listed it on answers from before the split, and its side was three of five, while the other half gave that pair up within its margin.
So a newcomer has no vote until it has a number, and the answers that allow a number must be to a roll from after the request, from nodes that have saved the map.
A node whose control disk refuses writes need only hold the map, or a full cluster could not grow. A change of zone can also move weight, so the leader takes one only while most nodes answer.

**A plain majority always counts.** Five nodes in one zone stopped when two empty nodes in two other zones died, since those outweighed them. We had taken it that majorities must meet.
The proof needs only that no majority can be given up within the margin, and the heaviest nodes reach a majority of the weight no later than any reach one of the nodes. So both kinds count, and the margin is as it was.

**Why the third case went.** It left two minutes, in which the removed survivor's history could be run through: cut, removal, refill, wipe (`norWhileItStillHasItsLease`). The survivor sees the same there as when one node has died
and the other is wiped, so it can't serve in one history and wait in the other. A removal that ends a seal could wait out the lease instead. We did not build that: it adds 135 s to an outage, and a second wipe gets round it.
Eleven scenarios wiped a whole node beside a dead one to test a replica's rules. They now wipe its data, which is the same to a replica.

**Old control folders** kept their number, and so their vote (`norDoesAnOldCopyOfAControlFolder`).

| Option | Verdict |
|---|---|
| The shards keep the version of the last change of members, and a node with an older map grants nothing | The old seats can elect a leader, whose map passes that version without learning anything |
| **The first shard keeps the map itself** (`SpareMap`) | Built. At a start the node takes it as it would a peer's, so there is no new state to be in. A map is settled only once both copies are saved |

If the whole folder was put back by copying, both are old. The node notices copies, so it gives up its number and asks for another (`norAnOldCopyOfAWholeFolder`).
The tests of forked maps put the spare back too, or they would have no fork to test.

The first version believed the control folder if the spare was missing. A tester lost `shard-0` beside an old control folder, and the removed pair lost 5, 5 and 3 writes. So a start that finds none gives up its number (`norOneBesideAnEmptyShard`). The price is that a lost first shard counts as a new disk. Scenarios that wipe a replica's data to test other rules keep the spare.

Folders of 0.3.0 have no spare, and must keep their numbers. We first had the control folder note that a spare was saved. But that is the very folder which may be old: a tester put back one of 0.3.0 beside an empty shard.
Excusing a missing spare only beside a store still let the same copy through if `members` alone was deleted (`norOneBesideAShardThatLacksOnlyItsSpareMap`, seen to fail).
That fix also at first took the number from every folder of 0.3.0, since loading the spare creates its file. A break that was not caught showed it.
Now one rule replaces both: a missing spare is excused only if the store's own format is 4 or older. A crash between the store's conversion and the first save of the spare costs the number, which is safe.

**Still open.**

- The spare has no reserve, so a full disk can keep a map from settling.
- A split between the answers and a commit, and a newcomer that most nodes could not save, are [now covered](bugs/split-at-a-commit.md).

## Lineage

It is the top of the map's version, so every comparison of versions already prefers it. Only two places could go down: a client that goes back to an older map after 10 s, and a rebuild that merges the members of all maps. Both now check.
It is not in the handshake. Nodes of the old side are removed or replaced in the new map, so their messages count for nothing, and a link that was refused could not bring them the map that ends them.

We first made a forced command wait out the lease too. That buys nothing: force is needed just when the others can renew their own.

## What a lease does not replace

We meant to delete pause detection. `norDoesOneThatWasReplacedUnderItsNames` then failed, and reading found a second case: two frozen nodes whose disks are cloned and started elsewhere, with no `accept-loss` at all.
Both thaw with a lease that is still good. So a pause of 3 s suspends the lease until a node with one in force answers, or all do, or 3 s pass. That is the old wait, now once for the node and in `LeaseKeeper`.
It goes by the boot clock, which counts suspension. We tried the wall clock as well, and dropped it: a step of 3 s on all nodes would have stopped them all for 3 s.

A batch of votes reads the wall clock once more than before, and the boot clock only if the millisecond has changed.

## What no store can cure

**A false `--force`.** In one history C dies, and A and B go on. In the other, C is cut off from them, and an operator forces it to go on without them. A and B have the same disks, clocks and messages in both.
They must serve in the first, or one lost node of three stops the store. So they serve in the second, until a message from C's side arrives. The same holds for operators who remove nodes on both sides of a split.

**A machine that is resumed with all its clocks where they stopped.** It can't tell that from not having been stopped, and the only alternative to trusting a clock is a round trip to a majority for every vote.
It serves until it is told, or until what was left of its lease runs out. It takes two such machines to answer.

**Nodes that forget.** A node whose whole volume is put back to a snapshot from before a removal has the same bytes as one that was switched off then. It grants leases to the removed, until it meets a newer map. With the removed nodes it must be most of the old map, and cut off from the rest.
That is the history in [rival members](rival-members.md#no-design-cures-the-rest), which now needs most of the old map's nodes, or to be over within one lease.
