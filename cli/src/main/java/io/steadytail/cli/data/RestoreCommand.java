package io.steadytail.cli.data;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.Subcommand;
import io.steadytail.cli.data.BackupFile.Entry;
import io.steadytail.client.Expiry;
import io.steadytail.core.Item;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a whole backup, and only then writes its keys, as ordinary background writes. */
@Command(name = "restore", description = "Check a backup, and write its keys into a cluster.")
public final class RestoreCommand implements Subcommand {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "FILE", description = "A file that 'backup' wrote.")
  private Path file = Path.of("");

  @Option(names = "--overwrite", description = "Allow a cluster that already holds keys.")
  private boolean overwrite;

  @Option(names = "--check", description = "Only check the file. It needs no cluster.")
  private boolean checkOnly;

  @Override
  public Integer call() throws IOException {
    Path copy = checkOnly || Files.isRegularFile(file) ? file : spool();
    long total;
    try (var reader = new BackupFile.Reader(file, copy)) {
      System.out.println(file + " is whole: " + reader.verify());
      total = reader.entriesRead();
    }
    if (!checkOnly) {
      try (var client = Clients.background(cluster)) {
        var loader = new Loader(client);
        if (!overwrite) {
          loader.requireEmpty(
              "--overwrite replaces those that the backup has too, and repeats an interrupted restore");
        }
        restore(loader, copy, total);
      }
    }
    return 0;
  }

  /** A pipe can be read only once. The copy is readable by its owner alone. */
  private Path spool() throws IOException {
    Path copy = Files.createTempFile("steadytail-restore", "");
    copy.toFile().deleteOnExit();
    try (var in = Files.newInputStream(file);
        var out = Files.newOutputStream(copy)) {
      in.transferTo(out);
    }
    return copy;
  }

  private void restore(Loader loader, Path copy, long total) throws IOException {
    var progress = new Progress();
    try (var reader = new BackupFile.Reader(file, copy)) {
      reader
          .entries()
          .forEach(
              entry -> {
                loader.put(entry.key(), entry.type(), entry.value(), () -> expiryOf(entry));
                progress.add(entry.key(), entry.value());
                progress.show((double) progress.keys() / total);
              });
    }
    loader.finish();
    System.out.println("Restored " + progress.summary());
  }

  /** The replicas' clocks decide whether the key has expired since, not this machine's. */
  private static Expiry expiryOf(Entry entry) {
    long at = entry.expiresAtMillis();
    return at == Item.NEVER ? Expiry.NEVER : new Expiry.At(at);
  }
}
