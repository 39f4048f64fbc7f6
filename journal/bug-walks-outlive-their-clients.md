# `KEYS` of clients that have closed keep others out (open)

**Found by** an independent tester (a model) of the fixes for floods.

**How it shows.** 4,500 clients each sent `KEYS`, timed out and closed. A minute later, 196 of 200 pipelined `GET`s were still refused.

**Cause.** A client that has only sent its FIN may still read, and a walk sends nothing that would draw a reset. So each walk goes on, a few steps at a time, and holds its share of the loop's work until it ends.

**Cures, not yet tried.** Refuse a walk whose client seems gone, as writes are, or let in only as many walks as can take steps.

**Test.** `KeyspaceTest.aWalkEndsOnceItsClientHasClosed`, expected to fail.
