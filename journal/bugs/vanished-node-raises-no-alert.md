# A node that vanishes from service discovery raised no alert

**Found by** an independent tester (a model).

**How it showed.** One of three nodes was killed, and its target was taken from Prometheus, as Kubernetes does with an evicted pod. No alert was even pending after 75 s, while `status` said that no partition had three whole copies.

**Cause.** Both rules about dead nodes test `up == 0`, and a target that is gone has no `up` at all. The survivors exported no figure for silent peers.

**Fix.** Each node exports `peers_silent`, and `SteadytailNodeMissed` goes by that while no target is down. It also covers a node that Prometheus reaches and its peers don't.

**Cost.** None in speed. Users must load the new rules.

**Test.** `ObserverTest.anAlertGoesByThePeersThatANodeMisses`. Only Prometheus can run the rule, which the tester's script does.
