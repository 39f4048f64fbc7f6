# Scripts gave out the same random id twice

**Found by** an independent tester (a model) of the Redis port.

**How it showed.** Of 500,000 ids of 128 bits, each made by one call with `math.random`, 33 were repeats. After `math.randomseed`, the numbers also differed from Valkey's.

**Cause.** Each call seeded the C library's generator anew, with 32 bits.

**Fix.** `random.lua` has a generator with 192 bits of state, filled from all 64 bits of the call's seed. A server's loop never draws one seed twice. After `math.randomseed`, it follows Redis's recurrence instead.

**What lost.** Redis's generator throughout has 2^48 sequences, so ids would repeat after some 20 million calls.
One generator that runs on across scripts would give a script's trial and its real run different numbers. A script that writes one time in ten would then write one time in a hundred.

**Tests.** `ScriptsTest.aCallDrawsTheSameNumbersInEachRunAndEveryBitOfItsSeedCounts` and `aScriptsOwnSeedGivesValkeysNumbersAndEndsWithIt`. `scripts-as-valkey.txt` compares seeds and errors with Valkey.

**Cost.** A draw is now Lua code, and takes about 0.6 µs on a loaded machine. A script that sets a seed gets other numbers than from 0.4.0.
