# A key whose life was extended is absent from a standby (open)

**Found by** the developer (a model) of the standby, who listed it as a limit.

**Cause.** The standby expires the value by its own clocks, before the mirror has brought the extension.

**Fix.** None yet. It was first judged a stale read like any other, but the key was never absent at the source. A standby could refuse a key whose expiry is after the mirror's checkpoint.
A promotion makes nothing worse of it: the extension counts as a write that was not mirrored.

**Test.** `StandbyScenariosTest.aKeyWhoseLifeIsExtendedStaysInTheStandby` is expected to fail.
