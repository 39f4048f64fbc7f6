# Replicas that rest

## The problem

A shard visited each replica five times a second, to find nothing due. With 512 partitions that was 2.3% of a node's profile under a crowd, nearly all of it cache misses. It grows with the partitions.

## The rule

A whole replica *rests* if its members are settled and whole, nobody is left out, no reservation waits and no purge is urgent. It rests until its next round of repair, and for a second at most.
Each tick still checks its two peers, which all partitions share. It wakes at once if one is unwell or missed, or if a standing, a map or a restart unsettles it.

| Option | Verdict |
|---|---|
| Tick everything five times more rarely | A throwaway patch gained 5 to 10%, but seals would begin up to a second late |
| Rest until woken, with no bound | Reservations, expiry, open records and the agreed time would each need a timer, and a forgotten one would wait for ever. It could gain only the rest of the share below. Not built |
| **Rest for a second at most** | Built |

## Result

Ticks' share of the profile of one-core nodes with 512 partitions, on a busy virtual machine:

| Load | Before | With rests |
|---|---|---|
| 256 clients, 45,000 ops/s, one run of each | 2.3% | 1.5% |
| One client, 120,000 ops/s, in turn within one run, twice each | 2.1% | 1.3% |

I had expected a quarter to be left. A partition with a write in flight does not rest, and a rarer visit probably misses more caches.

A failed write's reservation, or an expired key's space, may be dealt with up to a second later. Reads judge expiry by themselves.
