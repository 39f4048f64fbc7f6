package io.steadytail.faults.local;

import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A node's own file system, in a sparse file. It goes with the run's mount namespace. */
record OwnDisk(Server node) {
  private static final String SIZE = "8G";

  /** EXT4_IOC_SHUTDOWN with no flush. It refuses whatever is not the root of a loop device. */
  private static final String SHUT_DOWN =
      """
      open(my $root, '<', $ARGV[0]) or die $!;
      my ($device, $inode) = stat $root;
      (($device >> 8) & 0xfff) == 7 && $inode == 2 or die 'not the root of a loop device';
      ioctl($root, 0x8004587d, my $flags = pack('L', 2)) or die $!;
      """;

  Path root() {
    return node.file("disk");
  }

  void mount() throws IOException, InterruptedException {
    String image = node.file("image").toString();
    Shell.call("mkfs.ext4", "-q", "-m0", "-N20000", "-Jsize=16", image, SIZE);
    Files.createDirectory(root());
    attach();
  }

  void attach() throws IOException, InterruptedException {
    Shell.call("mount", "-oloop,discard", node.file("image").toString(), root().toString());
  }

  /** Drops what the kernel has not yet written to the device, until the next {@link #attach}. */
  void cutPower() throws IOException, InterruptedException {
    Shell.call("perl", "-e", SHUT_DOWN, root().toString());
    Shell.call("umount", root().toString());
  }

  /** Takes every free byte, which ext4 leaves with the file although the call fails. */
  void fill() throws IOException, InterruptedException {
    Shell.call("sh", "-c", "! fallocate -l $0 \"$1\"", SIZE, filler().toString());
  }

  void free() throws IOException {
    Files.delete(filler());
  }

  /** Lasts until the process's input is closed, so it also ends if the run is killed. */
  Process hang(Duration atMost) throws IOException {
    return new ProcessBuilder(
            "sh",
            "-c",
            "trap '' INT TERM; fsfreeze -f \"$0\" && timeout $1 cat; fsfreeze -u \"$0\"",
            root().toString(),
            "" + atMost.toSeconds())
        .start();
  }

  private Path filler() {
    return root().resolve("filler");
  }
}
