package io.steadytail.server.config;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The lines of a {@code key = value} file. Every complaint names the file and the line. */
final class ConfigFile {
  private static final Pattern BLANK = Pattern.compile("(?U)\\s*(#.*)?");
  private static final Pattern SETTING =
      Pattern.compile(
          "(?U)\\s*([\\w.-]+)\\s*[=:]\\s*(?:\"([^\"]*)\"|'([^']*)'|(.*?))\\s*(?:(?<=\\s)#.*)?");

  private record Setting(int line, String value) {}

  private final String source;
  private final Map<String, Setting> settings = new HashMap<>();

  ConfigFile(String source, String text, List<String> keys) {
    this.source = source;
    List<String> lines = text.lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      if (!BLANK.matcher(lines.get(i)).matches()) {
        add(i + 1, lines.get(i), keys);
      }
    }
  }

  private void add(int line, String text, List<String> keys) {
    Matcher setting = SETTING.matcher(text);
    if (!setting.matches()) {
      throw complaint(line, "expected 'key = value'");
    }
    String key = setting.group(1).toLowerCase(Locale.ROOT).replace('_', '-');
    if (!keys.contains(key)) {
      throw complaint(
          line, "unknown key '" + setting.group(1) + "'; the keys are " + String.join(", ", keys));
    }
    int group = setting.group(2) != null ? 2 : setting.group(3) != null ? 3 : 4;
    if (setting.group(group).isEmpty()) {
      throw complaint(line, "'" + key + "' has no value");
    }
    Setting earlier = settings.put(key, new Setting(line, setting.group(group)));
    if (earlier != null) {
      throw complaint(line, "'" + key + "' was already set on line " + earlier.line());
    }
  }

  <T> Optional<T> get(String key, Function<String, T> parser) {
    Setting setting = settings.get(key);
    if (setting == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(parser.apply(setting.value()));
    } catch (IllegalArgumentException wrong) {
      throw complaint(key, key + " = " + setting.value() + ": " + wrong.getMessage());
    }
  }

  <T> T require(String key, Function<String, T> parser) {
    return get(key, parser).orElseThrow(() -> complaint(key, "'" + key + "' must be set"));
  }

  IllegalArgumentException complaint(String key, String problem) {
    Setting setting = settings.get(key);
    return setting == null
        ? new IllegalArgumentException(source + ": " + problem)
        : complaint(setting.line(), problem);
  }

  private IllegalArgumentException complaint(int line, String problem) {
    return new IllegalArgumentException(source + ", line " + line + ": " + problem);
  }
}
