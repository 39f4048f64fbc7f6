# A node that vanishes from service discovery raises no alert (open)

**Found by** an independent tester (a model).

**How it shows.** One of three nodes was killed, and its target was taken from Prometheus, as Kubernetes does with an evicted pod. No alert was even pending after 75 s, while `status` said that no partition had three whole copies.

**Cause,** by reading. Both rules about dead nodes test `up == 0`, and a target that is gone has no `up` at all. The survivors export no figure for silent peers.

No fix has been tried.

**Test.** None. Only Prometheus can run the rules.
