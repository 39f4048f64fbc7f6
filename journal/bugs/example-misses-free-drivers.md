# The example found no driver behind 50 busy ones

**Found by** a reader (a model) of the manual.

**Cause.** `Drivers.assign` looked only at each cell's 50 nearest, busy or not.

**Fix.** It doubles that number until it has a driver, or has seen all within reach.

**Test.** `DriversTest.aFreeDriverIsFoundBehindManyBusyOnes`. **Cost.** Where nobody is free, it tries every driver within reach.

The same reader found that ioredis's cluster mode checks certificates against resolved addresses. The page on clients now gives the setting for that.
