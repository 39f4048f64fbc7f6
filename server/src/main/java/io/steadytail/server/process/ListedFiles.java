package io.steadytail.server.process;

import io.steadytail.engine.format.MalformedException;
import io.steadytail.engine.format.Manifest;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.format.ManifestFiles;
import io.steadytail.engine.io.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The files that a store would open with. Only their names are sure to have been synced: after a
 * power cut without a journal, any other may lead to a stranger's file.
 */
final class ListedFiles {
  private ListedFiles() {}

  /** Any name passes if neither manifest can be read. It blocks. */
  static Predicate<String> in(Path folder) {
    Set<String> names = new HashSet<>();
    for (String copy : ManifestFiles.NAMES) {
      try {
        Manifest manifest = read(folder.resolve(copy));
        names.addAll(ManifestFiles.NAMES);
        manifest.runs().forEach(run -> names.add(run.name()));
        manifest.segments().forEach(segment -> names.add(SegmentInfo.name(segment.fileId())));
      } catch (IOException | MalformedException _) {
        // Either copy will do, and the store judges the damage.
      }
    }
    return name -> names.isEmpty() || names.contains(name);
  }

  /** The manifest's own checksum stands in for those of its sectors. */
  private static Manifest read(Path file) throws IOException, MalformedException {
    try (var in = Files.newInputStream(file)) {
      byte[] framed = in.readNBytes(Manifest.MAX_BYTES);
      var payload = ByteBuffer.allocate(framed.length).order(ByteOrder.LITTLE_ENDIAN);
      for (int at = 0; at + Sectors.BYTES <= framed.length; at += Sectors.BYTES) {
        payload.put(framed, at, Sectors.PAYLOAD);
      }
      return Manifest.decode(payload.flip());
    }
  }
}
