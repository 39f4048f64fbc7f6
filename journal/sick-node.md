# A node that can't store

## The problem

A node whose writes failed, hung or found no room still answered pings. So its peers never sealed it out, `status` called the cluster healthy, and `drain`
called a second node safe to stop. When that one restarted, it had to reserve a term at both others. The sick node answered the first hello, which saves
nothing, and never the second. That is worse than a dead node in two ways: no seal is made, and the reservation would end one if there were.

## Options

| Option | What it would do |
|---|---|
| Exit the process | Simple, and exactly a dead node. But when all disks fill together, which is the usual way, nothing serves reads or the deletes that would cure it. A supervisor restarts it in a loop, and a process in a hung system call may not die |
| Stop answering pings | The same loss of reads, and the peers take 3 to 6 s more to notice |
| Let peers infer it from calls that time out | A slow link and a busy peer look the same, and an idle cluster makes no call that saves |
| **Say so in the pong** | Chosen. The store already knows (`Checkup`), and the peers can weigh it against their own state |

## The rules

There are two degrees, because a full node can still save a fence and serve what it has.

- **Stopped** (errors, or no answer). Peers treat it as out of reach: no call goes to it, so a restarting peer takes the way through the seal. It never fences. It goes on
  answering reads until it hears that it is out, so with two or three such disks, where nobody can seal, reads go on.
- **Full.** It is left out only by two members that are both well, and it stays out only while they are. A peer that restarts prefers the seal to fencing it.
- **A full index is not yet sickness.** The index takes copies up to a quarter past its budget, and the nodes of a cluster fill at nearly the same time.
  Leaving out the first would cost every stored key a copy and gain nothing. It steps aside once a pull has found no room.
- **To the map's leader a sick node is silent.** One line in `Attendance` gives it the replacement timer, its brakes, plans that go around it and aborted moves.
  A full node counts so only while it is also behind, since a whole one can still be drained.
- **Safe to stop** objects if a peer is out of service, or lacks room while the node to be stopped has some. If all are full, stopping one costs no write, and it
  is how the index is made larger.

## Disks that fail together

`readsGoOnWhileEveryDiskRefusesToWrite` began to fail under one seed when an unrelated change shifted its timing. An idle store notices a failed disk only at its next write.
C noticed first. A and B, still calling themselves well, began to seal it out, could not save the fence, and so held back their votes for as long as the disks were out.

Voting under the old fence while the new one is unsaved would break the rule that a pull is served only after the fence holds. So a shard now agrees to go on without a peer that
steps aside only once a write of its own, begun since, is durable. That costs one commit. Disks that fail between that write and the fence's still stop the reads.

## Readiness

`/ready` gives 503 for a sick node, and for one with a partition that has no second voter in reach. With one of three nodes down the other two stay ready, or a
load balancer would drop a cluster that serves. The standing says whether a peer votes, since one that is back but waiting for the third is of no use.
`/health` stays 200 in all these cases, so that a liveness probe restarts nothing: a restart of the survivor would void what only its memory knows.

## What it costs

A full node that was left out has to catch up before it is whole again, and can't while it is full. Until it has room, or is replaced, no partition of it moves.
Before, it called itself whole while it fell behind, and could be drained.

## Large values on a slow link

The same pongs had a second fault. They were the only sign of life, and they queue behind a value. With 4 MiB at 25 Mbit/s the peer looked dead after a second, its calls were
failed, and the value that then arrived was dropped. A second link for fetches would keep pongs flowing, but a call that lasts over 10 s would still fail for ever. So bytes
of an unfinished message now count as life, and the clock of calls stands still while they come. Each half alone fails `SlowLinkScenariosTest`.

On real processes, with the loopback held to 25 Mbit/s, an emptied node fetched 16 values of 4 MiB in 31 s, start included. 73 MB crossed the link for 67 MB of values.

## On real disks

Three nodes with two shards and 2,048 partitions, each on a small ext4 file system of its own, under one writing client. The machine was busy with other work, so the times are upper bounds.

| Node 2's file system is | Not ready after | Left out of every partition, later by | Failed requests until then | Ready again after the cure |
|---|---|---|---|---|
| Frozen (`fsfreeze`) | 2.5 s | 1.8 s | 0 of 2,810 | 4.0 s |
| Filled by another process | 0.9 s | 2.0 s | 0 of 2,390 | 7.5 s |

In both, node 1 was then killed and started, and served again with node 0 alone. With all three filled, 500 reads and 500 deletes succeeded.
