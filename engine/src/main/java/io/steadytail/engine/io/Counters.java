package io.steadytail.engine.io;

/**
 * What a store has done since it opened. {@link io.steadytail.engine.EngineStats} explains each.
 */
public final class Counters {
  public long ingestedBytes;
  public long writtenBytes;
  public long commits;
  public long flushedBytes;
  public long mergedBytes;
  public long cleanedBytes;
  public long movedBytes;
  public long scrubbedBytes;
  public long cacheHits;
  public long valueReads;
  public long valueDiskReads;
  public long damagedValues;
  public long diskErrors;
}
