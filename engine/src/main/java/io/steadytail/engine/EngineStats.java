package io.steadytail.engine;

/**
 * One store's sizes now, and its counts since it opened.
 *
 * @param liveBytes the keys and values held
 * @param diskBytes every file
 * @param garbageBytes log past the size at which cleaning rests; with the runs, it is the debt
 * @param tailBytes log that a restart would replay
 * @param indexShare how much of its budget the index uses; from 1, new keys are refused
 * @param ingestedBytes keys and values accepted
 * @param writtenBytes everything written to the disk, for any reason
 * @param commits writes to the log, each with one sync
 * @param cleanedBytes log freed by cleaning
 * @param movedBytes values that cleaning copied
 * @param valueReads values asked of the disk
 * @param valueDiskReads disk reads made for them
 */
public record EngineStats(
    long values,
    long expiringValues,
    long tombstones,
    long liveBytes,
    long diskBytes,
    long garbageBytes,
    long tailBytes,
    int runs,
    long indexBytes,
    double indexShare,
    long cacheBytes,
    boolean diskFull,
    Trouble trouble,
    long ingestedBytes,
    long writtenBytes,
    long commits,
    long flushedBytes,
    long mergedBytes,
    long cleanedBytes,
    long movedBytes,
    long scrubbedBytes,
    long cacheHits,
    long valueReads,
    long valueDiskReads,
    long damagedValues,
    long diskErrors) {}
