# A restored folder with a ledger but no `origin` passes for the original

**Found by** a reviewer (a model) of the guarantees, by reading. It was then shown on real processes.

**How it shows.** A backup lacks `origin`, and its files get new times when they are put back. The folder counts as vouched for, and so as a snapshot. That loses writes if a second disk is lost.

**Cause.** `FileLedger.showsRestore` ignores the ledger if `origin` is missing, though its lines show that every file was replaced.

**Open.** No program leaves such a folder: a node writes a ledger only beside a synced `origin`, and 0.4.0's `node adopt` deletes the ledger first. But an operator does.
The changelog of 0.3.0 says to move nodes by deleting `origin` in the copies, and 0.4.0 still takes that as the word that they lack nothing. `ReleasedDataTest` opens 0.4.0's folders in just this way. Such a complete copy can't be told from an old one.

| Option | What it would cost a complete copy |
|---|---|
| Count the folder as copied | A cluster that was moved so serves nothing until `node adopt --force` has run on its folders |
| Count it as [adopted by force](forced-adoption-records-no-loss.md), as happens if its files keep their times | Consumers list everything again, and a standby sees a loss. An old copy still loses its writes, though the loss is recorded |

The first is the cure, for stores of format 5 or later. 0.3.0 can't open those, so its own step keeps working. It needs a release that says that deleting `origin` no longer vouches for a copy.

**Test.** `FileLedgerTest.aBackupWithoutItsOriginWhoseFilesGetNewTimes`, which is expected to fail.
