# Reads while one node restarts and another can't store

## The problem

A's syncs take seconds, so it [steps aside](sick-node.md), and B and C seal it out. B is then stopped. A and C both run, and C holds every write, but their keys can't be read.
`bench gray` [failed 131,656 reads](bugs/restart-beside-a-slow-disk.md) so.

## Options

All but the last were worked through on paper only.

| Option | Why not |
|---|---|
| A stop waits until it is safe | A supervisor kills it after seconds, and the disk may never recover |
| A catches up and votes again first | A fence needs several of its syncs, and it abstains on each key that it has missed. Those are the hot ones |
| A takes every write in memory | Its memory fills, and a read would count a copy that no disk has |
| A sealed replica always answers alone | It may be cut off, while its successor has come in through the partner's seal and takes writes. And it may show a write that only it has, and then lose its disk |
| The same, if A knows of no later fence | A may be cut off with it |
| **B leaves C a proxy, and A seconds it** | Built |

## The design

B, told to stop, admits no write for a second, and then pulls C's log to its head. It gives up its vote, marks its own disk as a possible snapshot, as a restart would, and says farewell (`Farewell`).
C then votes on reads for both (`ProxyVote`). The coordinator returns such a vote once A has seconded it, by showing the same stamp. Writes, scans and `WATCH` still need two voters.

## Why it is safe

**Without an operator, no newer write is acknowledged without C.** A new term must be reserved at C, which ends its seal and the proxy. The ways round C are to replace or remove it. Both make its disk a lost one, and B's then counts as
[lost too](../docs/internals/replica-states.md#whom-it-pulls-from), since only C could show that it is no snapshot. So B waits for `accept-loss`.
B's disk counts again once B has fetched from C under a later fence, and C ends the proxy before it serves that. A farewell from before that fence is ignored.

**After `accept-loss`, only A's second prevents a stale read.** The map has given up just one disk, so the command waits for no lease (`Clearance.isNeeded`). An old C that is merely cut off still has its lease and the proxy.
But B can't vote until it has opened a new term and listed from A under it, and A saves a caller's fence before it answers. So by the first new write, A gives no second that counts for the old C:

| A | Why its second is missing or doesn't count |
|---|---|
| Is catching up | It seconds only if it was left out in the latest term that it knows (`ProxyVote.stampToSecond`) |
| Votes, or has been left out again | Its stamp shows the later fence, and the coordinator wants the same one as C's (`Stamp.combinesWith`, in `Proxy.allows`) |
| Has restarted, perhaps on an old disk | It seconds nothing until enough peers have answered it for a fence, and so shown it theirs (`isEstablished`) |

If A's disk is given up too, that makes two, and `accept-loss` does wait for their leases.

**No later read goes back.** The proxy covers only what B's cursor shows it to hold. C lists what it has stored past that cursor, and notes each item that it takes afterwards. Its own expiry of a value that both hold is covered, since B would expire it too.

**What else A adds.** A read still hears from two of the key's nodes, each with a lease, and expiry still rests on two clocks. A's word also narrows the one hole, which is outside the promises.
A block-level clone of C, taken after the farewell and started while C still runs, could go on with B. C would then serve old values until it or A heard of either. [That is closed](bugs/clone-beside-a-proxy.md) since 0.5.0.

## Wrong guesses

- The first safety argument was that no newer write is acknowledged while C can answer, because going round C takes `accept-loss`, "which waits for C's lease to end". A's second passed for an extra.
  On real processes, with the old C cut off and replaced, the command returned in 5 s, and writes were acknowledged while the old C still ran. No read was stale, but the two checks that prevent it had no break in `sim/teeth`.
- The proxy first ended as soon as B asked to fetch. Clients take up to 400 ms to connect again, and their reads waited that long. C now puts the fetch off for 3 s, in which B already votes.
- A read that had C's vote from just before the farewell never asked C again, and C gave no proxy vote while it saved B's new fence. With both faults `gray` failed 44 reads.

## What it costs

Such a stop takes a second longer, and the keys' writes fail for that second too. B is whole 3 s later. A read by proxy took two round trips, until clients [remembered the proxy](futile-requests.md).
A crash of B leaves no proxy, and a restart of A or C ends it. A key whose write reached C alone after B's last pull waits for B.

## Evidence

`SlowDiskScenariosTest`, and the breaks in `sim/teeth/proxy.txt`. A sixth of the seeds stop a node beside a hung disk, and strike others meanwhile.

`bench gray --form short` ran on four one-core nodes at 20,000 ops/s, with 512 partitions and a shared disk. Two runs failed no read during the restart. One failed none at all.
The other failed two reads and a write just after the slow disk was healed, and the rig did not then say why a read had failed. Our guess is that replies which A had held for a long time passed for a queue.

The read objective is still missed. In those runs p99 was 15 to 49 ms in the three windows after the stop. Each write that can't succeed goes on asking until its timeout, which raised the clients' CPU by over half, and the generator was up to 79% busy.
