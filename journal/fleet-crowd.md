# A crowd on sixty machines

[The earlier fleets](fleet.md) had 20 dense clients on TCP. This page is about the first ones with a crowd and datagrams. The figures that stand are in [docs/fleet.md](../docs/fleet.md).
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
