package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.client.ChangeFeed;
import io.steadytail.client.SteadytailException;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.linux.StandardOutput;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the change feed. */
@Command(name = "changes", description = "Print a line of JSON for each key, and for each change.")
public final class ChangesCommand implements Subcommand {
  private static final Duration SAVE_EVERY = Duration.ofSeconds(1);
  private static final Pattern SHARE = Pattern.compile("(\\d{1,5})/(\\d{1,5})");

  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private ConsumerOptions consumer = new ConsumerOptions();

  @Option(names = "--prefix", paramLabel = "TEXT", description = "Only keys that start with this.")
  private String prefix = "";

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      description = "Resume from this file if it exists, and keep it up to date.")
  private @Nullable Path cursorFile;

  @Option(names = "--from-now", description = "Don't begin with the keys that exist already.")
  private boolean fromNow;

  @Option(names = "--once", description = "End after catching up.")
  private boolean once;

  @Option(
      names = "--share",
      paramLabel = "I/N",
      description = "Only one of N shares of the partitions, numbered from 0.")
  private String share = "0/1";

  @Option(
      names = "--forget",
      paramLabel = "NAME",
      description = "Only stop keeping deletes for a consumer that is gone.")
  private @Nullable String forget;

  @Override
  public Integer call() throws IOException {
    FeedOptions options = options();
    if (cluster.dir() != null) {
      Clients.background(cluster).close(); // It checks that the folder's cluster has its ports.
    }
    try {
      if (forget == null) {
        follow(options);
      } else {
        ChangeFeed.forget(ConsumerOptions.settingsOf(cluster), forget);
        System.out.println("No deletes are kept for " + forget + " any more.");
      }
    } catch (SteadytailException failure) {
      throw new CommandFailure(String.valueOf(failure.getMessage()));
    }
    return 0;
  }

  private FeedOptions options() throws IOException {
    Matcher numbers = SHARE.matcher(share);
    if (!numbers.matches()) {
      throw new CommandFailure("--share takes two numbers, such as 0/4");
    } else if (consumer.isNamed() && cursorFile == null) {
      throw new CommandFailure("--name needs --cursor, or there would be nothing to resume from");
    }
    FeedOptions options =
        consumer
            .options()
            .withPrefix(prefix.getBytes(UTF_8))
            .withShare(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)))
            .from(cursorFile == null ? null : CursorFile.loadToReplace(cursorFile));
    options = fromNow ? options.skippingExisting() : options;
    return once ? options.untilCaughtUp() : options;
  }

  private void follow(FeedOptions options) throws IOException {
    var stalls = new Stalls();
    var output =
        new FeedOutput(new FileOutputStream(FileDescriptor.out), StandardOutput.PATH, cursorFile);
    Runtime.getRuntime().addShutdownHook(new Thread(output::stop, "exit"));
    try (var feed = ChangeFeed.open(ConsumerOptions.settingsOf(cluster), options)) {
      // The first cursor is saved at once, or --from-now would skip again after a stop.
      long savedNanos = System.nanoTime() - SAVE_EVERY.toNanos();
      while (!feed.hasEnded()) {
        ChangeFeed.Batch batch = feed.poll(SAVE_EVERY);
        if (!output.print(batch.events())) {
          return; // The process is ending, and the cursor must not pass what was left out.
        }
        var _ = stalls.note(feed);
        boolean due = feed.hasEnded() || System.nanoTime() - savedNanos >= SAVE_EVERY.toNanos();
        if (cursorFile != null && due) {
          StandardOutput.awaitDelivery();
          CursorFile.save(cursorFile, batch.cursor());
          feed.acknowledge(batch.cursor());
          savedNanos = System.nanoTime();
        }
      }
      output.end();
      feed.flush();
    }
  }
}
