# A get or put of a hot key outlived its timeout

**Found by** an independent tester (a model) of the Java client.

**How it showed.** With eight slow calls of a key under way, the second of two calls with a timeout of 10 ms took 7.8 s.

**Cause.** A caller waits without a timer if an operation under way must end by the caller's deadline. That was judged by the deadline of the
operation last started, even once it had ended.

**Fix.** `UnderWay`, which shared reads and puts both use, trusts that deadline only while its operation runs.

**Tests.** `SharedReadsTest.aHurriedReadThatHasEndedMakesNobodyWait`, and the same in `SharedPutsTest`.

**Cost.** None. Each extra operation replaces one that has ended.
