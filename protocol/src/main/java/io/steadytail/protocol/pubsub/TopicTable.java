package io.steadytail.protocol.pubsub;

import io.steadytail.protocol.collection.Glob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value for each topic, and the way from a channel to the topics that hear it. */
public final class TopicTable<V> {
  private final Map<Topic, V> values = new HashMap<>();
  private final Map<Topic, Pattern<V>> patterns = new LinkedHashMap<>();

  /** Most patterns differ in the plain bytes that they begin with, which are quick to compare. */
  private static final class Pattern<V> {
    final V value;
    private final byte[] text;
    private final Glob glob;
    private int plainBytes;

    Pattern(byte[] text, V value) {
      this.text = text;
      this.value = value;
      glob = new Glob(text);
      while (plainBytes < text.length && "*?[\\".indexOf(text[plainBytes]) < 0) {
        plainBytes++;
      }
    }

    boolean matches(byte[] channel) {
      return channel.length >= plainBytes
          && Arrays.equals(text, 0, plainBytes, channel, 0, plainBytes)
          && glob.test(channel);
    }
  }

  public @Nullable V get(Topic topic) {
    return values.get(topic);
  }

  public V getOrAdd(Topic topic, Supplier<V> maker) {
    V value = values.get(topic);
    if (value == null) {
      value = maker.get();
      values.put(topic, value);
      if (topic.kind() == Topic.Kind.PATTERN) {
        patterns.put(topic, new Pattern<>(topic.name(), value));
      }
    }
    return value;
  }

  public void remove(Topic topic) {
    values.remove(topic);
    patterns.remove(topic);
  }

  /** The channel's own value first, and then those of the patterns that match it. */
  public List<V> hearing(Topic channel) {
    List<V> found = new ArrayList<>(2);
    V own = values.get(channel);
    if (own != null) {
      found.add(own);
    }
    if (channel.kind() == Topic.Kind.CHANNEL) {
      for (Pattern<V> pattern : patterns.values()) {
        if (pattern.matches(channel.name())) {
          found.add(pattern.value);
        }
      }
    }
    return found;
  }

  /** At worst, about how many bytes {@link #hearing} looks at for a name of this length. */
  long costOfHearing(int nameBytes) {
    return patterns.size() * (16L + nameBytes);
  }

  Set<Topic> topics() {
    return values.keySet();
  }

  int patterns() {
    return patterns.size();
  }
}
