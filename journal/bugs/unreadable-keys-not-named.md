# Nothing named the keys that no node could read

**Found by** a developer (a model), from a lead that such a value leaves all three nodes unready with no way out.

**How it showed.** A value that is damaged on all three nodes keeps each from being whole, so `/ready` fails and no node is safe to stop. Writing or deleting the key ends that, and `status` said so. But the scrub finds values that nobody reads, and only a read of every key could show which they were.

**Cause.** Healing kept only the nodes that it had asked. It also judged only values that were proved lost, so one that failed with read errors on all three was said to heal by itself.

**Fix.** Healing keeps the first 100 keys that no member could send, and `status` names them. They travel with the hot keys, so the HTTP port does not show them. The nodes stay unready until the keys are settled: a disk may yet be mended, and to give up a value unasked would break R11.

**Test.** `HealthScenariosTest.keysThatNoNodeCanReadAreNamedAndDeletingJustThoseIsEnough`. Read errors on all three have no test.

A `"` in a key was printed as it is, inside the quotes. It is now `\x22`, for hot keys too (`FiguresTest`).

**Cost.** None in speed or format.

**What is left.** From reading: a conditional write's record that is lost on all three nodes while its round is open is not named, and no round can close it.
