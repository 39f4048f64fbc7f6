package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * What a data folder held when it was handed over.
 *
 * <p>An old copy agrees with its own mark, so the operator carries a digest of the mark, the
 * <i>ticket</i>, from the original to the copy.
 *
 * @param lines for each file, its name and its checksum
 */
record HandOverMark(List<String> lines) {
  /** These tell the original from its copies, and a hand-over changes them. */
  private static final Pattern LEFT_OUT =
      Pattern.compile(
          String.join(
              "|",
              Origin.FILE,
              Beat.FILE,
              LastRun.CANARY,
              StopMark.PREFIX + ".*",
              Beat.POSITION_PREFIX + ".*"));

  private static final int TICKET_LENGTH = 13;

  /** Reads every file in them. */
  static HandOverMark of(List<Path> subfolders) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path subfolder : subfolders) {
      try (var entries = Files.list(subfolder)) {
        for (Path file : entries.filter(Files::isRegularFile).toList()) {
          String name = String.valueOf(file.getFileName());
          if (!LEFT_OUT.matcher(name).matches()) {
            lines.add("%s/%s %08x".formatted(subfolder.getFileName(), name, checksumOf(file)));
          }
        }
      }
    }
    return new HandOverMark(lines.stream().sorted().toList());
  }

  static HandOverMark read(Path file) throws IOException {
    return new HandOverMark(new String(Files.readAllBytes(file), UTF_8).lines().toList());
  }

  void write(Path file) throws IOException {
    Origin.sync(Files.write(file, String.join("\n", lines).getBytes(UTF_8)));
  }

  String ticket() {
    byte[] text = String.join("\n", lines).getBytes(UTF_8);
    return UUID.nameUUIDFromBytes(text).toString().substring(0, TICKET_LENGTH);
  }

  /** The name of a file that is missing there, or differs. Further files do no harm. */
  Optional<String> lackedBy(HandOverMark found) {
    Set<String> present = Set.copyOf(found.lines);
    return lines.stream()
        .filter(line -> !present.contains(line))
        .map(line -> line.substring(0, line.lastIndexOf(' ')))
        // Release 0.5.0 lists a stop's mark.
        .filter(name -> !name.contains("/" + StopMark.PREFIX))
        .findFirst();
  }

  private static long checksumOf(Path file) throws IOException {
    try (var in = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      in.transferTo(OutputStream.nullOutputStream());
      return in.getChecksum().getValue();
    }
  }
}
