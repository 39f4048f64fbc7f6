# Reads of a hot key with a very short life were slow or refused

**Found by** an independent tester (a model), on real processes.

**How it showed.** With no fault, sixteen connections repeated `SET key value PX 1`. Reads took about 0.3 s, and 8 of 277 were refused.

**Cause.** A replica stored the expired value's tombstone, waited for the commit, and looked the key up again. That commit had also brought the next value, whose expiry was not yet proven. So the read started over, again and again.

**Fix.** If the commit brings such a successor, the replica sends the vote that it would have cast without it: the tombstone (`Expiring`). That is an old vote, cast after the read began, which the network could have delayed as well.
It does not while a record of the key is on its way to the disk, since that may be a pin which it has acknowledged.

**What failed.** Holding the read at the replica until the proof came. The proof was seldom what was missing, since the writers ask for it all the time, and reads were still refused.

**Tests.** `ExpiringKeysTest`, `PinScenariosTest.norDoesOneWhosePinAndNextValueWaitForOneSync`, and two breaks in `sim/teeth/clocks.txt`.

**Cost.** None that was measured. Such a read still takes a commit or several, since two replicas must show the same tombstone.
