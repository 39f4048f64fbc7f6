# `INCRBYFLOAT` on a stored `inf` gave another error than Redis

**Found by** an independent tester (a model) of the clients.

**How it showed.** The reply was "value is not a valid float". Redis says "increment would produce NaN or Infinity".

**Cause.** Only the amount was checked for infinity, not the stored value.

**Fix.** `Commands` answers that such a sum is out of range. It costs nothing.

**Test.** `ChangeTest.aSumWithAStoredInfinityIsOutOfRangeAsInRedis`.
