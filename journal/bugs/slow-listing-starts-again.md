# A slow backup without a name listed a partition for ever

**Found by** an independent tester (a model) of the feed.

**How it showed.** Beside deletes, a listing that took over a minute was overtaken by a purge, and began again each time.

**Cause.** A key that it had given may have been deleted and purged since, so the listing was thrown away. But a backup or `--once` owes only the deletes from before its start, and a listing that it began itself has none of those keys.

**Fix.** Such a listing goes on through purges (`Pass.outlastPurges`). Its cursor keeps the era in which it began, so the next run is told to list again, and misses no delete. A resumed listing begins again once.

**Tests.** In `OutrunFeedScenariosTest`: `itEndsWithoutANameThoughEachPageOutlastsAPurge` and `theNextRunHearsOfADeleteThatWasPurgedBehindAListing`.

**Cost.** The next incremental backup copies those partitions in full, as it already did without a name.

## A consumer that follows

It is owed every delete. While it spends a minute on a batch, either a key that it holds is deleted and purged, or another key is. The nodes then know only that something was purged, so the `relist` must come.
To tell more they would have to keep deletes for it. That is what a name does.

At first this was taken to mean that it has no cure. A checker (a model) saw that the listing need not be thrown away, and that such a follower might never get a partition's later keys.

**Fix.** Every reader now finishes a listing that it began. A follower's next pass then finds its cursor overtaken, and lists again, with fewer partitions at once. It counts as caught up only after a listing that no purge overtook.

**Failed at first.** A partition that had waited for its turn was overtaken before its first key, and so never caught up. Such a listing now begins afresh (`Track.putOff`). Its era can't just be moved on in silence, since a mirror looks for stray keys at the `relist`.

**Tests.** `OutrunFeedScenariosTest.aFollowerWithoutANameGetsEveryKeyAndThenHearsOfWhatWasPurged`. `CrowdedFeedScenariosTest.aListingThatPurgesKeepOvertakingTakesFewerPartitionsAtOnce` now waits until every partition has caught up, which a `listed` no longer shows.

**Cost.** A follower hears of a purged delete only once its listing has ended. While one partition takes it over a minute beside deletes, it still lists again and again.
