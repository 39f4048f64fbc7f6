# A slow backup without a name listed a partition for ever

**Found by** an independent tester (a model) of the feed.

**How it showed.** Beside deletes, a listing that took over a minute was overtaken by a purge, and began again each time.

**Cause.** A key that it had given may have been deleted and purged since, so the listing was thrown away. But a backup or `--once` owes only the deletes from before its start, and a listing that it began itself has none of those keys.

**Fix.** Such a listing goes on through purges (`Pass.outlastPurges`). Its cursor keeps the era in which it began, so the next run is told to list again, and misses no delete. A resumed listing begins again once.

**Tests.** In `OutrunFeedScenariosTest`: `itEndsWithoutANameThoughEachPageOutlastsAPurge` and `theNextRunHearsOfADeleteThatWasPurgedBehindAListing`.

**Cost.** The next incremental backup copies those partitions in full, as it already did without a name.

## A consumer that follows has no such cure

It is owed every delete. While it spends a minute on a batch, either a key that it holds is deleted and purged, or another key is. The nodes then know only that something was purged, so it must list again.
To tell more they would have to keep deletes for it. That is what a name does. It costs the nodes memory, so a mere reader can't ask for it.

**Checked** by a checker (a model) who did not write it. It is sound that the nodes can't say which key went, so the `relist` must come. It does not follow that the listing must be thrown away.
Today such a follower may never get a partition's later keys. Left to try: let it finish, as a backup does, and then list again. A reader that kept the keys which it had given in that listing could also find the deletes itself.
