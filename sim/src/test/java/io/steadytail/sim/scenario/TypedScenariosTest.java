package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.ValueType;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimClient.Watching;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

/** Collections keep their type on every path between replicas, and a watch misses no write. */
class TypedScenariosTest extends Scene {
  private static final List<Command> ADD =
      List.of(new Command.Typed(Verb.SADD, List.of(new byte[1]), 0));
  private static final List<Command> ADD_OTHER =
      List.of(new Command.Typed(Verb.SADD, List.of(new byte[2]), 0));
  private static final List<Command> REMOVE_OTHER =
      List.of(new Command.Typed(Verb.SREM, List.of(new byte[2]), 0));

  @RepeatedTest(2)
  void theTypeSurvivesCatchUpARebuildAndRestarts() {
    c.crash();
    change(null, ADD);
    c.start();
    await(() -> c.isWhole() && entryOn(c, KEY) != null);
    wipeShards(a);
    await(() -> a.isWhole() && entryOn(a, KEY) != null);
    restart(b);
    awaitWhole(a, b, c);
    assertThat(List.of(a, b, c)).allMatch(node -> entryOn(node, KEY).type() == ValueType.SET);
  }

  @RepeatedTest(2)
  void aWatchHoldsOnAnAbsentKeyAndOnAValueHoweverLongAgoItBegan() {
    change(watch(), ADD);
    int bytes = valueBytes();
    Watching watching = watch();
    put("other");
    delete("other");
    awaitPurge("other");
    change(watching, ADD_OTHER);
    assertThat(bytes).isPositive().isLessThan(valueBytes());
  }

  @RepeatedTest(2)
  void aWatchNoticesAKeyThatWasChangedBack() {
    change(null, ADD);
    int bytes = valueBytes();
    Watching watching = watch();
    change(null, ADD_OTHER);
    change(null, REMOVE_OTHER);
    change(watching, ADD_OTHER);
    assertThat(valueBytes()).isEqualTo(bytes);
  }

  @RepeatedTest(2)
  void aWatchNoticesAKeyThatWasMadeAndDeletedEvenOnceThatIsPurged() {
    Watching watching = watch();
    put(KEY);
    delete(KEY);
    change(watching, ADD);
    assertThat(valueBytes()).isNegative();
    awaitPurge(KEY);
    change(watching, ADD);
    assertThat(valueBytes()).isNegative();
  }

  /** Their reads all pass, so only the proposer can tell. */
  @BothWays
  @RepeatedTest(8)
  void ofRacingWritesUnderOneWatchOnlyOneApplies() {
    change(null, ADD);
    int bytes = valueBytes();
    Watching watching = watch();
    List<SimClient> racers = Stream.generate(this::newClient).limit(5).toList();
    IntStream.range(0, racers.size())
        .mapToObj(
            i ->
                racers
                    .get(i)
                    .change(
                        KEY,
                        watching,
                        List.of(
                            new Command.Typed(Verb.SADD, List.of(new byte[] {(byte) (i + 1)}), 0)),
                        PATIENT,
                        NOTHING))
        .toList()
        .forEach(this::saved);
    assertThat(valueBytes()).isEqualTo(bytes + 7);
  }

  private Watching watch() {
    List<Watching> begun = new ArrayList<>();
    saved(client.watch(KEY, PATIENT, begun::add));
    return begun.getFirst();
  }

  private void change(Watching watching, List<Command> commands) {
    saved(client.change(KEY, watching, commands, PATIENT, NOTHING));
  }

  private int valueBytes() {
    return Stream.of(a, b, c)
        .map(node -> entryOn(node, KEY))
        .filter(Objects::nonNull)
        .max(Comparator.comparing(Entry::version))
        .map(Entry::valueBytes)
        .orElse(-1);
  }
}
