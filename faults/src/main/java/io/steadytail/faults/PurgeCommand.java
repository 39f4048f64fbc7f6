package io.steadytail.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.SteadytailException;
import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.local.LocalCluster;
import io.steadytail.faults.local.Operator;
import io.steadytail.faults.local.Server;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "purge",
    description =
        "Writes keys, deletes half, lets half expire, and waits for the space to come back.")
final class PurgeCommand implements Callable<Integer> {
  private static final int WRITERS = 256;
  private static final int VALUE_BYTES = 1_000;
  private static final int TRIES = 100;
  private static final long PATIENCE_NANOS = Duration.ofMinutes(20).toNanos();

  /** The share of the written bytes that counts as near nothing. */
  private static final double LEFT_OVER = 0.05;

  @Mixin ClusterOptions where = new ClusterOptions();

  @Option(
      names = "--keys",
      description = "How many keys, of 1,000 bytes each (default: ${DEFAULT-VALUE}).")
  int keys = 1_000_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (LocalCluster cluster = where.create(Shell.HOME, Set.of());
        var recorder = new Recorder(where.record())) {
      cluster.found(3);
      new Operator(cluster, recorder).awaitHealthy();
      isEmpty(cluster, recorder, "at first");
      try (var client =
          SteadytailClient.connect(
              ClientSettings.of(cluster.addresses().toArray(String[]::new))
                  .withSecurity(cluster.signIn().access()))) {
        byte[] value = new byte[VALUE_BYTES];
        forEachKey(
            i ->
                client.put(
                    key(i),
                    value,
                    i % 2 == 0 ? Expiry.NEVER : Expiry.after(Duration.ofSeconds(90))));
        isEmpty(cluster, recorder, "written");
        forEachKey(
            i -> {
              if (i % 2 == 0) {
                client.delete(key(i));
              }
            });
        long deadline = recorder.now() + PATIENCE_NANOS;
        while (!isEmpty(cluster, recorder, "deleted")) {
          if (recorder.now() > deadline) {
            throw new IOException("the space has not come back in 20 minutes");
          }
          Thread.sleep(20_000);
        }
        var returned = new AtomicInteger();
        forEachKey(i -> returned.addAndGet(client.get(key(i)) == null ? 0 : 1));
        recorder.note(Note.Kind.END, returned + " keys came back");
        return returned.get() == 0 ? 0 : 1;
      }
    }
  }

  private boolean isEmpty(LocalCluster cluster, Recorder recorder, String stage)
      throws IOException, InterruptedException {
    JsonNode status = cluster.status();
    long values = sum(status, "values");
    long tombstones = sum(status, "tombstones");
    long bytes = 0;
    for (Server node : cluster.members()) {
      bytes += node.bytesOnDisk();
    }
    recorder.note(
        Note.Kind.INFO,
        "%s: %,d values, %,d tombstones and %,d MB of files on the three nodes"
            .formatted(stage, values, tombstones, bytes / 1_000_000));
    return status.path("healthy").asBoolean()
        && values + tombstones == 0
        && bytes < LEFT_OVER * 3 * keys * VALUE_BYTES;
  }

  private static long sum(JsonNode status, String field) {
    return status.path("nodes").valueStream().mapToLong(node -> node.path(field).asLong(0)).sum();
  }

  private void forEachKey(IntConsumer action) {
    var next = new AtomicInteger();
    Runnable writer =
        () -> {
          for (int i = next.getAndIncrement(); i < keys; i = next.getAndIncrement()) {
            retry(action, i);
          }
        };
    List<CompletableFuture<Void>> writers =
        IntStream.range(0, WRITERS)
            .mapToObj(_ -> CompletableFuture.runAsync(writer, Thread::startVirtualThread))
            .toList();
    writers.forEach(CompletableFuture::join);
  }

  private static void retry(IntConsumer action, int key) {
    for (int tries = 1; ; tries++) {
      try {
        action.accept(key);
        return;
      } catch (SteadytailException e) {
        if (tries == TRIES) {
          throw e;
        }
        LockSupport.parkNanos(100_000_000);
      }
    }
  }

  private static byte[] key(int number) {
    return ("purge/" + number).getBytes(UTF_8);
  }
}
