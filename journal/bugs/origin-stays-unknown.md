# A folder's `origin` stayed unknown for good

**Found by** an independent tester (a model) of the fixes to the tools.

**How it showed.** An old copy of such a folder passed for the original, [as before there was an `origin`](old-copy-unnoticed.md).

**Cause.** On a file system without times of creation, the file says 0. That matched any time, and the file was made anew only if it didn't match. So it still said 0 after a move
to a file system that has such times.

**Fix.** Only equal times match. Such a folder counts as the copy that it is, and then gets a real time.

**Test.** `OriginTest`.

**Cost.** A folder also counts as a copy, once, if its times of creation become visible or hidden, as when a sandbox starts to allow `statx`.
