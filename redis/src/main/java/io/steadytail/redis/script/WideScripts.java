package io.steadytail.redis.script;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Remembers scripts that declared one key and touched others, so that their next calls are sent as
 * transactions at once. A mistake either way costs only time. Any thread may use it.
 */
public final class WideScripts {
  private final AtomicIntegerArray hashes = new AtomicIntegerArray(1024);
  private volatile boolean hasAny;

  public void add(byte[] source) {
    int hash = Arrays.hashCode(source);
    hashes.set(Math.floorMod(hash, hashes.length()), hash);
    hasAny = true;
  }

  public boolean has(byte[] source) {
    int hash = hasAny ? Arrays.hashCode(source) : 0;
    return hash != 0 && hashes.get(Math.floorMod(hash, hashes.length())) == hash;
  }
}
