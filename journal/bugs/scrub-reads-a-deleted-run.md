# A sound disk counted errors when descriptors were few

**Found by** an independent tester (a model), with a limit of 400 descriptors. The log said "No such file or directory".

**Cause.** The scrub reads a run slowly, and went on after a merge had deleted it. That works while the file stays open. With few descriptors an idle file is closed, and opened again by its name.
This comes from reading and from the test. A run of 50 s on real processes did not show the message again.

**Fix.** The scrub leaves a run as soon as it is merged away.

**Test.** `FewDescriptorsTest`.

**Cost.** None.
