# An import left out a small sorted set as too large

**Found by** an independent tester (a model) of the operator's tools, on real processes.

## How it showed

A sorted set of 2.5 million members was trimmed to 100. `import` said that it was over 1 MiB.

## Cause

Whatever took over 16 MiB of the source's memory counted as too large. Redis keeps a collection's old table until later commands have rehashed it.

## Fix

Memory only makes a collection suspect. It is then scanned in pieces, and is too large once 4 MiB have really come. Otherwise it is read whole, like any other. Reading it whole at once was not tried, since it might hold gigabytes.

## Test

`ImportIT.aCollectionIsJudgedByItsMembersAndNotByItsMemory`, which failed before.

## Cost

About 4 MiB are read from each collection that is too large in bytes but not in members, or more if single members are larger.
