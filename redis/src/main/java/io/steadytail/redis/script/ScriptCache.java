package io.steadytail.redis.script;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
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

  /** How a script came. Each has a shelf, so that a flood of one kind pushes out no other. */
  public enum Origin {
    LOADED,
    EVALUATED,
    LOADED_BY_A_READER,
    EVALUATED_BY_A_READER
  }

  private final Map<Origin, Shelf> shelves = new EnumMap<>(Origin.class);

  public ScriptCache() {
    for (Origin origin : Origin.values()) {
      shelves.put(origin, new Shelf());
    }
  }

  public static String digestOf(byte[] source) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest(source));
    } catch (NoSuchAlgorithmException cause) {
      throw new AssertionError("every JDK has SHA-1", cause);
    }
  }

  /** Returns its digest. */
  public String keep(byte[] source, Origin origin) {
    String digest = digestOf(source);
    Objects.requireNonNull(shelves.get(origin)).add(digest, source);
    return digest;
  }

  public byte @Nullable [] find(String digest) {
    for (Shelf shelf : shelves.values()) {
      byte[] source = shelf.sources.get(digest);
      if (source != null) {
        return source;
      }
    }
    return null;
  }

  public void flush() {
    shelves.values().forEach(shelf -> shelf.shrinkTo(0));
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
