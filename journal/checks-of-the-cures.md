# What testers and seeds found in the cures of 0.4.0

Every cure had passed its own scenarios, its breaks and at least 4,000 new seeds. Independent testers (models) then read the new code and aimed at it on real processes.
They found ten ways to lose a write or get a wrong answer, and the seeds two more. So a cure's own tests say little, and a fix of a cure needs a tester as much as the cure did.

| Found | Where it came from | Now |
|---|---|---|
| Deleted keys came back through a newcomer's sift | Purging during moves | [Fixed](bugs/sifted-newcomer.md) |
| A newcomer kept a failed write, which undid `SET NX` | Lapsing during moves | [Fixed](bugs/sifted-newcomer.md) |
| A wiped member gave a removed pair its majority | The lease | [Fixed](lease.md), but for two cases in the known issues |
| So did a node that joined during a split | The lease | [Fixed](lease.md) |
| An idle shard hides a snapshot of any age | Older, and called incurable | Open. [Idle logs should append a record now and then](accepting-a-snapshot.md#left-open) |
| A TLS close dropped writes | The rule for closed connections | [Fixed](closed-connections.md) |
| Connections made during a pause escaped the 2 s | The same | Fixed |
| A close behind a long pipeline went unseen | The same | Fixed, at the third try |
| PHP clients took a refusal for success | The first try | Fixed |
| A closed client's `MSET` or `FLUSHDB` ran | The second try | Fixed |
| `accept-loss` left a removed partner's copy unused (a seed) | Doubting a saved seal | [Fixed](accepting-a-snapshot.md) |
| A deleted key came back from that copy (a seed) | That fix | Fixed |

PHP clients also take the cut-off error of a slow `KEYS` for an empty list, as they would have in 0.3.0. Dropping the early byte cures that, but a walk would then run on for a client that has gone.

## Seeds that are not explained

Both are at 1323357f, among 65,000 seeds from 61,000,000. Neither gave a wrong answer, and neither has a test.

- **61209521 `--membership`.** After losses beyond the fault model and old control folders, two members hold the operator's order and still wait. The copy that they must take in is on a removed node that runs on. The operator repeated `accept-loss` 18 times.
- **61302935 with both options.** A was wiped and got an old control folder, and 100 ms later the simulator took B's log too. The partition rightly waits for an operator. Probably the simulator took A for whole because that folder named no partitions. If so, `status` may do the same.

Later, at ab0c4742, no seed failed among 20,000 in each of the four modes, from 62,000,000, 62,100,000 (`--conditional`), 62,200,000 (`--membership`) and 62,300,000 (both).

## Leads, from reading

- A split between the confirmation and the commit of a disk number or a zone. A joint majority of both maps would cover it.
- If a disk that `accept-loss` took in really was a snapshot, a key that its partner purged can return. `node adopt --force` on an old copy records no loss.
- A member that restarts more often than a sift takes keeps a move from ending.
- The random faults don't find the first row above. Only its scenario guards it.
- `Mishaps` excuses a restarted partner that wrongly calls itself bad.

## A test that hung

`LimitsTest.aClientThatWaitsForReplicasIsNotClosedForThoseThatDoNotRead` once waited for ever for a client to be closed. One is closed only while others wait for memory, and on a slow machine those can all be refused first.
A patience of 20 ms shows the hang. The test now sets it to an hour, and has a timeout.
