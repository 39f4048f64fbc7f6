# What 0.6.0 newly promises: clients and connectors

A model compiled this list from the documents. It leaves out what 0.5.0 already promised.

## Publish and subscribe

| Promise | Page |
|---|---|
| A message from any node, gateway or Java client reaches the channel's subscribers on all of them | docs/pubsub.md |
| Redis's commands work in RESP2 and RESP3, with patterns and sharded channels, and no port redirects | docs/pubsub.md, docs/reference/pubsub.md |
| `PUBLISH` and `PUBSUB` count the whole cluster's subscribers, and a silent process's for at most 10 s more | docs/pubsub.md, docs/reference/pubsub.md |
| A message arrives at most once, and never after `REFUSED` | docs/pubsub.md |
| One connection's or `PubSubClient`'s messages on one channel arrive in order | docs/pubsub.md |
| A message leaves only once its connection's earlier writes have ended | docs/pubsub.md, docs/commands.md |
| While nothing fails, a subscriber gets every message from its confirmation on, unless it is closed | docs/pubsub.md |
| Delivery resumes within 5 s of a node's death while one of the channel's nodes runs, and only its own clients subscribe again | docs/pubsub.md |
| Nobody waits for a subscriber that doesn't read | docs/pubsub.md |
| A subscription that reaches no node is confirmed, and takes effect when one can be reached | docs/reference/pubsub.md |
| A script's or transaction's messages are sent after its writes are saved, and never if it is refused | docs/pubsub.md |
| Those are lost only after `UNCERTAIN`, if the client's server dies, or if the channel's nodes are out of reach | docs/pubsub.md |
| A script's messages and reply take up to 2 MiB, and a read-only script can't publish | docs/reference/pubsub.md |
| Names of 1 KiB and messages of 4 MiB work, and larger ones get `ERR` | docs/reference/pubsub.md |
| A process holds about 240,000 channels or 12,000 patterns, and refuses more | docs/reference/pubsub.md |
| A subscriber is closed at 32 MiB unread, at 128 MiB in its process, or if its process falls 16 MiB behind a node | docs/reference/pubsub.md |
| Subscribing needs `read` rights, and publishing `write` | docs/security.md |
| A subscriber whose user is removed, or whose password or rights change, is closed at its next message | docs/reference/pubsub.md |
| A standby has channels of its own, and there is no publish and subscribe until `upgrade finish` | docs/pubsub.md, docs/upgrading.md |
| Java's `poll` throws `RefusedException` once its subscription is closed | docs/pubsub.md |
| socket.io's adapters, and Redisson's topics, locks, `RRateLimiter` and `RMapCache`, work | docs/pubsub.md, docs/redis-clients.md |

## Overload

| Promise | Page |
|---|---|
| A spike ends in refusals, with far fewer timeouts and uncertain writes | CHANGELOG.md |
| Clients send far fewer requests to stalled nodes, and avoid a node that loses packets | CHANGELOG.md |
| A busy event loop takes only what it finished in the last 60 ms, or an eighth of 4,096 keys. A connection with a single command passes the line | docs/reference/redis-port.md |
| A flooded Redis port still serves 50 to 60% of what it could | docs/known-issues.md |

## The Java client

| Promise | Page |
|---|---|
| `op.at(key)` makes a transaction on one slot, and if one part fails nothing is applied | docs/java-client.md |
| `getAll` sees one moment if its keys share a slot | docs/java-client.md |
| With `withOwnership`, a replaced writer never undoes a write that began after the takeover | docs/reference/java-client.md |
| Clones of a process with an open, idle client don't lose each other's writes | docs/reference/java-client.md, CHANGELOG.md |
