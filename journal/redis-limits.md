# Limits that come with the Redis protocol

Three known issues are not the store's to cure. Each was checked against Valkey 9.1.0. Two more are on the pages about [closed connections](closed-connections.md#what-no-store-can-cure) and [ioredis](ioredis-topology.md#what-is-left).

## A stop can leave an applied write unanswered

A stop must end in bounded time, and a reply reaches only a client that reads. So a client that does not read in time is left with a write that may or may not have been applied.
RESP has no request id, so no server can tell a second try from a second command. Undoing the write is no way out, since others may have read it.

What a store can do is answer every client that does read. [Refusing a flood](bugs/refusals-outlast-a-stop.md) used to take the whole 7 s. Now a stop parses input for 5 s, counted from the signal, and then discards it.
That also frees a client which reads only once it has sent everything. Discarding from 3 s on was not chosen: redis-py's cluster mode repeats a whole batch that is cut short, so refusals are better while there is time for them.

Clients streamed `INCR`s at a server that got SIGTERM. Valkey synced its log for each write, and Steadytail was a gateway with one loop.

| Server | Clients | Left with applied writes unanswered |
|---|---|---|
| Valkey | 100 that read as they send | 100, by up to 1,137 writes |
| Steadytail | 100 that read as they send | 0, with 763,357 writes applied. The stop took 6.2 s |
| Steadytail | 200 that each send 60 MB before they read | 0, but the busy machine applied only 88 writes. The stop took 7.3 s |

`ResetClientTest.writesAreAnsweredThoughACrowdsInputTakesLongerToParseThanAStop` used to be expected to fail.

## Lettuce reorders commands at a failover

Lettuce [keeps the commands for a dead node](bugs/lettuce-reorders-at-failover.md), and sends newer ones first. The server gets the very bytes that it would from a client that meant that order. Only a node that never lost its slots would avoid it, and its keys would then be out of reach.

With a Valkey cluster of three masters and three replicas, one master was killed and started again 6 s later, while Lettuce 7.9.0 sent unawaited `INCR`s of one key. All were acknowledged, and in three runs of three the earlier ones took effect after the later.
If the master never came back, the earlier ones were still waiting after 25 s.

## Frameworks hide errors

A store that can't save a write must say so, wait without limit, or lie. Steadytail promises a bounded wait, so it says so, and [these frameworks](bugs/frameworks-hide-refusals.md) drop every error, whatever its words.

They do so with Valkey too. Under `NOREPLICAS`, Spring Cache evicted 20 keys with no exception, and all 20 stayed. Under `MASTERDOWN`, Django's cache session took a user who was signed in for nobody. express-session was not run against it.

An option for a longer wait would only move the limit, so none was added.
