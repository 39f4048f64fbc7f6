package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Life;
import java.util.List;

/** Clones of one process, as CRaC and Lambda SnapStart make them, have the same generators. */
class ClonedClientScenariosTest extends StandbyScene {
  @Scenario
  void twoClonesNeverShareAWriter() {
    done(regions.clonedApp(east).put("one", 1));
    done(regions.clonedApp(east).put("other", 2));

    assertThat(writerOf("one")).isNotEqualTo(writerOf("other"));
  }

  @Scenario
  void onlyOneOfTwoClonesGetsALock() {
    byte[] mine = "mine".getBytes(UTF_8);
    var take = new Command.Put(mine, Life.ENDLESS, Command.When.ABSENT, null, false);

    assertThat(race(take)).filteredOn(Answer::isDone).hasSize(1);
  }

  @Scenario
  void theIncrementsOfTwoClonesBothCount() {
    race(new Command.Add(1));

    assertThat(done(inEast.watch(KEY)).found().value()).asString(UTF_8).isEqualTo("2");
  }

  private long writerOf(String key) {
    return done(inEast.watch(key)).watch().version().writer();
  }

  private List<Answer> race(Command command) {
    var one = regions.clonedApp(east).change(KEY, command);
    var other = regions.clonedApp(east).change(KEY, command);
    return List.of(done(one).getFirst(), done(other).getFirst());
  }
}
