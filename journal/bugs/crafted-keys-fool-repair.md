# Crafted keys hid a missed write from routine repair

The fix below has been replaced by [a salt for each comparison](../repair-digests.md).

**Found by** a developer (a model), by reading.

**How it showed.** Two copies had each missed one of two keys, written in the same version. They stayed different for good, so each write stayed on fewer disks than `status` claimed, and cursors, on which purging rests, had passed it.

**Cause.** Repair [compared fingerprints](../routine-repair.md) and moved its cursor on a match. A fingerprint was a sum of hashes with no secret, and eight chosen bytes make komihash ignore the next eight.

**Fix.** Repair always lists what has changed. The fingerprint and its message are gone.

| Other cure | Why not |
|---|---|
| A stronger hash | A sum of unkeyed hashes can be made to collide with enough keys, whatever the hash |
| A keyed hash | It needs a secret that replicas share, that clients never see, and that survives restores and replaced disks. It would be the way to win the speed back |
| A salt for each comparison | Both ends would walk their changes, as a listing does |

**Test.** `RepairTest.keysThatWereCraftedToCollideHideNoMissedWrite`, which fails without the fix.

**Cost.** Each write is listed six times again. When fingerprints came in, that was measured at 4 to 5% of a node's CPU. It was not measured again. The rescan, twice a day, now always lists every key. One message left the wire protocol.
