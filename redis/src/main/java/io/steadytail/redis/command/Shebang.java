package io.steadytail.redis.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.redis.script.Invocation.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The first line of a script that begins with {@code #!lua}. */
final class Shebang {
  private static final int LONGEST_BYTES = 1024;
  private static final String NO_WRITES = "no-writes";

  /** They make no difference here. */
  private static final Set<String> OTHER_FLAGS =
      Set.of("", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys");

  private Shebang() {}

  /** What a script may do, by its flags and by the command that runs it. */
  static Mode modeOf(byte[] source, Mode asked) {
    if (source.length < 2 || source[0] != '#' || source[1] != '!') {
      return asked;
    }
    String start = new String(source, 0, Math.min(source.length, LONGEST_BYTES), ISO_8859_1);
    if (!start.contains("\n")) {
      throw new Rejected("ERR Invalid script shebang");
    }
    List<String> words = List.of(start.substring(2, start.indexOf('\n')).strip().split("\\s+"));
    if (flagsOf(words.subList(1, words.size())).contains(NO_WRITES)) {
      return checked(words.getFirst(), Mode.READ);
    } else if (checked(words.getFirst(), asked) == Mode.READ) {
      throw new Rejected("ERR Can not execute a script with write flag using *_ro command.");
    }
    return asked;
  }

  private static Mode checked(String engine, Mode mode) {
    if (!engine.equalsIgnoreCase("lua")) {
      throw new Rejected("ERR Could not find scripting engine '" + engine + "'");
    }
    return mode;
  }

  private static List<String> flagsOf(List<String> options) {
    List<String> flags = new ArrayList<>();
    for (String option : options) {
      if (!option.startsWith("flags=")) {
        throw new Rejected("ERR Unknown lua shebang option: " + option);
      }
      flags.addAll(List.of(option.substring("flags=".length()).split(",")));
    }
    for (String flag : flags) {
      if (!flag.equals(NO_WRITES) && !OTHER_FLAGS.contains(flag)) {
        throw new Rejected("ERR Unexpected flag in script shebang: " + flag);
      }
    }
    return flags;
  }
}
