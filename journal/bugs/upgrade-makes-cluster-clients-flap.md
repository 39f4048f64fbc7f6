# During the upgrade from 0.4.0, cluster clients moved to and fro

**Found by** an independent tester (a model) of [the fix that ended the wait for warmth](nodes-disagree-on-slots.md), which caused it.

**How it showed.** With two of three nodes upgraded, their `CLUSTER SLOTS` differed for 19 and 29 s. One of 25 ioredis clients moved eight times. In the two runs, six `INCR`s were reordered and six transactions lost their `WATCH`. With all nodes new, no client moved.

**Cause.** A node of 0.4.0 leaves a returning node out until it is warm, and a new one did not. A new one also left ioredis on the node that it was connected to, from where an old one would move it.

**Fix.** Both new rules wait for cluster version 4. Until then `Absences` follows `WaitForWarmth`, which is the rule of 0.4.0. That class goes when version 3 does.

**Tests.** `SlotsDuringUpgradeTest`. Three real nodes were also rolled from 0.4.0 under load, and each was asked for its slots about 300 times in the 35 s after a restart.

| Rounds of questions in which they differed | First node upgraded | Second |
|---|---|---|
| Before | 102 | 87 |
| After | 1 | 1 |

That run had no ioredis clients.

**Cost.** Until `upgrade finish`, cluster clients are treated as 0.4.0 treats them, with its faults: an ioredis client moves back once to a node that has warmed up.
