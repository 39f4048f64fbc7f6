# One caller's guard dropped another caller's write

**Found by** an independent tester (a model) of the Java client.

**How it showed.** One call had a hand-made `IfUnchanged` whose count reached past its own commands. A `getAndPut` of the same key that overlapped it returned as usual, and was not saved, 100 times of 100.

**Cause.** `SharedChanges` joins its callers' commands into one list, and a failed guard aborted the next caller's too.

**Fix.** `Share.confined` cuts each guard at its caller's last command, before anything is joined. Rejecting such a count would have broken programs that mean "all the rest".

**Test.** `SharingTest.sharingNeverShowsInTheAnswers` compares each caller's outcome in a random crowd with its outcome alone.

**Cost.** A copy of each caller's list.
