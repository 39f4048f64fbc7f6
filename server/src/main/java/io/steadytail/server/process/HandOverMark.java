package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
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
 * @param lines for each file, its name and its SHA-256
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

  /** The previous release lists CRCs, which show a store's file only by its length and damage. */
  private static final Pattern LINE_WITH_CRC = Pattern.compile(".* \\p{XDigit}{8}");

  private interface Digest {
    String of(Path file) throws IOException;
  }

  /** Reads every file in them. */
  static HandOverMark of(List<Path> subfolders) throws IOException {
    return new HandOverMark(linesOf(subfolders, HandOverMark::sha256Of));
  }

  private static List<String> linesOf(List<Path> subfolders, Digest digest) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path subfolder : subfolders) {
      try (var entries = Files.list(subfolder)) {
        entries
            .filter(Files::isRegularFile)
            .filter(file -> !LEFT_OUT.matcher(String.valueOf(file.getFileName())).matches())
            .forEach(files::add);
      }
    }
    try {
      return files.parallelStream().map(file -> lineOf(file, digest)).sorted().toList();
    } catch (UncheckedIOException unreadable) {
      throw unreadable.getCause();
    }
  }

  private static String lineOf(Path file, Digest digest) {
    try {
      return file.subpath(file.getNameCount() - 2, file.getNameCount()) + " " + digest.of(file);
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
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
  Optional<String> lackedBy(List<Path> subfolders) throws IOException {
    boolean hasCrcs = lines.stream().allMatch(LINE_WITH_CRC.asMatchPredicate());
    Set<String> present =
        Set.copyOf(linesOf(subfolders, hasCrcs ? HandOverMark::crcOf : HandOverMark::sha256Of));
    return lines.stream()
        .filter(line -> !present.contains(line))
        .map(line -> line.substring(0, line.lastIndexOf(' ')))
        // Release 0.5.0 lists a stop's mark.
        .filter(name -> !name.contains("/" + StopMark.PREFIX))
        .findFirst();
  }

  /** A CRC won't do: each sector ends in its own, which makes that of the whole a constant. */
  private static String sha256Of(Path file) throws IOException {
    try (var bytes = Files.newInputStream(file);
        var in = new DigestInputStream(bytes, MessageDigest.getInstance("SHA-256"))) {
      in.transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(in.getMessageDigest().digest());
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }

  private static String crcOf(Path file) throws IOException {
    try (var in = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      in.transferTo(OutputStream.nullOutputStream());
      return "%08x".formatted(in.getChecksum().getValue());
    }
  }
}
