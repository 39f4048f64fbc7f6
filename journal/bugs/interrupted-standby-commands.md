# `rejoin` could not be run again after an interruption, and `switch` then gave a false time

**Found by** an independent tester (a model). Release 0.5.0 has both.

**How it showed.** A `rejoin` that was stopped after it had saved its file refused that file in its next run, though the manual says to run it again. A second `switch` understated how long writes had stopped.

**Cause.** `rejoin` refused any file that existed, since that may hold the only copy of other writes. `switch` counted from its own start.

**Fix.** `rejoin` reads the changes again, and goes on if the file has the same lines. It still replaces nothing. `switch` gives a time only if the source took writes as it began.

**Test.** `ChangesFileTest`. The wording of `switch` has none.

**Cost.** A file of other contents is refused only after the changes have been read. So is the earlier run's, if a key has expired since.
