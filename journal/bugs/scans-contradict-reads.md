# A scan said what a later read went back on

**Found by** independent testers (models) of the core.

**How it showed.** `KEYS` left out a key as expired, and `GET` then returned it, when the links between nodes turned slow. And `KEYS` left out a key that had been renewed in time,
when one of its two replicas had missed the renewal and answered late. `SCAN`, `DBSIZE`, `FLUSHDB` and `backup` use the same listing.

## Cause

A listing compared only whether its two replicas called a key live. A replica called an expired value dead without writing its tombstone, so the verdict could be undone.
And the versions were ignored, though the third replica may hold one between the two that says otherwise.

## Fix

A listing answers for a key only if both replicas hold the same version, and neither is unsure. A replica is unsure of a value whose time may have come, and of an expiry that a round may still undo.
Every other key is read, which writes tombstones and write-backs first. So a scan no longer has rules of its own for expiry or for pins.

## Tests

`ScanScenariosTest`. Besides the two cases, it shows a failed delete and a failed write that a scan showed and a read then took back. All four failed before the fix.

## Cost

One read for each key that the two replicas hold at different versions, or that has expired and is not swept yet. That includes tombstones that one of them has purged.
