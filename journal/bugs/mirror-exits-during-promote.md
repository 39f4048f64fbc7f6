# The mirror left in the middle of a promotion, and both clusters took writes

**Found by** an independent tester (a model), on real processes. Release 0.5.0 has it.

**How it showed.** The source froze, and `promote` stalled for 4 s after its claim. The mirror exited with "another mirror or command has taken the standby over", and nobody closed the source when it returned.
Without a stall it happened in 1 of 9 failovers over a link of 150 ms.

**Cause.** A promotion claims the standby, and then opens it. A mirror that looked in between took the claim for another mirror's. A starting mirror whose own claim a promotion overtook left in the same way.

**Fix.** A mirror that can't hold the standby always ends through `Mirror.giveWay`. If the standby was promoted, it closes a lost source. If it is only claimed for that, the mirror stays for as long as the source is silent.

| Option | Verdict |
|---|---|
| Wait until the promotion ends | One that was killed or refused never does. The mirror would then copy nothing, and not exit to be restarted |
| Claim the standby back | Every later claim looks like a promotion's, so two mirrors would take it from each other for ever |

**Tests.** `StoppedPromotionScenariosTest`, and the breaks in `sim/teeth/stopped-promotions.txt`.

**Cost.** None while the source answers. After a promotion that was given up, a mirror that another has replaced exits only once the source answers.
