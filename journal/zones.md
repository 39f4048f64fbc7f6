# Routes, zones and the client's cost

## Taking in a map

Each client walked all its routes at a new map, for about 4 ms. A route now meets a map when it is next used, and routes with the same voters share their windows.
In `lost` on a quiet machine, the removal's window had a read p99 of 178 to 229 ms before, and 6.8 to 9.0 after, in three runs each. The later build has other changes too, and its following windows still miss.

Decoding a delta, and one digest a second while maps change, still grow with the partitions. Neither was timed.

## Reading in one's own zone

A slot's values came from one fixed replica, so two thirds crossed zones. A client that names its zone now starts from the voter there. The old rule for leaving a slow replica guards the tail, so there is no new one.

| | No zone | With a zone |
|---|---|---|
| Bytes to and from the other two nodes for a 1 KiB read, with IP headers (one client, no writes) | 1,043 | 254 |
| Cache hits, with a cache of a third of the data | 94% | 82% |
| Read p99 then, in ms, on a shared disk | 5.3 | 12.0 |

The last two rows are one run each of `bench capacity --cores-per-node 1 --keys 200000 --rate 30000 --set cache=64MiB`, with and without `--client-zones 3`.
So misses triple, which is why a client has no zone unless it is given one. A node's Redis port already tries its own cache first, and is unchanged.

## A crowd's CPU

The aim was 35 µs an operation, from 57. It was **missed**, and nothing was built for it but the shared windows. A profile of 256 clients at 45,000 ops/s, with writes still in three steps:

| Share | Where |
|---|---|
| 37% | `sendmmsg`. Over half of that is loopback running the receiver's stack and waking it |
| 10% | `recvmmsg` and epoll |
| 12% | The generator's own sleeps and arrivals |
| 11% | Starting operations |
| 18% | Decoding and handling replies |

No Java method has 2%. The largest, `Routes.ofSlot` and `ShardLink.deliver`, are probably first touches of a client's cold state. Without any Java, the rest would still cost 40 µs, so only fewer packets can reach the aim.
A write in two steps took an operation from 5.85 datagrams to 5.09. Next would be one timer that stays armed (`Alarms` and Netty's timers have 2.5%), and connected sockets (routing has 2%).
