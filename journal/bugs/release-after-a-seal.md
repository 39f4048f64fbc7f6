# A write that is refused during a seal holds up its key's conditional writes (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** One node was killed, and a second paused before the seal. Some keys whose `SET` had been refused then refused `INCR` until the dead node was back. No message was lost.

**Cause.** The seal strands the write's reservation, and `Reservations.release` ends only open ones.

**Fix.** None yet. A release could end a stranded reservation too, but the partner may have copied it.

**Test.** `LateReleaseScenariosTest` has a case that is expected to fail.
