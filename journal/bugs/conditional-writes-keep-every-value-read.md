# Conditional writes kept the values that they had read, and filled the heap

**Found by** an independent tester (a model) of the Java client. The same mistake in reads of several keys came from reading the code.

**How it showed.** A client with 192 MiB removed a small field from each of 1,000 hashes of 300 KB, and ran out of memory. Reads are quicker than rounds, so all the values were live at once.

**Cause.** Nothing counted a value once its read had ended. It stayed reachable in four places: in the request until its round ended, in the queue of long trials, in the answers that
wait for a check of doubt, and in a read of several keys until their versions had been read again.

**Fix.** Only the read's listener has the value, and answers keep only what their commands return. What must be kept is counted in `KeptValues`, up to 32 MiB a loop. A write that finds no room
goes to its replica untried, since a trial only saves a round. A read of several keys drops its values, waits for room and reads again. Refusing them would have failed bursts that worked before.

**Test.** `BetweenStepsTest` follows each value with a weak reference. Without the fix, all 5 or 10 MB stayed live against a bound of 1 MB.

**Cost.** Past the bound, a write that changes nothing takes a round, and a read of several keys may read them twice.
