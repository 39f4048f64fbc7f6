# A stall's backlog at the Redis port

## Verdict

A loop that has a queue keeps in progress what it finished in the last 60 ms, and at least 512 keys. It refuses for lack of room only after all its 4,096 keys have been taken. `WorkShare` has the rule.

| Change | Its own gain |
|---|---|
| A wait that runs out takes what room is left, except in a flood (42cde61d) | `AdmissionTest`: stalls of 1.1 and 1.5 s at 1,000 commands a second refused some, and now none |
| The horizon of 60 ms (def1a6d9) | 59,979 served a second in a flood, where 512 keys served 38,704. Neither timed out. One run each, both without the first change |

**The target for a flood is missed.** It was 85% of capacity with no timeout, and 0.5.0 served 97,263 a second with 38,885 timeouts. [The floods](#the-floods) has every run.

## The problem

CI's `bench upgrade` had 35 commands refused at 1,000 a second, when the load moved to a gateway that had not rehearsed. It was slow for 2.5 s, so it had a queue, so it [started only 512 keys](served-rate-window.md#why-the-redis-ports-collapsed).
The rest waited 0.4 s and were refused, with seven eighths of the room free. A limit that was meant to order a flood's work had become the test for a flood.

| Option | |
|---|---|
| Count only the wait in a line that moves, as the Java client does | A cold loop's line does move |
| Refuse only if all that waits would not fit | What waits is unparsed, so its size would be a guess |
| Use the small limit only after a refusal | A spike's first 0.4 s would run at 4,096 keys, which is what timed out |
| **Let a wait that has run out take the rest of the room** | Chosen, and the only one built. It costs one burst of 4,096 keys as a flood begins |

A flood ends 0.8 s after its last refusal.

## What it does not cure

A command that has started has 1.5 s. With three busy shell loops on the rig's six cores, the unrehearsed gateway took up to 1.8 s, and five writes failed. None was refused for room. The scenario's new gateway now rehearses, as a user's does.

A backlog of over 4,096 keys on a loop is still refused after 0.4 s, as in 0.5.0.

`bench stalls --via gateway --stall-millis 1100 --form ci --time-scale 3` failed no request, in one run with the first change.

## The floods

The trials are in 1c170c86, where `OV_H` sets the horizon. `OV_R` makes a connection that waits in line read its socket only every so many milliseconds, since we guessed that a read for each packet takes much of the loop. That pause showed no gain of its own, and was dropped. Its finished form is 6d3d0381.

On a quiet machine, three nodes of one core were offered 200,000 commands a second for 3 s:

```sh
bin/steadytail bench spike --time-scale 0.3 --capacity cluster=40000 --through cluster --form short \
  --nodes 3 --cores-per-node 1 --rate 30000 --cores 0-30 --generator-cores 20 --keys 200000 --warm-up 8
```

A first set of eight was cut off by our own time limit. Five got far enough to estimate the rate from their window's totals. **Each of the five had timeouts,** which were not counted.

| Horizon, pause | 0, 50 | 0, 100 | 40, 50 | 60, 50 | 90, 50 |
|---|---|---|---|---|---|
| Served a second, about | 37,000 | 46,000 | 44,000 | 46,000 | 80,000 |

On six cores of a busy machine 120,000 were offered, by a generator that was 89 to 96% busy. These differ too much to choose by:

| Horizon, pause | Served a second | Timeouts |
|---|---|---|
| 0, 0 | 29,131; 17,392 | 425; 22,912 |
| 0, 50 | 35,183 | 10,592 |
| 60, 50 | 47,018; 28,705 | 0; 159 |
| 90, 50 | 26,761 | 21,982 |

## The Java path

We looked for the same fault in the simulator, at 1,000 calls a second from 1 and 64 clients, with timeouts of 1, 1.5 and 10 s. Two nodes, all nodes, the clients or everything stalled for 0.4 to 1.5 s, and at least 0.2 s less than the timeout.
None of the 56 runs failed a call, and `StallsTest` keeps two such cases. Two stalls with 0.1 s between them look like a queue: 64 clients then had 1 to 10 writes refused, and one client none.

**A flood of puts leaves more writes uncertain than in 0.5.0.** Twelve clients kept 4,000 puts each going for 15 s, on three nodes that shared one core of a busy machine:

| | Saved | Uncertain |
|---|---|---|
| 0.5.0, six cores in all | 24,478 | 13 |
| Now | 85,083 to 131,052 | 1,289; 2,522; 9,202; 15,560 |
| 0.5.0, two cores in all | 16,141 | 73 |
| Now | 27,200 | 280 |

In the one run that we traced, nearly all came within two seconds. One replica's stores took 0.5 to 0.8 s, and a second then seems to have stopped answering. A replica that has been silent for longer than its last reply took counts as having no delay (`ReplyTime.latestNanos`), so values kept leaving, with a burst's 128 places.

## What is left

1. In a flood, judge a store by the oldest one that is unanswered, and allow no burst. That is not tried.
2. Trace the timeouts at a flooded port. We suspect the first burst, and that a connection whose own window of writes fills leaves the line, and then waits another 0.4 s with the same commands.
3. Ignoring overtaken replies (`ReplyTime` in 8a3ca0ef) may end the last refusals in `bench stalls`. It has one run and no test.
