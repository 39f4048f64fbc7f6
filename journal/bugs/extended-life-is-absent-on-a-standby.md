# A key whose life was extended was absent from a standby

**Found by** the developer (a model) of the standby, who listed it as a limit. A checker (a model) saw that it is no stale read, since the key was never absent at the source.

**Cause.** The standby expired the value by its own clocks, before the mirror had brought the extension.

**Fix.** The value may be past its expiry, and "absent" may never have been true, so only a refusal is sure to be right. A standby's replicas sweep nothing, and refuse a read of a key whose time is up (`Expiring.awaitsMirror`).
The feed gives each expiry as a delete, so the mirror ends the doubt either way. So does a promotion, which counts the extension as a write that was not mirrored.

**Dropped,** on paper: to compare the expiry with the mirror's checkpoint. That is a key of another partition, and comes no sooner than the delete.

**Tests.** `StandbyExpiryScenariosTest`.

**Cost.** Reads of a key that really has expired are refused for the mirror's lag, or until the promotion if the source is lost. A scan that meets one fails, so where keys expire all the time, a standby's `DBSIZE` seldom succeeds. Expired values take room while no mirror runs.

## Still open: backups and feeds of a standby

**Tried:** to refuse background reads too. A backup of a standby whose source is lost then never ends (`aStandbyWhoseSourceIsLostCanBeBackedUp`), and that is how the last copies are saved.
So those reads still expire the key, as does a mirror that is about to replace it. Other readers are refused until that tombstone is purged. If the mirror is away for those two minutes, they then find the key absent.
`aBackupOfTheStandbyDoesNotEndALifeForOtherReaders` is expected to fail. Left to try: let the feed give such a value with its expiry, without a read.
