package io.steadytail.cli.data;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.cli.data.BackupFile.Checkpoint;
import io.steadytail.cli.data.BackupFile.Deletion;
import io.steadytail.cli.data.BackupFile.Encoder;
import io.steadytail.cli.data.BackupFile.Entry;
import io.steadytail.cli.data.BackupFile.Header;
import io.steadytail.cli.data.BackupFile.Relisting;
import io.steadytail.client.ChangeFeed;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailException;
import io.steadytail.client.feed.FeedCursor;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.protocol.map.ClusterMap;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Writes down the change feed until it has caught up. That is no snapshot: each key has a value
 * that it held during the run.
 */
@Command(name = "backup", description = "Copy every key to a file, while the cluster serves.")
public final class BackupCommand implements Subcommand {
  private static final Duration CHECKPOINT_EVERY = Duration.ofSeconds(10);
  private static final long CHECKPOINT_BYTES = 64 << 20;
  private static final Duration GIVE_UP = Duration.ofMinutes(10);

  private final Progress progress = new Progress();

  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private ConsumerOptions consumer = new ConsumerOptions();

  @Parameters(paramLabel = "FILE", description = "The file to create, or - for standard output.")
  private Path file = Path.of("");

  @Option(
      names = "--after",
      paramLabel = "FILE",
      description = "Copy only what has changed since this backup, or its saved cursor.")
  private @Nullable Path after;

  @Option(
      names = "--save-cursor",
      paramLabel = "FILE",
      description = "Also write a small file that can stand for this backup in --after.")
  private @Nullable Path cursorFile;

  @Override
  public Integer call() throws IOException {
    boolean piped = file.toString().equals("-");
    if (!piped && Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new CommandFailure(file + " already exists");
    } else if (!Files.isDirectory(file.resolveSibling("."))) {
      throw new CommandFailure("the folder of " + file + " does not exist");
    } else if (cursorFile != null) {
      var _ = CursorFile.loadToReplace(cursorFile);
    }
    FeedOptions options = consumer.options().from(base()).untilCaughtUp();
    try (var client = Clients.background(cluster)) {
      follow(Clients.mapOf(client), options, piped);
    } catch (SteadytailException failure) {
      throw new CommandFailure(String.valueOf(failure.getMessage()));
    }
    (piped ? System.err : System.out)
        .println("Backed up " + progress.summary() + (piped ? "" : " to " + file));
    return 0;
  }

  private @Nullable FeedCursor base() throws IOException {
    if (after == null) {
      return null;
    }
    byte[] cursor = BackupFile.lastCursorOf(after);
    return cursor == null ? CursorFile.load(after) : FeedCursor.fromBytes(cursor);
  }

  private void follow(ClusterMap map, FeedOptions options, boolean piped) throws IOException {
    FeedCursor base = options.cursor();
    FeedCursor from = FeedCursor.start(map, options);
    var header =
        Header.ofFeed(
            map.clusterId(), base == null ? null : base.toBytes(), map.placements().size());
    ClientSettings settings = ConsumerOptions.settingsOf(cluster).withLoops(Loader.loopsFor(map));
    try (PartialBackup partial = piped ? null : new PartialBackup(file)) {
      byte[] resumed = partial == null ? null : partial.begin(header);
      if (resumed != null) {
        System.err.println("Resuming an earlier run.");
        from = FeedCursor.fromBytes(resumed);
      }
      try (var feed = ChangeFeed.open(settings, options.from(from))) {
        FeedCursor end;
        if (partial == null) {
          var out = new Encoder(new FileOutputStream(FileDescriptor.out));
          out.begin(header);
          end = copy(feed, out, () -> {});
        } else {
          end = copy(feed, partial.out, partial::syncInBackground);
          partial.publish();
        }
        keep(feed, end);
      }
    }
  }

  private FeedCursor copy(ChangeFeed feed, Encoder out, Runnable onCheckpoint) throws IOException {
    var stalls = new Stalls();
    long markedBytes = 0;
    long markedNanos = System.nanoTime();
    while (true) {
      ChangeFeed.Batch batch = feed.poll(Duration.ofSeconds(1));
      for (FeedEvent event : batch.events()) {
        write(event, out);
      }
      progress.show();
      long unmarked = progress.bytes() - markedBytes;
      boolean due = System.nanoTime() - markedNanos >= CHECKPOINT_EVERY.toNanos() && unmarked > 0;
      if (feed.hasEnded() || due || unmarked >= CHECKPOINT_BYTES) {
        out.add(new Checkpoint(batch.cursor().toBytes()));
        onCheckpoint.run();
        markedBytes = progress.bytes();
        markedNanos = System.nanoTime();
      }
      if (feed.hasEnded()) {
        out.end();
        return batch.cursor();
      } else if (stalls.note(feed).compareTo(GIVE_UP) > 0) {
        throw new CommandFailure("gave up: some partitions could not be read for 10 minutes");
      }
    }
  }

  private void write(FeedEvent event, Encoder out) throws IOException {
    switch (event) {
      case FeedEvent.Put put -> {
        out.add(new Entry(put.key(), put.value(), put.expiresAtMillis(), put.type()));
        progress.add(put.key(), put.value());
      }
      case FeedEvent.Delete delete -> out.add(new Deletion(delete.key()));
      case FeedEvent.Relist(int partition, FeedEvent.Cause cause) -> {
        out.add(new Relisting(partition));
        if (cause == FeedEvent.Cause.LOSS) {
          System.err.println(
              "partition " + partition + " has had a loss accepted: earlier backups may hold more");
        }
      }
      case FeedEvent.Listed _ -> {}
    }
  }

  private void keep(ChangeFeed feed, FeedCursor end) throws IOException {
    if (cursorFile != null) {
      var _ = CursorFile.loadToReplace(cursorFile); // It may name the backup itself.
      CursorFile.save(cursorFile, end);
    }
    try {
      feed.acknowledge(end);
      feed.flush();
    } catch (RefusedException unheard) {
      System.err.println("the nodes may keep deletes for longer: " + unheard.getMessage());
    }
  }
}
