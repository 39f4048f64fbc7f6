package io.steadytail.faults.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A whole record, in memory. */
public record History(List<Op> ops, List<Call> calls, List<Note> notes) {
  public static History read(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return parse(lines);
    }
  }

  public static History parse(Stream<String> lines) {
    var history = new History(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    lines.forEachOrdered(
        line -> {
          if (line.startsWith("#")) {
            history.notes.add(Note.parse(line));
          } else if (line.startsWith(Call.TAG)) {
            history.calls.add(Call.parse(line));
          } else {
            history.ops.add(Op.parse(line));
          }
        });
    return history;
  }
}
