# When the cache is no help

## The problem

With uniform keys a rolling restart failed reads, and repair kept up to 30% of a disk's reads while clients were refused. All runs here are of half a Slice on an 8-core virtual machine:

```sh
bin/steadytail bench rolling --form short --distribution uniform --nodes 3 --generator-cores 2 --threads 1 --clients 1 --keys 2000000 --rate 36000
```

The first restart failed nothing, and the second and third 50,278 reads. So two warm nodes can carry the load, and a warm one with a cold one can't. The machine's host was noisy: p99 was 10 to 20 ms
before any fault, and a probe that only sleeps saw pauses as long. So these runs say something about failed reads, and nothing about the tail.

## Repair gives way

Urgent work had a floor that it took even from the foreground. But a peer's catch-up is urgent just when this disk carries that peer's reads too. Now copies for peers get only the read operations
that clients leave, down to 3% of the disk, and a trickle for half a second after any stall. In the scheduler's model, with a cap of 10,000 reads a second and 30 s of serving a peer:

| Clients' reads a second | Refused before | Refused now | Values served a second, before | Now |
|---|---|---|---|---|
| 6,000 | 0 | 0 | 3,937 | 3,937 |
| 8,000 | 305 | 0 | 1,667 | 1,575 |
| 9,000 | 16,272 | 0 | 1,546 | 429 |

**What it broke.** In `storm` the returning node then took 54 s to vote, against 13 s. A peer serves one kind of work in order, so listings, which read no disk, stood behind fetches that waited for one.
Listings for a vote or a seal now go in the foreground's line (ee5bd17). It votes after 13 and 15 s in two runs, and is whole after 65 and 70 s, against 66 s before.

## Refilling the cache

After a start, each shard reads its own log in large pieces, newest segments first, and caches the values that it is the first replica for. It uses cleaning's survey and windows, so it is a small class.
The node serves meanwhile, but is not ready, healthy or a reason to stop a peer until the cache is full, for three minutes at most.

| Build | Failed reads, each run | From one restart to the next, 10 s of rest included |
|---|---|---|
| Before (cb3bd35) | 50,278 | 38 s |
| Repair gives way, and a refill to three quarters of the cache, by mistake at the scrub's 4 MB/s (28cb43f) | 0 | 50 to 57 s |
| The same at the scheduler's pace (ee5bd17) | 369 | 45 to 47 s |
| A refill of the whole cache (38eca54) | 0, 0 | 52 to 58 s |

The second row did little reading. It held because the node waited until clients' misses had filled the cache. The third was quicker and worse. The likely reason is that it stopped at three
quarters, and counted the puts of other replicas' keys toward them. The last counts only values that are read here. The refill's gain over merely waiting was not measured by itself: at this rate they take as long. It
should matter where traffic is too light to fill a cache in three minutes, but is about to double.

`pause` and `storm` failed no read at ee5bd17, in one run each. `storm` had failed none before either.

## Saving the cache at a stop

The wait is why a rolling restart took twice as long as the baseline's. On a quarter of a Slice a node was whole 27 s after its start, and then filled its cache for 42 s more. It wants a third of the live values, from a log that is
half garbage, so it read 750 MB for a cache of 244.

| Option | Verdict |
|---|---|
| Read the log faster | The floor allows 28 MB/s at most. Faster would hit the cap while the node serves |
| Call the node ready once most reads hit | Ten lines, and Zipf traffic gets there in seconds. But one hot key would hide a cold cache, and uniform keys gain nothing. What matters is misses against the disk's limit, which is often unknown |
| Save the list of cached keys | One disk operation a value, to read them back |
| **Save the values** | Built (101bb0e): `SavedCache`. It costs a write of the cache at the stop, 8 s for a Slice node at its cap, and ten at most |

On that quarter of a Slice the cache was then full 3 s after the node was whole. The builds also took turns, once each, on a busy 32-core machine: `rolling --form short --time-scale 0.5` with three one-core nodes,
600,000 keys and 10,000 ops/s. No run is quiet, and the baseline's first step shows how much that matters.

| Build | The first two steps, with 5 s of rest each |
|---|---|
| The baseline, which does not wait for its cache | 52 s, 27 s |
| A refill from the log (ba88fb7) | 55 s, 58 s |
| The saved cache | 36 s, 32 s |

On the 8-core VM steps still took 70 to 87 s, while its host was at its slowest (a calm p99 of 65 ms). Half of that was the stop, the JVM's start and loading the index on one core.

[Replacing a node](replacing-a-node.md) has `lost`, and why neither a second warm copy nor catch-up in log order was built. A whole Slice has not run with uniform keys.
