# The baseline, and what the first measurements found

**Commit eb6d91f: 224,811 ops/s**, 18,734 a server core, on the Side-by-side rig. It held for 60 s with a worst window of
p99 2.35 ms and p999 5.50 ms, at 35.9 µs of server CPU and 17.7 of client CPU an operation. One run, alone on a 32-core EPYC VM with Linux 6.18.

```sh
bin/steadytail bench capacity --form short --rate 200000 --cores 0-19 --threads 4
```

Four threads was the default then. Later runs, each on a fresh VM of that kind:

| Commit | Client threads | Held | For | p99 / p999 | CPU µs/op | Missed at |
|---|---|---|---|---|---|---|
| eb6d91f | 4 | 224,811 | 60 s | 2.35 / 5.50 | 35.9 + 17.7 | 247,000, with timeouts |
| 56b23b8, with the ring's flag changed as in 59055c4 | 6 | 392,304 | 60 s | 2.93 / 5.66 | 22.9 + 12.8 | 431,000 (p99 5.06) |
| 21ecd96 | 6 | 323,000 | 240 s | 4.02 / 6.27 | 27.1 + 15.2 | 380,000 (p99 5.34) |

The last run stepped down by 15% and tried nothing in between, so it does not show a regression, and does not rule one out. Much of the
gain over the baseline is the two extra client threads, not the product.

## The first limit was the client's threads

Past 247,000 the tail went from 2 ms to timeouts while the servers' CPU an operation *fell*, so they were batching more and were not
full. The client was using 4 cores on 4 threads. With 6, the same rig took 260,000 at once.

A node's profile at 260,000: send 20%, recv 8%, epoll 5%, index lookups 14%, log writes and syncs 7%. CPU an operation falls from
33 µs at 260,000 to 23 at 392,000, as more messages share each call.

## A restarted node never came back

The baseline's kill run failed: the restarted node sat idle for four minutes. Every window also had a read of 60 to 75 ms.
Neither showed on the development machine, which runs Linux 7.3. We first blamed a store that would not open, then the cluster's admission
step. But the node had not even logged who it was, which comes straight after its first disk read.

Three small clusters then ran `storm --form ci` at once on Linux 6.18:

| Disk reads | Read p99 | Restart |
|---|---|---|
| io_uring with `DEFER_TASKRUN` | 63 ms | never |
| io_uring with `COOP_TASKRUN` | 4.2 ms | votes in 5 s |
| Buffered, on threads | 4.7 ms | votes in 5 s |

Deferred completions did not end the loop's wait there. Commit 59055c4 uses the other flag. A cached benchmark had hidden this almost entirely.

## The kill run

With that fix, at 170,000 ops/s for about six minutes, with 50 GiB of log cleaned:

```sh
bin/steadytail bench side-by-side --form short --rate 170000 --time-scale 0.9 --events calm,kill,calm,repair,compaction,crash
```

One node got `kill -9` and was restarted, later it was rebuilt from an empty folder, and at last all three got `kill -9` together and were back in 11 s.
No answer was wrong, and no read failed before that last step. All 33 undisturbed windows outside it met the read objective.
A tenth of the keys were then read back, and none had lost a write.

## Checking every answer in 8 bytes a key

"Never older than the last acknowledged write" raises false alarms, because overlapping writes may land in either order, and a full history
does not fit 120 million keys. So each write notes the oldest write of its key that was still unfinished, and only what lies below that
is ruled out. Values carry the mark, which lets one generator check keys that another writes. This misses some orderings among overlapping
writes; the history checker in `faults/` is there for those. `Ledger` has the details.
