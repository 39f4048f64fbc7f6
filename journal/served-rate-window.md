# One rule for overload: keep in progress what was just served

## Verdict

A client may have in progress at a shard as much as that shard has finished for it in the last *horizon*, plus a few *places*. The shard says whether its loop has a queue, which sets the horizon, and shares its places among its clients.
The rest waits in the client, and nothing is refused until a wait has really run out of time.

**A spike now ends in refusals, and hardly ever in timeouts.** Java clients are served a third more in it. Redis ports no longer time out, but serve less than half as much. Stalls are no worse than before, and still fail a few writes. See [what is left](#what-is-left).

The Redis port's part [has since changed](redis-admission.md).

It replaces the two tuned windows, `Transit`, `StepTime` and the limit of 1,024 stores. [How reads stay fast](../docs/internals/client.md#overload) has the rule. It still has about 15 constants.

### On real processes

One run each on a quiet machine, with three nodes of one core and 256 clients:

```sh
echo 'spike --time-scale 0.3 --capacity java=60000,cluster=40000 --through java,cluster' > next
bin/steadytail bench stalls --form short --time-scale 0.8 --nodes 3 --cores-per-node 1 --rate 30000 \
  --cores 0-30 --generator-cores 20 --keys 200000 --warm-up 10 --then next
```

| | The forecasts | The first version | This rule |
|---|---|---|---|
| Failed in eight stalls, at 30,000 a second | 17 | 51 | 13 |
| Java clients: served a second, of 300,000 | 94,717 | 118,454 | **127,266** |
| Timeouts, and uncertain writes | 93,254 and 9,507 | 2,276 and 0 | **11 and 2** |
| Redis ports: served a second, of 200,000 | **97,263** | 56,390 | 38,704 |
| Timeouts, and uncertain writes | 38,885 and 6,592 | 101,397 and 17,242 | **0 and 0** |

**`bench gray` is undecided.** One pair failed 176 reads with this rule and none with the forecasts, but its host withheld three times as much time from the first. Other runs of the forecasts have failed up to 41,685.
Two later runs of 0024edb1 failed 627 reads and none, while their host withheld 35 s and 2 s.

**Calm reads cost no more.** A Java crowd held 240,000 ops/s for 20 s on 12 cores, twice on 3d19cda5 and twice on 0024edb1, in turn. That build also has the chain, pages and transactions.
The nodes took 38.3 and 38.7 µs an operation before, and 37.4 and 37.8 after. The worst read p99 was 3.4 ms, and 3.3. The second pair's generator was 71% busy, one point over the method's limit.
The command was `bench capacity --form short --no-search --cores 0-30 --generator-cores 14 --keys 300000 --warm-up 25 --hold 20 --trials 1 --rate 240000`.

### In the simulator

These use `Crowd`'s scripted replicas. A spike is five times their capacity for 3 s, from half of it. A stall is 400 ms in every 2 s, four times. Goodput is a share of capacity.
The right column is from an early draft. `CrowdTest` and `StalledNodesTest` hold the final code to most of it.

| Load | Clients | The forecasts | This rule |
|---|---|---|---|
| A spike of reads | 12 | 96%, and 442 timeouts | 98%, none |
| | 256 | 39%, and 10,135 timeouts | 94%, none |
| A spike of writes | 256 | 19%, and 955 uncertain | 95%, none |
| A mixed spike | 256 | 60%, 284 uncertain and 5,881 timeouts in all | 90%, none |
| Three times what the logs can take | 256 | 62%, and 1,290 uncertain | 94%, none |
| Stalls at half load | 256 | 559 failed | 0 |
| Stalls at 75% | 12 | 1,305 failed | 0 |
| | 256 | 2,170 failed | 38 |

`NoisyFleetTest` models [the sixty machines](where-the-time-goes.md). With a zone dead, the first version failed these of 60,000 calls, in six patterns of slow spells:

| Clients | The forecasts | This rule |
|---|---|---|
| 48 | 558, 1,289, 113, 319, 623, 159 | 55, 0, 0, 0, 0, 245 |
| 256 | 120, 153, 25, 20, 92, 194 | 58, 10, 13, 7, 14, 88 |

## Why the first version refused calls in stalls

The first version (f9fbcd76) failed 35, 565 and 51 calls in three runs of `bench stalls`, which the simulator never did. Printing each refusal with its windows showed two guesses that a stall spoils.

| The guess | What a stall does to it | The cure |
|---|---|---|
| How long the line will take, at the rate just served | That rate decays to nothing in the stall. Lines that drained in 0.2 s were forecast at 0.5 to 3.9 s. One such refusal then marked a flood, which refused hundreds more | Only a line that has kept moving says anything. Otherwise a call waits until its time is out |
| The next store takes as long as the last | The last one had met the stall, so writes with 490 ms left were refused while replies took 55 | Outside a flood, a delay counts once two round trips have met it |

The lines were also polled every 250 µs, and every waiting call woke some 25 times, just when the client was short of CPU. Now an operation's end brings one look, and only a line's first call wakes.
The three changes were measured together. Three nodes shared one core of a busy machine, with 128 clients at 8,000 calls a second and six stalls: 2,815 calls failed before them, none after, and 208 with the forecasts. That is one run each, on nodes that grew warmer.

## Why the Redis ports collapsed

A port let 4,096 keys be in progress on a loop. That is tens of milliseconds at a gateway, but 300 ms on a node that also serves its peers. A pipeline's commands on one key run one after another, so a hot key's took several times that.
The benchmark's clients close a connection after a second, which fails all its commands. Holding calls back in the coordinator can't help, since each one in the chain waits in its line again.

So a loop that has a queue of its own now starts only an eighth as much. Three nodes shared two cores of a busy machine, and 96 cluster clients offered 90,000 commands a second for 3 s, about twice the capacity:

| Keys in progress | Served in the third second | Timeouts |
|---|---|---|
| 4,096 | 1,000 to 4,400 | 162,000 to 209,000 |
| 4,096, and no windows in the coordinator | 500 and 5,400 | 192,000 and 229,000 |
| 4,096, with a wait in line of 100 ms, not 400 | 3,400 | 172,000 |
| Always 1,024 | 4,400 to 45,000, as the nodes warmed | 2,300 to 107,000 |
| 1,024 while the loop has a queue | 18,000 and 21,000 | 47,000 and 112,000 |
| **512 while the loop has a queue** | 36,000 | 4,400 |
| The same, with a wait of 200 ms | 40,000 | 0 |

The shorter wait was not taken, since it would refuse the backlog of a stall of that length.

## Why this separates a stall from a flood

It doesn't try to, at first. The earlier designs had to *detect* overload, so they were late in a spike and wrong in a stall. Two properties make detection unnecessary.

- **The bound holds beforehand.** A shard finishes at most its capacity, so all windows together hold a horizon's work and the places, at any offered load.
- **Holding back costs nothing.** While replies are quicker than the horizon, each makes room for two more. So the shard never idles beside a line, and a backlog waits no longer in the client than it would in a socket.

Only the line then differs: a backlog's drains, and a flood's doesn't. The first wait that runs out of time marks a flood, and from then on refusals are prompt.
The price is that a spike's first half second or more is served late or refused late.

We did not build tickets, or refusals at the shard. Refusing costs a shard most of what serving does, and a queue in the network or behind a log shows only at the client.
So the node decides the two numbers, and the client applies them. Old clients keep their own windows, and an old node counts as giving 64 places.

## What each part gained

Each row is from the drafts, which differ from the final code in other ways too. They end at 61ee34aa. A *crowd* is 256 clients.

| Part | Without it |
|---|---|
| The shard shares its places | Not measured apart. A client can't know whether 64 writes are all or a 256th |
| A burst's places only while replies are prompt | A crowd at slow logs: 30% goodput, and 5,614 uncertain writes. With it 94% and none |
| A shorter horizon in a flood, and a margin before a write begins | A queue in the network: 60% goodput, since writes began and then had no time to store. With them 94% |
| A write takes an extra step only if its store would be refused | Stalls refused 178 calls of a crowd at half load. With this and a smaller margin, none |
| Places count steps | Increments took 1.3 s, and 38 ended uncertain. With it 6, and none once a held-back client allowed a round seven steps |
| A held-up operation counts only where it waits | Writes that had no quorum filled the windows, so others were refused though they had time (`WriteTest`) |
| A queue must stand for 250 ms to shorten the horizon | **Not proved.** `NoisyFleetTest` went from 93 failures to 21, but its slow spells then changed with the packets sent |
| At least two places | A crowd at 65% load lost 49 calls in stalls, not 3 |
| Replicas are chosen by their latest delay, not the lasting one | A crowd's reads swung from one replica to another, and 9 timed out |

## What failed

| Tried | Result |
|---|---|
| 100 ms of standing queue, not 50 | Twice the writes that the nodes can take: 75% goodput, not 89% |
| Half the horizon in a flood, not three quarters | A link that grew to 250 ms was taken for a flood, and then stayed one |
| Believe the latest delay whenever the loop says that it keeps up | One stale word after a stall made writes seem to need 960 ms |
| Refuse for lack of time only once a queue stands | A queue in the network timed out 579 calls, since it counts as standing too late |
| Let a write begin with just the time that its store will be checked for | A crowd's spike timed out 15 calls |
| At least three places | A crowd's mixed spike fell to 78% |
| One line for reads and writes | It was fairer, but a read could wait for a slow log |
| Refuse a call in a moving line only once it has a quarter of its timeout left | A spike's first calls began too late, and 918 timed out. So half of the timeout ends the wait if the line is long |
| A noisy fleet with independent delays | The old code passed it too. It fails only when a link is slow in spells |

## Costs

- Writes keep a larger share in a flood. So one client's mixed spike serves 87% of capacity in operations, where refusing nearly all writes gave 121%.
- A served call takes about a quarter of its timeout in a steady flood, and more at its start.
- Each client has at least two places at a shard. Tens of thousands of busy clients could fill its queue with those alone. That was not tried.

## What is left

1. **The last refusals in `bench stalls`.** Our guess is that a reply which the stall held up arrives after quicker ones, and then counts as the latest.
2. **The Redis ports' goodput in a flood.** The limit [now follows](redis-admission.md) what the loop has just finished, which closes part of the gap.
3. **Three cold nodes on one core** still leave writes uncertain under twelve flooding clients: 58 of 200,000, and 38 with the forecasts. Suspect the 240 ms that a log's queue may stand.
4. **The noisy fleet with a zone dead** (`NoisyFleetTest`), and 256 quiet clients in stalls near capacity (`StalledNodesTest`).
5. **Growing a cluster on one core** still fails requests, nearly all of them increments. With seven cold nodes on one core of a busy machine 1,204 of 7,338 failed, and 2,333 of 8,439 with the forecasts, in one run each.
6. **`bench gray`** needs more runs, and a trace of its failed reads. `bench conditional` and `bench overload` were not run.
7. Judge a store by the replicas that can vote. Beside one that is catching up, a value is still sent to a disk that takes a second.
