# Full disks refuse every delete while an image is written (open)

**Found by** an independent tester (a model), on release 0.5.0.

**How it shows.** Three nodes held 300,000 keys of 1,000 bytes, and another program filled their disks. After a minute of 2,000 deletes a second, every delete was refused as busy, for up to 40 s at a time.

**Cause,** by reading. On a full disk, each flush takes blank files. When few are left, `Runs.flush` writes an image of every key, and the log gets no new file until that has ended and the old runs are blank again. Both steps are paced. The room for deletes between two images has a cap, while the wait grows with the image.

No fix has been tried.

**Test.** `UpkeepDebtTest.fullDisksGoOnTakingDeletes`, which is expected to fail.
