package io.steadytail.protocol.change;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer.Status;
import io.steadytail.protocol.collection.Operands;
import io.steadytail.protocol.collection.OverLimit;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.ResultWire;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.collection.Work;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs commands on the keys of one slot, one by one and all at one instant. A key that it was not
 * given counts as absent and is noted as {@link #missing}, which makes the whole run a trial.
 */
public final class Keyspace {
  private final Map<ByteBuffer, Content> bases;
  private final Map<ByteBuffer, Sequence> sequences = new LinkedHashMap<>();
  private final Set<ByteBuffer> replaced = new HashSet<>();
  private final Set<ByteBuffer> missing = new LinkedHashSet<>();
  private final long nowMillis;
  private final Work work;
  private List<byte[]> named;
  private int changes;

  /** Its commands run on {@code first}, until one names other keys. */
  public Keyspace(byte[] first, Map<ByteBuffer, Content> bases, long nowMillis, Work work) {
    this.bases = bases;
    this.nowMillis = nowMillis;
    this.work = work;
    named = List.of(first);
  }

  /** The keys of the last {@link Command.On}. */
  public List<byte[]> named() {
    return named;
  }

  public long nowMillis() {
    return nowMillis;
  }

  /** Rises with each command that changes a key. */
  public int changes() {
    return changes;
  }

  public Set<ByteBuffer> missing() {
    return missing;
  }

  /** What the first named key holds now. A collection's bytes may be left out or outdated. */
  public Content first() {
    return sequenceOf(named.getFirst()).outline();
  }

  public Content contentOf(byte[] key) {
    return sequenceOf(key).result();
  }

  /** What it has made of each key that some command changed. */
  public Map<ByteBuffer, Content> changed() {
    Map<ByteBuffer, Content> changed = new LinkedHashMap<>();
    sequences.forEach(
        (key, sequence) -> {
          if (sequence.hasChanged() || replaced.contains(key)) {
            changed.put(key, sequence.result());
          }
        });
    return changed;
  }

  /** Runs any command but a script or a guard. */
  public Answer run(Command command) {
    return switch (command) {
      case Command.On(List<byte[]> keys) -> {
        Content before = first();
        named = keys;
        yield new Answer(Status.SKIPPED, before, first(), nowMillis);
      }
      default -> runOn(named, command);
    };
  }

  /** The same on other keys, which only a command on several may have more than one of. */
  public Answer runOn(List<byte[]> keys, Command command) {
    if (command instanceof Command.Across across) {
      return across(keys, across);
    }
    Answer answer = sequenceOf(keys.getFirst()).run(command);
    changes += answer.isDone() ? 1 : 0;
    return answer;
  }

  /** Whatever it held, and however large that was. */
  public void replace(byte[] key, Content content) {
    var name = ByteBuffer.wrap(key);
    if (sequenceOf(key).outline().exists() || content.exists()) {
      sequences.put(name, open(content));
      replaced.add(name);
      changes++;
    }
  }

  private Answer across(List<byte[]> keys, Command.Across command) {
    Content before = first();
    int earlier = changes;
    try {
      Result result = command.verb().run(new Places(keys), command.words());
      Status status = changes > earlier ? Status.DONE : Status.SKIPPED;
      return new Answer(status, before, first(), nowMillis, ResultWire.encode(result));
    } catch (OverLimit limit) {
      byte[] problem = ResultWire.encode(limit.problem());
      return new Answer(Status.TOO_LARGE, before, before, nowMillis, problem);
    }
  }

  private Sequence sequenceOf(byte[] key) {
    return sequences.computeIfAbsent(
        ByteBuffer.wrap(key),
        name -> {
          Content base = bases.get(name);
          if (base == null) {
            missing.add(name);
          }
          return open(base == null ? Content.ABSENT : base);
        });
  }

  private Sequence open(Content base) {
    return new Sequence(base, nowMillis, watch -> false, Sequence.Scripts.NONE, work);
  }

  private final class Places implements Operands {
    private final List<byte[]> keys;
    private long shownBytes;

    Places(List<byte[]> keys) {
      this.keys = keys;
    }

    @Override
    public int count() {
      return keys.size();
    }

    @Override
    public byte[] name(int place) {
      return keys.get(place);
    }

    @Override
    public @Nullable ValueType type(int place) {
      Content content = sequenceOf(name(place)).outline();
      return content.exists() ? content.type() : null;
    }

    @Override
    public byte @Nullable [] string(int place) {
      if (type(place) != ValueType.STRING) {
        return null;
      }
      Content content = contentOf(name(place));
      shownBytes += content.valueBytes();
      if (shownBytes > Answers.MAX_BYTES) {
        throw new Transactions.TooLarge(); // It may name one key many times.
      }
      return Objects.requireNonNull(content.value());
    }

    @Override
    public @Nullable Table table(int place, ValueType type) {
      return contentOf(name(place)).tableOf(type, work);
    }

    @Override
    public Result run(int place, Verb verb, List<byte[]> words) {
      Answer answer = runOn(List.of(name(place)), new Command.Typed(verb, words, 0));
      if (answer.status() == Status.TOO_LARGE
          && answer.result() instanceof Result.Problem(String limit)) {
        throw new OverLimit(limit);
      }
      return answer.result();
    }

    @Override
    public void put(int place, ValueType type, byte[] value) {
      replace(name(place), new Content(value, value.length, Item.NEVER, type));
    }

    @Override
    public void copy(int from, int to) {
      replace(name(to), contentOf(name(from)));
    }

    @Override
    public void delete(int place) {
      replace(name(place), Content.ABSENT);
    }

    @Override
    public Work work() {
      return work;
    }
  }
}
