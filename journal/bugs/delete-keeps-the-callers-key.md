# A delete's release could name another key

**Found by** an independent tester (a model), by reading. It was shown only in simulation.

**How it showed.** A delete was refused, its caller reused the key's array, and a link then broke. The release that was sent again named the new contents of the array.

**Cause.** A release is kept for seconds after its write has ended. A put has its own copy of the key, and a delete had the caller's. A release also names its writer, so no other
write's reservation could end. But the delete's own could be left, and hold up the key's conditional writes until it lapsed.

**Fix.** A delete copies its key too.

**Test.** `BetweenStepsTest.aDeletesLateReleaseNamesItsKeyThoughTheCallerHasReusedTheArray`.

**Cost.** One small copy for each delete.
