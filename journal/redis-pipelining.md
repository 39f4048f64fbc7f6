# Running a Redis pipeline concurrently

**Problem.** Redis runs a connection's commands one after another, in microseconds each. Here a
write waits for two disks. Clients such as Lettuce send a whole application's traffic down one
connection, so one command at a time would cap it at one write for each sync.

All figures are single short runs on three one-shard nodes, on a 32-core machine shared with other
work (load average 60 to 80). They show ratios at best.

## Order

| Option | What a user can count on | Cost |
|---|---|---|
| One at a time | Everything that Redis gives | A sync for each write |
| Ordered by key | Reading one's own writes | No way to order two keys without waiting |
| Ordered by hash slot (chosen) | That, and order within a `{tag}`, which is all that Redis Cluster promises | One tag is written one at a time |

With one tag, the chosen design is the first one, so one build measures both.
`redis-benchmark -c 1 -P 100 -r 100000 set KEY v` wrote 275 a second to `{t}:__rand_int__`, and
11,830 a second to `k:__rand_int__`. Ordering by key was not built. It differs only for tags, where
it would be faster and would break "set the data, then set the flag".

Two reads of one key are not ordered, since a hot key's readers would queue behind each other.

`MULTI` is accepted, and the commands after it are refused. Refusing `MULTI` itself looks more
honest, but redis-py's default pipeline sends the whole transaction before it reads a reply, so the
caller would get an error after every write had been applied.

## Memory

A 7-byte `GET` can return 4 MiB, and nobody knows which will. A window small enough for the worst
case (two keys) is useless for 1 KB values. So the window is 512 keys, and a read that finds no room
for its value drops it and runs again when it is first in line. The window shrinks after large
values, which keeps that rare.

Plain backpressure deadlocks with clients that write a whole batch before they read. While replies
are stuck, a connection may therefore queue 16 MiB of requests.

All of a loop's connections share 64 MiB. At first the longest stalled was closed when that was
spent. Fifty healthy clients that each sent 4 MiB values to one loop at once
(`redis-benchmark -d 4194304 -c 50`) had 35 connections closed. Three cures were weighed on paper,
and the last was built:

| Option | Why not |
|---|---|
| Stop reading everyone when memory is short | Half-read commands hold it all, and wait for each other |
| Reserve each value's length before reading it | The same, for `MSET`s of several values |
| Reserve within 24 MiB, and let one connection at a time overdraw (now in [`Admission`](redis-overload.md)) | Chosen. The overdrawn one can always finish, and then passes the right on |

Reads join the same line: a value that finds no room is dropped, and its size is reserved for the
second try. Only a client that holds memory while others wait is closed, after 2 s without
progress. A first version checked for progress at the end of fixed periods, and took 24 to 34 s to
clear 40 abandoned uploads. The clock now starts at the last progress.

The links to the replicas had the same fault, and worse, since Netty rounds a buffer for a 4 MiB
value up to 8 MiB. They now have a budget of their own, size large buffers exactly, and hold large
writes back from 36 MiB.

Large values on native links [wait in line too](bugs/many-large-values-close-a-link.md).

## What the port cost at first

1 KB `GET`s of 10,000 cached keys, closed loop, 768 in flight, in reads a second:

| Path | Loops at work | Runs |
|---|---|---|
| Java client, on its own loops | 3 client, 3 server | 295,000; 302,000 |
| Gateway, `redis-benchmark -P 32 -c 24 --threads 3` | 3 gateway, 3 server | 147,000 (cold); 174,000; 199,000 |
| The nodes' ports, `redis-benchmark -P 32 -c 8` on each | 3 server | 157,000; 140,000 |

The aim was half of the Java client. The gateway is above it once warm. The nodes' own ports are at
it, on half the loops, since one thread both coordinates and serves. One loop in front of a hash map
answered 298,000 `GET`s a second (`-P 16 -c 20`, load average 10). Capacity within the latency
objective could not be compared: on that machine neither path met the objective at 20,000 a second.

[Later measurements](redis-capacity.md) did compare them.
