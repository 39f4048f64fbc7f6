# A documented call of 0.3.0 stopped compiling, with no step in the changelog

**Found by** an independent tester (a model) of upgrades.

## How it showed

`operations().scan(cursor, count, deadline, outcome)` compiled against 0.3.0, and not against 0.4.0.

## Cause

The method had gained a parameter, and nothing compared one release's Java API with the next.

## Fix

The short form is back, since few callers scan in order to delete. The changelog of 0.4.0 now names that parameter, and the settings' `interpreter`. Nothing else was tried.

## Test

`JavaApiIT` calls the short form. It also has japicmp compare every type that the previous release's manual names, and fails for each break that the changelog's newest section doesn't name.

## Cost

One more library for the tests.
