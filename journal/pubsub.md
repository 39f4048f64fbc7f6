# Publish and subscribe

**Subscribers tell all three nodes of a channel's slot, and a publisher sends to any one of them.** So nothing is elected, saved or broadcast. Among 1,000 simulated nodes a message takes three sends: to the broker, its reply, and one copy for each process with a subscriber.
[The manual](../docs/pubsub.md) has the promises, and [the architecture](../docs/internals/architecture.md#publish-and-subscribe) the rules.

## What was measured

**At 50,000 messages a second, p99 was 0.8 to 1.5 ms through each interface, against a target of 5.** Reads beside them had a p99 of 1.3 to 1.5 ms, as without them.
It is one run of `bench/pubsub/run`, at the commit "Time publish and subscribe through each interface". Valkey was not installed on that machine, so it was not timed.

A median of 0.4 ms is about that of a `GET`. A message crosses four sockets and two queues between threads, and each wakes a thread. I have not profiled it.
The first phase of each interface ran cold code: p99 was 3.5 ms through the nodes, 4.0 through the gateway and 39 in the Java client. In the very first, reads had a p99 of 76 ms. That phase began just after the cluster's start, and I did not run it without messages.

With 600 messages a second on 12 channels, through a node and a gateway on two busy cores, the longest silence was 0.3 s after a `kill -9` and 2.1 s after a `SIGSTOP`. No message that got a count was lost, repeated or out of order. That is one run, by the author.
A tester who wrote none of it then ran two storms of kills, stops, pauses and cuts, on three and five nodes, with scripts and transactions publishing too. Of 660,000 deliveries none came twice, out of order, after a refusal or before its write, and delivery resumed within 5 s.

With 30 subscribers that never read and one that did, 12,000 messages of 4 KB at 4,300 a second closed the 30, and the one heard all. **With 300 that never read, on the same two busy cores, the reader was closed too.**
The likely cause is that each is sent megabytes until its socket is full, which was more than the node could write. So "slows nobody" holds only from then on.

### Every run

Three nodes shared 12 cores of one quiet machine, with a gateway on four more. Each message is timed from when it was due until a subscriber has read it, beside 10,000 `GET`s a second. None was lost or out of order.
Each row is one phase of 6 to 10 s, after a first one through that interface. The first row is `bench/pubsub/run DIR 7000 node:50000:100:1000:1:10`.

| Through | Messages a second | Bytes | Subscribers | Median, ms | p99, ms | Reads' p99, ms |
|---|---|---|---|---|---|---|
| Two nodes | 50,000 | 100 | 1 | 0.42 | 1.5 | 1.5 |
| A gateway | 50,000 | 100 | 1 | 0.46 | 1.2 | 1.3 |
| The Java client | 50,000 | 100 | 1 | 0.29 | 0.8 | 1.3 |
| Two nodes | 1 | 100 | 1 | 0.80 | 1.2 | 1.5 |
| Two nodes | 200,000 | 100 | 1 | 0.60 | 28 | 2.4 |
| Three nodes | 100 | 100 | 500 | 2.1 | 4.7 | 4.2 |
| Three nodes | 2,000 | 16,000 | 2 | 0.48 | 1.1 | 1.3 |
| Three nodes | 20 | 1,000,000 | 2 | 5.5 | 12 | 3.2 |

## Designs that lost

These were judged by reasoning, and not built.

| Design | Why not |
|---|---|
| Send each message to every node, as Redis Cluster does | 1,000 sends a message |
| Tell every node of every subscription, and send straight to subscribers | It saves a hop, but each rider's channel would cost 1,000 sends and 1,000 entries |
| One home for each channel | Publishers and subscribers must agree on when it is dead. With all three told, a publisher changes by itself, at the price of three entries |
| Answer a publisher only once subscribers' processes have the message | It orders messages with no numbers, but one paused gateway would stall every publisher of its channels |
| Run on the shards' loops, or on the control loop | A message to 10,000 subscribers would hold up reads, or leases. A loop of its own costs two hops between threads |
| Number every message, and keep the last number for each publisher and channel | Only a change of connection can reorder, so only those are numbered and remembered, for the latest 100,000 routes |
| Refuse `SUBSCRIBE` while its nodes can't be reached | Libraries subscribe again once after a reconnect, and would stay deaf after an error |
| Let a script's replica publish | It knows of the save a hop sooner. But scripts run on trial and again after a change of home, so only the one reply that a client gets says which run counted. The messages travel in that reply |
| Count only one node's subscribers, as Redis does | Cluster clients, which add the counts up, would be right. But plain clients on different nodes would get too few, and `fetchSockets` would be incomplete with no error. Too many at least time out |

## Wrong guesses

- **A broker first closed the link of a process that fell behind.** The process then subscribed again, and its clients had missed messages with no fault and no sign. Now the broker names the topics, and those clients are closed.
- **node-redis in cluster mode delivered socket.io's events out of order.** It sends each `PUBLISH` to the next node, so it is three publishers. The test now asks for order only where one connection publishes.

## What is left

- A subscriber's process that is cut off from one node, while a publisher still uses that node, misses that publisher's messages until the cut ends. It could ask another of the three to pass them on.
- A broker's buffers take a copy for each process, so a message of 1 MiB to over 64 processes can cost some their links. Links should share one copy.
- The first form of the socket.io test made 64 clients at once. It timed out once in about 30 runs, on two cores at a load of 84, and I did not find why. A link that misses its ping for 1.5 s loses messages, which would explain it, so that is now logged.
- The brokers are simulated by themselves, and not in the seeds of whole nodes. They share nothing with replicas but the map.
- There are no metrics for it, `INFO` doesn't count channels, and the warm-up doesn't run its code.
