# A script that was stopped left its transaction half applied

**Found by** an independent tester (a model) of the Redis port.

**How it showed.** In one transaction, a script copied a value to a second key, and `DEL` removed it. The script was turned down, and the delete was applied.

**Cause.** A stopped script answered as one that merely changes nothing. Only a refused one took its transaction along.

**Fix.** It has the status `STOPPED`, whichever limit it met. That voids its transaction, which answers `EXECABORT` with the cause. Release 0.4.0 reads the voided request as refused.

**Test.** `ScriptsTest.soDoesOneThatIsStopped`.

**Cost.** A stopped script that shared a request with its pipeline runs once more, alone.
