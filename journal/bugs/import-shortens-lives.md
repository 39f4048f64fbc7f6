# Keys imported from a stalling Redis expired early

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** While another client held Redis up for 5 s, imported keys lost 5 s of their lives.

**Cause.** The clock was read before `PTTL` was sent, so the wait was taken off twice: by Redis, and by `import`.

**Fix.** It is read once the replies have come.

**Test.** `ImportIT.aSourceThatStallsShortensNoLife`.

**Cost.** A key may also outlive its original by the time that its batch took to read.
