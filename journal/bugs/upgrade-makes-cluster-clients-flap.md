# During the upgrade from 0.4.0, cluster clients move to and fro (open)

**Found by** an independent tester (a model) of [the fix that ended the wait for warmth](nodes-disagree-on-slots.md), which caused it.

**How it showed.** With two of three nodes upgraded, their `CLUSTER SLOTS` differed for 19 and 29 s. One of 25 ioredis clients moved eight times. In the two runs, six `INCR`s were reordered and six transactions lost their `WATCH`. With all nodes new, no client moved.

**Cause.** A node of 0.4.0 still leaves a returning node out until it is warm, and a new one does not.

**Fix.** None yet. The new rule belongs behind a cluster version. It was kept meanwhile, since the old disagreement could follow any restart, and this one ends with the upgrade.

**Test.** None.
