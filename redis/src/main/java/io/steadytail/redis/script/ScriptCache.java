package io.steadytail.redis.script;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The scripts that one server knows by their SHA-1. The oldest make room, which clients take for a
 * restart. It is thread-safe, and no loop waits for another to look a script up.
 */
public final class ScriptCache {
  private static final long SHELF_BYTES = 8 << 20;
  private static final int ENTRY_BYTES = 200;

  /** A program that builds a new script for each {@code EVAL} must not push out the loaded ones. */
  private final Shelf loaded = new Shelf();

  private final Shelf evaluated = new Shelf();

  public static String digestOf(byte[] source) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest(source));
    } catch (NoSuchAlgorithmException cause) {
      throw new AssertionError("every JDK has SHA-1", cause);
    }
  }

  public void keepLoaded(String digest, byte[] source) {
    loaded.add(digest, source);
  }

  public void keepEvaluated(byte[] source) {
    evaluated.add(digestOf(source), source);
  }

  public byte @Nullable [] find(String digest) {
    byte[] source = loaded.sources.get(digest);
    return source != null ? source : evaluated.sources.get(digest);
  }

  public void flush() {
    loaded.shrinkTo(0);
    evaluated.shrinkTo(0);
  }

  private static final class Shelf {
    final Map<String, byte[]> sources = new ConcurrentHashMap<>();
    private final Queue<String> oldestFirst = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();

    void add(String digest, byte[] source) {
      if (!sources.containsKey(digest) && sources.putIfAbsent(digest, source) == null) {
        oldestFirst.add(digest);
        bytes.addAndGet(ENTRY_BYTES + source.length);
        shrinkTo(SHELF_BYTES);
      }
    }

    void shrinkTo(long mostBytes) {
      while (bytes.get() > mostBytes) {
        String oldest = oldestFirst.poll();
        byte[] source = oldest == null ? null : sources.remove(oldest);
        if (source == null) {
          return; // Another loop is at it.
        }
        bytes.addAndGet(-ENTRY_BYTES - source.length);
      }
    }
  }
}
