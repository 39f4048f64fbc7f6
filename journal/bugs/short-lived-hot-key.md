# Reads of a hot key with a very short life are slow or refused (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** With no fault, sixteen connections repeated `SET key value PX 1`. Reads took about 0.3 s, and 8 of 277 were refused.

**Cause.** A read waits for the expiry to be proven, and then starts over. By then it finds a newer value, whose expiry is unproven.

**Fix.** None yet. The replica could hold the read until the proof comes.

**Test.** `ExpiringKeysTest` is expected to fail.
