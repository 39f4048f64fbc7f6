# Debts: accepted writes pay for their upkeep

**Verdict.** Each kind of upkeep is stated as a share of a bound. From a quarter of it the work gets more of the loop and more steps at once, and writes are refused only if that fails. [The manual](../docs/internals/scheduler.md#debts) has the rules.
The commit is "Give each debt's work the share that it needs near its bound".

| Change | Its own gain |
|---|---|
| All of them, before [pulls became cheaper](pulls-that-end.md) | On three saturated nodes, none of 826,900 old keys was left and none was refused. The tester had seen 95 to 100% left, and over 300,000 refused |
| A late loop makes up the time that slices waited | On a model with turns of 8 ms, a sweep stays within its bound and nothing is refused. Without it, that fails (`DebtTest`) |
| More rounds of repair at once | 512 partitions on turns of 10 ms keep every debt within its bound (`UpkeepDebtTest`) |
| Larger slices of a sweep | One partition on slow disks goes from about 500 keys a second to nearly the 2,000 that expire, and levels off 13 s behind (the simulator) |
| A small write is charged an eighth of an operation | Where the disk seemed to allow 50 writes a second, the sweep's lag fell from 3.6 s and growing to under 0.8 s (the simulator) |
| Refusing values | On the model, writes that outrun a full share level off under three times the bound. No real run has got that far |

**Its cost has not been measured by itself.** With other changes, [`lost` had about the same tail and CPU](figures-of-the-debts-and-rebuilds.md#a-lost-node). Below a quarter of every bound, only the charge for small writes and the pace of purges differ.

## The problem

Testers found [expired keys that stayed](bugs/busy-nodes-keep-expired-keys.md), [late seals](bugs/busy-pair-seals-late.md) and [a purge that refused writes](bugs/purge-floods-the-log.md).
Floors were meant to prevent the first two, but a floor only permits work. Three other things held it back on a loop with long turns:

- Slices got 200 µs of each turn, and compaction's pause ended its turn after one slice.
- A floor saves only 4 ms of tokens, so most of a long turn's were lost.
- A round of repair, and a slice of a sweep, each wait for several turns. Eight rounds at a time can't cover 2,048 partitions then.

So the work was short of turns rather than of CPU. With the change, three nodes of one core served 250,000 to 295,000 reads and 8,000 expiring writes a second. Their slices took 3 to 4% of the loop.
Repair settled at 30 to 40% of its bound, expiry at 18 to 29%, and purging swung between 0 and 38%.

## Options that were set aside

None of these was built, so they lost by argument.

| Option | Why not |
|---|---|
| Longer turns for all slices | A rebuild and ordinary cleaning would stop giving way to a late loop, which [the tail needs](hot-loops.md). For that reason repair's copies don't make up their time either |
| Refuse writes by a debt's age | A slow link makes rounds late at any rate of writes, and refusing them would cure nothing |
| Refuse by size alone | A mass expiry, or the end of a pause of compaction, would refuse writes while the debt shrank. `DebtTest` fails with that rule |
| Measure a purge by its oldest tombstone | A calm node reaches the promised four minutes in every cycle, since two eras must pass. Only the wait for pulls and removals can be shortened |
| One rule of refusal for cleaning too | Its debt leaps after a mass delete, and `CleaningDebt` already tells that from a flood. It now states its debt in the same form |

## Wrong guesses

- **"A sweep is behind until it finds nothing left."** A busy partition that was gaining on its keys never found that, and passed its bound while its oldest key was 3 s late. The age is now that key's.
- **"Each slice that writes costs an operation."** Thousands of sweeps of a few keys share a few commits. Near a disk's limit they starved, and purges waited in line behind them.

## What it leaves

- Work gets more in proportion to its debt, so a saturated node settles at a lag, not at none.
- A round of repair that fails counts as ended. A pull that always fails shows only in the debt of purging.
- One partition's long pull or purge can pass the bound in age while it makes progress.
- Images raise their work's share, but refuse no write.
