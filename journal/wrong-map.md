# A wrong map costs only time

## The problem

Replicas followed the highest epoch, and dropped a partition when it omitted them. So the map's Raft group had to be right even on
disks that lie, which took about 1,500 lines (`Recollection`, `Testimony`, start numbers, frozen generations), and three old control
folders still forked it. The same caution left the map without a leader after a power cut that one seat did not survive, and made a
rebuild wait for every node. [map-raft.md](map-raft.md) has that design.

## What a fork can do to a partition

While the three members stay the same, nothing: any two voters are two of the three, so every higher epoch is safe, from whichever
map. Two placements can share an epoch, so a stamp now mixes in the placement itself. Only a promotion is dangerous. If one fork
promotes U in the place of C and another aborts, then A with U, and B with C, are quorums that never meet.

## Options

| Design | Verdict |
|---|---|
| Seats that live only as long as their process | Not built. It makes each Raft group right, but every cold start is a rebuild, and rebuilds can still race or start from old folders. Replicas would need the rule below anyway |
| Both staying members must store the promotion | Not built. One death in a handover stops the partition |
| Full Paxos on each placement | Not built. Epochs already act as ballots, and only one kind of step needs a decision |
| The newcomer decides alone, with no word from the map | Not built. It would race with the leader's timeouts in every move, not only in forks |
| **The newcomer and two old members pledge** | Built: `Succession` |

A holder that has pledged follows nothing else, and one that has gone on to another epoch never pledges. Epochs can't order member
sets, since a fork can count anywhere, so each set has a number of its own, `since`. It lives in the replicas' state and not in the map,
which leaves the map's format alone. Disks that lie are met as in R4 and R5: a member pledges only once it has fenced, all knowledge
comes from answers to a node's own questions, and those are void if its reserved term has risen meanwhile.

The map must still converge, because clients route by it. A member that has differed from it for 3 s, and has heard from two of the
map's members, disputes the placement, and the leader takes its word.

## What the seeds found

A quarter of the membership seeds show replicas false placements (`WrongMaps`), and a fifth put most control folders back at once
(`OldControlFolders`). None of these gave a wrong answer; all stopped the cluster from converging.

| Finding | Cause | Cure |
|---|---|---|
| A promoted newcomer was empty, and one wipe then needed an operator | My first version asked only whether the newcomer was whole. It heard "aborted", dropped its copy, and was then promoted by the members | The newcomer pledges first |
| Two nodes passed a false placement back and forth for ever | Each took the other's word after learning better | A node that knows the members asks, rather than believe a peer |
| A newcomer waited under an epoch that the map had given another meaning | Only members disputed, and they agreed with the map | Newcomers dispute too |
| A handover never ended | The leaver was wiped after one pledge, and ignored a placement older than its map, so a restarted member could not fence it | A node takes up any placement that names it as a member |
| A leader crashed on a placement that named no member, and a seat stayed out of step for good | After a rollback two leaders can share a term, so Raft takes two different entries for one | A change applies only to the map with its digest, and a seat whose list stays unlike the leader's retires |
| A node stopped on an exception in or around MicroRaft, in about 1 of 10,000 seeds | Spliced logs break its assumptions: an acknowledgement past the leader's log, a message to nobody, a seat whose node the map lacks | A new term, a dropped message, and a leader that stops. `SplicedLogsTest` fails without either of the first two, and without the check of the digest above. With them it passed 603 seeds. The third has no test. More of this kind may remain; each costs one restart |
| A seat of a rebuilt map stayed empty | It missed its charter, and its unspent token looked like a seat about to be taken | The leader invites it |
| Two copies were bad although one disk was lost | The leaver was the first to see two pledges. It left, took a reverted map's word, and forgot the promotion | A node that has left becomes a member again only on its members' word |
| A partition that had lost all three members never asked for `accept-loss` (membership seed 6530800 at 2a365f8) | A member with a false, higher epoch sent the newcomer away, and was removed before the map was corrected. The map waited for the copy, and a node looks at the map again only when its placement changes | A newcomer goes back to the map's move once all the members are removed, as it would on a restart |
| Two maps kept one version for ever, in 5 of 72 scripted forks | Two overlapping lists of seats deposed each other's leaders about 14 times a second. Each called the roll once, so no node felt leaderless. My first guess, that the test looked too early, was wrong | Only a leader that has lasted 2 s puts off a rebuild |
| A removed node ran on for ever (membership seed 5530018 at a782a6e) | It held a forgotten map with the version of the one that removed it. Only answers to rolls told of equal versions, and no roll reaches a removed node | The node that it asks tells the leader for it. Any follower with another digest would have been a simpler sign, but then a client of an earlier cluster at the same addresses could force a rebuild |

## What went, and what had to be added

Seats now trust their files, and a rebuild is one round to most of the nodes. That took 751 lines out of `cluster`, and put in 523, those for new addresses among them. The old design is on main at bf78819, beside the pledges.

| Added | Why |
|---|---|
| A digest of the map in rolls and in `Follow` | A fork can reuse a version, and a delta would mix two maps |
| Ids that follow from names | A forgotten node must get back the id that placements name. Random ids only kept others from taking it |
| A client goes back to a lower version after 10 s | It could otherwise outlive every control folder that was as new |
| A leader restarts MicroRaft when a seat refuses what it acknowledged | The library never sends such entries again |
| Nodes remind a leader of silences | A restarted leader can now win at once, and would reset the replacement timer |

A cluster whose addresses all change is the same case: it has no leader, so the seeds rebuild the map with the addresses that called.
An address book laid over the map was the alternative. It would have kept the Raft group, but every sender would have had to consult it.

A seat that is missing from its own list still never asks for votes, but that rule no longer has a break. Seats got into that state by
recollecting, and no scenario or seed reaches it now.

## The price

- A handover takes two more synced records and two more round trips before the newcomer votes. The stayers vote meanwhile.
- A leaver keeps its copy, and a drain waits, while any of the three members is down.
- If a leaver dies and a stayer restarts between the newcomer's last pull and the pledges, the partition waits for one of them.

## Not solved

- Replicas take the map's word for a removal, so it counts as a lost disk, right or wrong.
- Disks can forget a tenure. [rival-members.md](rival-members.md) has what is done about that, and the one history that no design cures.
