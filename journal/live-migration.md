# Live migration from Redis

**Verdict.** Redis only names the keys that change, through `CLIENT TRACKING ... BCAST`, and the follower reads each again. After any gap it copies that primary anew. The replication stream is not used.
The source never forks, and no command or dump format is parsed. The price is that nothing resumes: a gap costs a primary's whole copy. With everything on four shared cores it copied 14,000 keys of 1 KB a second, followed 10,000 writes a second 0.04 s behind, and cut over in 3.4 s. The goals of 100,000 and 50,000 on the Side-by-side rig are not yet measured.

## The problem

`import` was one pass. Under writers, a trial of 100,000 keys ended with 4,008 stale and 716 that had been deleted, so writers had to stop for hours.

## How changes are learned

Only the chosen option was built. The others lost on paper, or on reading their code.

| Option | For | Against |
|---|---|---|
| Be a replica, and parse the dump and the commands with `redis-replicator` | Resumes by offset. Reads nothing again | Its newest source (3.11.0, May 2026) reads dumps up to version 12, and Redis 8.8 writes 14. Its changelog has no release with Valkey 9's format. It logs a command that it doesn't know, and skips it. Every command would need a second implementation here, and `INCR` can't be repeated after an uncertain write |
| Be a replica, but take only key names from the stream, and read those again | No dump to parse. Resumes while the backlog lasts | A first `PSYNC` forks the source. Redis's default backlog of 1 MB lasts 20 ms at 50,000 writes of 1 KB a second, so a real gap means a new copy anyway. The follower would count for `WAIT` and `min-replicas-to-write`, though it can never be promoted. A value read ahead of the stream can be one that a failover loses |
| Keyspace notifications | Simple | Needs `CONFIG SET` on every server, and has no event for a flush |
| **Tracking** | No fork or setting. Covers scripts, expiries, evictions and flushes, and commands that don't exist yet | No history. Silent about `SWAPDB`, so its count of calls is watched. A change to a large collection costs a read of all of it, but the cluster stores it whole too |

The listener redirects tracking to itself and subscribes. As a subscriber it has an output limit, and as an ordinary client it would have none, so a frozen follower could fill the source.

## Why the copy ends up equal

1. Tracking is on before anything is read, so a key that changes after a read of it is named, and read again.
2. One thread reads a primary's keys, and a key's write waits until its previous one is saved. Two followers never share a slot.
3. A new follower deletes what the primary lacks, and writes every other key. It does not compare first: a failed write of a killed follower can surface later, and only a later write outranks it.
4. A pong vouches for the time of the ping before its own, since Redis sends names at the end of a turn of its loop. That time, once its keys are saved, gives the lag.
5. A cutover reads the write counters, waits until that time has passed the reading, and finds the counters unchanged.
6. A replaced follower's writes rank below its successor's, and the sweep lists the keys that they may yet create. [That has its own page](bugs/replaced-follower.md).

## The cutover

Ending the follower by a signal was the first plan. A refused cutover would then have cost a new copy, and a supervisor's restart would look like a cutover. So the request goes through a key of the cluster, and a follower that refuses goes on.
The claim is a key for a similar reason: with a file or an option, a follower that is restarted after the cutover would overwrite new data with old.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| The claim's reads should be foreground ones, to be quick | One read a second on a shard keeps its pacing on. On starved cores the copy ran at about 800 keys a second | Everything is background work |
| One page of the first copy in each round is a fair share | With rounds of 2 s, the copy of 1,700 keys took 45 s | It gets as much time as the changes took |
| A key that changes its type while it is read is rare enough to leave out | Under a writer of mixed types, 26 of 1,658 keys were listed as not fitting, and `HPTTL`'s error restarted the copy again and again | It is read again, up to five times |

`MEMORY USAGE ... SAMPLES 0` was also asked of collections of any size, and walks every member. It is now asked only of those with few enough members to fit.

## Measurements

`CORES="28-31 28-31 28-31 28-31 28-31" SHARDS=1 bench/migration DIR 400000 10000 15`, one run, on a busy machine. Three cold nodes, Valkey 9.1, its load and the follower shared the four cores. The keys are strings, and are written evenly.

| Step | Result |
|---|---|
| The copy | 28.3 s. After 14 s of warming up it ran at 20,000 to 27,000 keys a second |
| 10,000 writes a second | Lag of 0.02 to 0.04 s |
| `import --cutover`, with the start of its JVM | 3.4 s |
| `--verify` | 26.7 s, and no difference |
| The way back | 51 s, of which 17 went on looking for keys to delete. Its cutover took 3.8 s |

On the same four cores it did **not** keep up with 50,000 writes a second, over 50,000 keys of Redis 8.8: the lag reached 17 s in 20 s. The follower was then frozen under writes of long keys. Redis cut it off and had never forked. It copied again, and all 69,993 keys were equal. The cutover right after that took 7 s.

Collections were not timed. Each is a conditional write, since replicas take a plain write of one only from a mirror.
