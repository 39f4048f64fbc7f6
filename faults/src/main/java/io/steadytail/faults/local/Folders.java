package io.steadytail.faults.local;

import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can happen to a node's folder. */
final class Folders {
  private static final int BLOCK_BYTES = 4096;

  private Folders() {}

  static void delete(Path folder) throws IOException, InterruptedException {
    Shell.call("rm", "-rf", folder.toString());
  }

  static void copy(Path from, Path to) throws IOException, InterruptedException {
    delete(to);
    Shell.call("cp", "-a", from.toString(), to.toString());
  }

  static void replace(Path folder, Path copy) throws IOException, InterruptedException {
    delete(folder);
    Shell.call("mv", copy.toString(), folder.toString());
  }

  /** Damages any one file, and says how. */
  static String damage(Path folder, RandomGenerator random) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(folder)) {
      files =
          all.filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
              .sorted()
              .toList();
    }
    Path file = files.get(random.nextInt(files.size()));
    long size = Files.size(file);
    long at = random.nextLong(size);
    String where = " %s (%d bytes)".formatted(folder.relativize(file), size);
    int how = random.nextInt(4);
    if (how == 0) {
      Files.delete(file);
      return "removed" + where;
    }
    try (var open = new RandomAccessFile(file.toFile(), "rw")) {
      if (how == 1) {
        open.setLength(at);
        return "cut at " + at + where;
      }
      if (how == 2) {
        long block = at - at % BLOCK_BYTES;
        open.seek(block);
        open.write(new byte[(int) Math.min(BLOCK_BYTES, size - block)]);
        return "zeroed the block at " + block + where;
      }
      open.seek(at);
      int old = open.read();
      open.seek(at);
      open.write(old ^ (1 << random.nextInt(8)));
      return "flipped a bit at " + at + where;
    }
  }
}
