package io.steadytail.cli.data;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.cli.data.BackupFile.Entry;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.SteadytailClient;
import io.steadytail.core.Item;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a whole backup, and only then writes its keys, as ordinary background writes. */
@Command(name = "restore", description = "Check a backup, and write its keys into a cluster.")
public final class RestoreCommand implements Subcommand {
  private final Patience patience = new Patience();

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "FILE", description = "A file that 'backup' wrote.")
  private Path file = Path.of("");

  @Option(names = "--overwrite", description = "Allow a cluster that already holds keys.")
  private boolean overwrite;

  @Option(names = "--check", description = "Only check the file. It needs no cluster.")
  private boolean checkOnly;

  @Override
  public Integer call() throws IOException {
    long total;
    try (var reader = new BackupFile.Reader(file)) {
      System.out.println(file + " is whole: " + reader.verify());
      total = reader.entriesRead();
    }
    if (!checkOnly) {
      try (var client = Clients.background(cluster)) {
        if (!overwrite) {
          requireEmpty(client);
        }
        restore(client, total);
      }
    }
    return 0;
  }

  private void requireEmpty(SteadytailClient client) {
    long cursor = 0;
    do {
      long from = cursor;
      ScanPage page = patience.insist(() -> client.scan(from, 1));
      if (!page.keys().isEmpty()) {
        throw new CommandFailure(
            "the cluster already holds keys; --overwrite replaces those that the backup has too,"
                + " and repeats an interrupted restore");
      }
      cursor = page.nextCursor();
    } while (cursor != 0);
  }

  private void restore(SteadytailClient client, long total) throws IOException {
    var progress = new Progress();
    try (var reader = new BackupFile.Reader(file)) {
      reader
          .entries()
          .gather(Gatherers.mapConcurrent(Patience.AT_ONCE, entry -> write(client, entry)))
          .forEach(
              entry -> {
                progress.add(entry);
                progress.show((double) progress.keys() / total);
              });
    }
    System.out.println("Restored " + progress.summary());
  }

  /** The replicas' clocks decide whether the key has expired since, not this machine's. */
  private Entry write(SteadytailClient client, Entry entry) {
    long at = entry.expiresAtMillis();
    Expiry expiry = at == Item.NEVER ? Expiry.NEVER : new Expiry.At(at);
    return patience.insist(
        () -> {
          client.put(entry.key(), entry.value(), expiry);
          return entry;
        });
  }
}
