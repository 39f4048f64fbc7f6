# Distance, idle clients and storms of connections

## Pacing

A busy client held its requests by the whole round trip, so 2 ms between zones cost it 3 ms. It now goes by the kernel's smoothed round trip less the kernel's least one, which covers five minutes.
Keeping our own minimum was not built: only busy loops measure, so it would rarely see an empty queue.

Through a relay that added 1 ms each way, 2.4 ms of each round trip was no longer counted. That machine was too busy to show the effect on reads.
A link that grows longer passes for a queue until the kernel forgets its minimum.

A read's later requests now leave in their own turn (`Link.hurry`), and only their link is flushed. Opening the whole gate would have ended pacing, since a tenth of reads need a second round. The gain on a fleet is not measured.

## Idle clients

A full datagram went each way every 3 s: 5,950 bytes a second for each node, with jumbo frames. Only time in use now counts, and a blocked path is probed for 10 s after it was last wanted.
An idle client sent no datagram in 7 s. Closing idle trunks was not built, since the next read would pay for a handshake.

## Storms

`StormProbe` connects 19,500 clients at once, under TLS, to a listener on one core. Its machine allowed a process 20,000 files, and was busy. The clients were in three processes. One run each:

| | Connected |
|---|---|
| Every handshake begins when its hello arrives | None in 60 s |
| One at a time, newest first | About 7,500 after 60 s, and 11,500 after 75 s |

Before, a handshake's second flight waited behind everybody's first, and so missed its deadline. The clients' processes were short of CPU too, which adds to that.
A limit on handshakes in progress was not built, since slow clients could hold its places.

The run ended before all were in, so **holding 20,000 is not shown**. The node spends about 6 ms for each connection that it keeps, with all the attempts that time out.
Next would be a longer back-off after a handshake times out, and key exchange on several threads.
