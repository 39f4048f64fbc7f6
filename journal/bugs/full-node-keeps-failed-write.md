# A full node that was left out brought a failed write back

*Its two copies of the rule are superseded by [one check](../one-way-in.md).*

**Found by** a sweep: conditional seed 28214068 at 2fbeb61 was not linearizable. An independent tester (a model) of the first fix found the same in the healing of damaged values, on real processes.

**How it showed.** C was full and sealed out. A put or delete reached only A, and failed. C copied it, to make room, and went down. A lost its disk and was rebuilt from B, and a conditional write of the key was acknowledged.
When C returned, the failed write outranked that one. On real processes, 13 of 18 acknowledged `APPEND`s were lost so, and none of 40 with the fix.

**Cause.** A sealed pair lets a reservation lapse, or forgets it at a start, without asking the third, which takes no store under their fence. But [an earlier fix](full-node-misses-deletes.md) had let it copy
deletes and smaller values from one of them.

**Fix.** It copies only versions that the other of the pair has reached too (`SecondCopies`). The rest wait for a later pass. The same goes for a newer version in place of a damaged value (`Healing`).

| Other cure | Why not |
|---|---|
| A disk that is rebuilt under a seal takes every key for reserved | It refuses conditional writes until the third is back, and misses an old copy that nobody notices |
| Ask the other before fetching the values | Built first. A tester showed that a distant node then takes no key that is rewritten within a round trip |
| A node that is left out copies nothing | It would stay full for ever |

**Tests.** `LapsedWriteScenariosTest.aFullNodeThatIsLeftOutTakesNoFailedPutFromOneOfThePair` and the four after it, and two breaks in `sim/teeth/reservations.txt`.

**Cost.** One more call for each batch that frees something. A full node gains no room while either of the pair is out of reach.
