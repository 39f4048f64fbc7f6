package io.steadytail.cli.data;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.Subcommand;
import io.steadytail.cli.data.BackupFile.Entry;
import io.steadytail.client.Expiry;
import io.steadytail.core.Item;
import io.steadytail.standby.ReservedKeys;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Checks a whole chain of backups, and only then writes its keys, as ordinary background writes.
 */
@Command(name = "restore", description = "Check a backup, and write its keys into a cluster.")
public final class RestoreCommand implements Subcommand {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "A full backup, and then any of those that follow it. - is standard input.")
  private List<Path> files = List.of();

  @Option(names = "--overwrite", description = "Allow a cluster that already holds keys.")
  private boolean overwrite;

  @Option(names = "--check", description = "Only check the files. It needs no cluster.")
  private boolean checkOnly;

  @Override
  public Integer call() throws IOException {
    List<Chain.Link> links = new ArrayList<>();
    for (Path named : files) {
      Path file = named.toString().equals("-") ? Path.of("/dev/stdin") : named;
      boolean rereadable = Files.isRegularFile(file) && file.equals(named);
      links.add(new Chain.Link(file, checkOnly || rereadable ? null : spool(file)));
    }
    var chain = new Chain(links);
    if (checkOnly) {
      chain.check(System.out::println);
    } else {
      chain.prepare(System.out::println);
      restore(chain);
    }
    return 0;
  }

  /** A pipe can be read only once. The copy loses its name at once, so no kill leaves it behind. */
  private static FileChannel spool(Path file) throws IOException {
    var copy =
        FileChannel.open(
            Files.createTempFile("steadytail-restore", ""), READ, WRITE, DELETE_ON_CLOSE);
    try (var in = Files.newInputStream(file)) {
      in.transferTo(Channels.newOutputStream(copy));
    }
    return copy;
  }

  private void restore(Chain chain) throws IOException {
    try (var client = Clients.forBulk(cluster).background()) {
      var loader = new Loader(client);
      if (!overwrite) {
        loader.requireEmpty(
            "--overwrite replaces those that the backup has too, and repeats an interrupted restore");
      }
      var progress = new Progress();
      var mixed =
          new Interleaving(
              loader::groupOf,
              entry -> loader.put(entry.key(), entry.type(), entry.value(), () -> expiryOf(entry)));
      chain.forEachKey(
          entry -> {
            if (ReservedKeys.mayBeCopied(entry.key())) {
              mixed.add(entry);
            }
          },
          progress);
      mixed.flush();
      loader.finish();
      System.out.println("Restored " + progress.summary());
    }
  }

  /** The replicas' clocks decide whether the key has expired since, not this machine's. */
  private static Expiry expiryOf(Entry entry) {
    long at = entry.expiresAtMillis();
    return at == Item.NEVER ? Expiry.NEVER : new Expiry.At(at);
  }
}
