# A proposer that is briefly late gets a rival

**Fixed** for a silence that is shorter than a round.

**Found by** a developer (a model), who traced [the planned changes](../planned-changes.md) of `lifecycle`.

**How it showed.** Once [confirmations](late-confirmations-miss-rounds.md) were awaited, all 18 requests that took over 0.8 s had been outbid. No node had failed.
In that minute coordinators turned to another replica 178 times. In 157 of them the first had only been silent, for about 50 ms.

**Cause.** Coordinators judged a proposer by the thresholds of reads, for which another replica costs nothing. But the key's other coordinators stay with the first proposer.
The two then void each other's rounds, and each loser waits 150 to 300 ms.

**Fix.** A coordinator bears a silence for as long as its conditional requests have lately taken, up to a quarter of the timeout (`HandOver.bears`).
In the next two runs 1 and 5 such requests had been outbid, and coordinators turned away 52 and 53 times.

**Attempt that failed.** Passing over a silent replica only after 50 ms. The request was sent to it and taken back 8 ms later, by the rule for dead replicas. A fixed wait would also slow every takeover where rounds are quick.

**Test.** `LateLoopsTest.aProposerThatIsLateByLessThanARoundGetsNoRival`.

**Cost.** Where rounds take over 16 ms, a proposer that freezes is left up to one round later. One whose connections close is left at once, as before.
