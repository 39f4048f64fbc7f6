package io.steadytail.engine.format;

import io.steadytail.core.pace.Work;

/** What room in the cache a put's value may have. It is never stored. */
public enum Caching {
  NONE,
  /** Only room that is empty, so that a peer's copies warm a cold cache and evict nothing. */
  SPARE,
  /** Only room that no expected read needs. */
  GUEST,
  WANTED;

  /**
   * @param expectsReads whether the key's reads come to this store
   */
  public static Caching of(Work work, boolean expectsReads) {
    if (work == Work.FOREGROUND) {
      return expectsReads ? WANTED : GUEST;
    }
    return expectsReads ? SPARE : NONE;
  }
}
