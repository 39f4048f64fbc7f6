# With one link between nodes broken, a failed SET stopped its key's conditional writes

**Found by** an independent tester (a model) of the core. [The fix for failed writes](failed-set-undoes-conditional.md) caused it.

**How it showed.** Two nodes could not reach each other, while both reached the third and all clients. After a `SET` ended uncertain, `APPEND` of its key was refused until the link was mended.

**Cause.** A replica forgot a reservation only after its own pull from each peer. The two could not pull from each other, and every quorum has one of them. Nobody was sealed out, since the third heard both.

**Fix.** A replica shows how far it has that proof under the present fence. Whoever has then pulled from it holds all that it had found, and has the proof too. A replica pulls at once when it hears that reservations lapse, even if it has none itself.

**Tests.** `itLapsesThoughALinkBetweenReplicasIsBroken` and `butNotBeforeTheValueHasComeTheLongWayRound` in `FailedWriteScenariosTest`, each with a break in `sim/teeth/reservations.txt`.

**Cost.** Eight bytes in each message between replicas, and one more round of repair at the third replica after a failed write.
