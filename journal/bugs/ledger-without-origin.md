# A restored folder with a ledger but no `origin` passed for the original

**Found by** a reviewer (a model) of the guarantees, by reading. It was then shown on real processes.

**How it shows.** A backup lacks `origin`, and its files get new times when they are put back. The folder counts as vouched for, and so as a snapshot. That loses writes if a second disk is lost.

**Cause.** `FileLedger.showsRestore` ignored the ledger if `origin` is missing, though its lines show that every file was replaced.

**Options.** No program leaves such a folder: a node writes a ledger only beside a synced `origin`, and 0.4.0's `node adopt` deletes the ledger first. But an operator does.
The changelog of 0.3.0 says to move nodes by deleting `origin` in the copies, and 0.4.0 still takes that as the word that they lack nothing. Such a complete copy can't be told from an old one.

| Option | What it would cost a complete copy |
|---|---|
| Count the folder as copied | A cluster that was moved so serves nothing until `node adopt --force` has run on its folders |
| Count it as [adopted by force](forced-adoption-records-no-loss.md), as happens if its files keep their times | Consumers list everything again, and a standby sees a loss. An old copy still loses its writes, though the loss is recorded |

**Fix.** The first: a ledger without an `origin` shows a copy. A start now empties the ledger and doesn't delete it, so the rule also covers a power cut that [takes both names](rename-loses-both-names.md) of a new `origin`.
0.3.0's folders have no ledger, and 0.4.0's `node adopt` deletes it, so both of those still pass.

**Cost.** Deleting `origin` no longer vouches for a copy. `node adopt --force` does.

**Tests.** `FileLedgerTest.aBackupWithoutItsOriginIsACopyThoughItsFilesGetNewTimes`, which failed before, and `aCopyStaysOneIfAPowerCutTakesBothNamesOfItsNewOrigin`.
