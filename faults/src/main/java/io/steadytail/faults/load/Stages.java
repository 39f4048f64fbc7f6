package io.steadytail.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.SteadytailClient;
import io.steadytail.client.SteadytailException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Writers that take ever new keys through stages: written, overwritten, and for some deleted. So a
 * copy of the store shows how far it has got with each.
 */
public final class Stages implements AutoCloseable {
  public static final String PREFIX = "stages/";

  private static final int WRITERS = 4;
  private static final int KEYS_BETWEEN_STAGES = 100;
  private static final int DELETED = 3;

  private record Acknowledged(String key, int stage, Instant at) {}

  private final Queue<Acknowledged> acknowledged = new ConcurrentLinkedQueue<>();
  private final Set<String> maybeDeleted = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService writers = Executors.newScheduledThreadPool(WRITERS);
  private volatile List<SteadytailClient> targets = List.of();

  public Stages() {
    for (int i = 0; i < WRITERS; i++) {
      String prefix = PREFIX + i + "/";
      var next = new AtomicInteger();
      var _ =
          writers.scheduleWithFixedDelay(
              () -> step(prefix, next.getAndIncrement()), 0, 20, TimeUnit.MILLISECONDS);
    }
  }

  /** Each write goes to one after the other, until it is acknowledged. */
  public void aimAt(SteadytailClient... clients) {
    targets = List.of(clients);
  }

  /** Throws unless the copy has every write from before that time, and returns their number. */
  public int check(Map<String, String> copy, Instant before) throws IOException {
    List<Acknowledged> due =
        acknowledged.stream().filter(write -> write.at.isBefore(before)).toList();
    List<Acknowledged> missing =
        due.stream()
            .filter(write -> stageOf(write.key, copy.get(write.key)) < write.stage)
            .toList();
    if (!missing.isEmpty()) {
      throw new IOException(
          "%d of the %d writes before %s are missing, such as %s"
              .formatted(missing.size(), due.size(), before, missing.getFirst()));
    }
    return due.size();
  }

  @Override
  public void close() {
    writers.close();
  }

  private int stageOf(String key, @Nullable String value) {
    if (value == null) {
      return maybeDeleted.contains(key) ? DELETED : 0;
    }
    return Integer.parseInt(value);
  }

  private void step(String prefix, int number) {
    write(prefix + number, 1);
    write(prefix + (number - KEYS_BETWEEN_STAGES), 2);
    if (number % 3 == 0) {
      String key = prefix + (number - 2 * KEYS_BETWEEN_STAGES);
      maybeDeleted.add(key);
      write(key, DELETED);
    }
  }

  private void write(String key, int stage) {
    if (targets.stream().anyMatch(client -> isSaved(client, key.getBytes(UTF_8), stage))) {
      acknowledged.add(new Acknowledged(key, stage, Instant.now()));
    }
  }

  private static boolean isSaved(SteadytailClient client, byte[] key, int stage) {
    try {
      if (stage == DELETED) {
        client.delete(key);
      } else {
        client.put(key, String.valueOf(stage).getBytes(UTF_8));
      }
      return true;
    } catch (SteadytailException _) {
      return false;
    }
  }
}
