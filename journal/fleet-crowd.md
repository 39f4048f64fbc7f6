# A crowd on sixty machines

Pacing by the round trip is superseded by [idle-clients.md](idle-clients.md).

[The earlier fleets](fleet.md) had 20 dense clients on TCP. This page is about the first ones with a crowd and datagrams. Their figures are on [their own page](fleet-past-figures.md), and [a later fleet](fleet-zones.md) supersedes them.
All machines have 4 cores. Each figure is from one run, and times are in ms.

## Six machines could not show the problem

The rehearsal had six nodes, six generators and 120,000 ops/s from 240 clients, so that a link carried the same 200 messages a second as at sixty. One generator's two windows:

| Client | Read p50 | Read p99 | Its machine's packets a second, in + out |
|---|---|---|---|
| Datagrams (8f3075a) | 15, 11 | 80, 42 | 43,000 + 53,000 |
| The last release, on TCP | 26, 24 | 113, 100 | 41,000 + 54,000 |
| Bare echo | 16, 17 | 46, 49 | 42,000 + 54,000 |

We had feared that datagrams, with no congestion control, would collapse here. None was dropped. We then guessed that sixty nodes would look the same, since each machine has the same load. That was wrong twice:

- The machines' tunnel carries 95,000 packets a second to six peers, but is full at about 50,000 to sixty.
- A client of six nodes has too few links to be paced. So the rehearsal never ran the pacing.

## Datagram clients were not paced at all

This was found by reading. A client learned its round trip by pinging any trunk that carried 500 datagrams a second. One that does 5,000 ops/s sends each of sixty nodes 200, so it had no round trip, and no pacing.
`Soundings` (aa99824) pings three trunks whenever the whole loop is busy. Three fixed ones, because the kernel smooths over eight samples: pinging all in turn would take 16 s to follow a change.
The fleet never ran without it, so what it gains alone is not measured.

## Then half of each flush overflowed to the trunks

Sixty nodes, 6 million keys, Zipf, 1,200,000 ops/s from 240 clients on sixty generators. Two windows each, merged over the generators. The rows ran one after another, on the same nodes (e1e02e6).

| While it is paced, a client uses | Read p50 | Read p99 | Write p99 | Median generator's packets, in + out | Failed, with the warm-up |
|---|---|---|---|---|---|
| Datagrams for 128 requests a flush, then trunks | 46, 46 | 245, 246 | 279, 238 | 26,700 + 25,900 | 976 |
| Trunks alone | 39, 38 | 207, 195 | 211, 232 | 22,700 + 22,600 | 1 |
| A stream to each shard | 24, 24 | 112, 116 | 152, 151 | 16,300 + 17,500 | 0 |
| **Datagrams alone** | 23, 22 | **79, 76** | 87, 86 | 22,100 + 16,900 | 0 |
| Bare echo | 19, 19 | 86, 103 | 142, 153 | 16,400 + 18,000 | |

One generator missed the start of the datagrams' row, and two that of the trunks', so those had 2 and 3% less load. The hosts also withheld fewer cores as time went on: 9 in all during the first row and the echo, and 5 to 7 in the others.

The limit of 128 is there so that a burst's replies fit a socket's default buffer. A paced flush holds some 250 requests, so most nodes got a datagram and a segment in each. That lengthened the round trip, and with it the gap
and the overflow. The limit no longer applies while a loop is paced.

We expected streams to win, since only on them do a write's acknowledgements wait for the next replies. They do get a quarter fewer packets back, but they have the longer tail.
Holding acknowledgements for datagrams was not built: it would save those 6,000 packets, and add a gap to every write.

## Smaller things that the rehearsal found

- On 102 node processes crowded onto six machines, `init` said "no confirmation" of a cluster that it had created. One connection that took over a second ended its survey. It now waits its whole 10 s.
- After a power cut of those 102, with one machine not returning, the cluster was whole 77 s after `node remove`, and all 200,000 keys read back right.
- The echo had only one client. It now takes `--clients`.

## The fill collapsed onto three nodes

Filling 120 million keys ran at a sixth of its later speed. Three nodes that share partitions took in 24,000 to 40,000 packets a second, and the other 57 took 3,400. One of the three had a host that withheld over a core.

The fill is a closed loop, which retried a refused write at once. So all 61,000 open writes ended up on the slowest keys. Passing over failures (a408cd3) cured the main part, but the last keys, which were all on those three, then collapsed in the same way for four minutes.
Pausing the generators, and resuming them 0.7 s apart, finished the fill in 40 s.

The benchmark was at fault, but it shows a gap in the product. A client paces its packets by its *median* round trip, so nothing slows its datagrams to one swamped node, and their queue in the tunnel is out of that node's reach.
We would try a window for each node that shrinks on loss and on refusals. Only the advice to back off is in the manual.

## The run that counts, and the one before it

The first run of 2fe1da8 had a merged p99 of 61 and 83 **seconds**, and 20,380 failures. One generator makes all writes of the most popular key, 10,000 a second, and it was on the slowest machine, which took four times as long as the quickest
for the same simulator seeds. It fell over a minute behind its schedule. The median generator had 113 to 117. We moved that generator to a quick machine. Still behind, it missed the start of the echo and of the last release's first run (187 and 157).
The last release's second run had it, on the slow machine, and coped: 136 and 136, with 11,791 failures in the warm-up and none after. The run that counts had 1,155 in its warm-up.
So that run may also show a real loss, on a starved client with a hot key. It was not profiled.

The destroyed node was the one with the starved host, which flatters the later windows a little. The echo that should have followed the events did not start, because that machine was among its servers.

In the rehearsal the store's p99 equalled the echo's, and here it is 1.7 to 2.2 times it. The echo was quicker on this day's hosts (65 against 95), and the store slower (124 against 78). With 120 million keys in place of 6 million, 10% of reads
fetched a value again, against 6%. With uniform keys at half the load almost none did, and p99 was 37 to 40 against Zipf's 54 to 57. Disks were not the cause: no node's mean read took 3 ms in any busy second.

A second round waits for another whole gap. We would next let a read's second round leave at once, outside the pacing, since it is a tenth of the packets.

Restarted nodes were not ready for three minutes, the limit of a cache's refill. The likely cause is that clients report a high tail all the time on this network, which holds background work at its floor. That was not checked.
