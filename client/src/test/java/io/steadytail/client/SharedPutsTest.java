package io.steadytail.client;

import static io.steadytail.client.Rig.KEY;
import static io.steadytail.client.Rig.MILLI;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedPutsTest {
  private final SimWorld world = new SimWorld(1);
  private final Map<String, Outcome<Boolean>> sent = new LinkedHashMap<>();
  private final Map<String, Expiry> expiries = new TreeMap<>();
  private final Map<String, String> heard = new TreeMap<>();
  private final Set<String> gone = new HashSet<>();
  private final SharedPuts puts =
      new SharedPuts(
          world.newLoop(),
          (_, value, expiry, _, outcome) -> {
            sent.put(new String(value, UTF_8), outcome);
            expiries.put(new String(value, UTF_8), expiry);
          },
          () -> {});

  @BeforeEach
  void makeTheKeyHot() {
    for (int i = 0; i < SharedPuts.MOST_AT_ONCE; i++) {
      put("early" + i, 100);
    }
  }

  @Test
  void onlyTheLastWaitingValueIsSentAndAllAreSavedWithIt() {
    put("a", 100);
    put("b", 100);
    assertThat(sent).hasSize(SharedPuts.MOST_AT_ONCE);

    succeed("early0");
    put("c", 100);
    assertThat(heard).containsOnlyKeys("early0");
    assertThat(sent).containsKey("b").doesNotContainKeys("a", "c");

    succeed("b");
    assertThat(heard).isEqualTo(Map.of("early0", "saved", "a", "saved", "b", "saved"));
    assertThat(sent).containsKey("c");
  }

  @Test
  void onlyTheValueThatWasSentIsUncertain() {
    put("a", 100);
    put("b", 100);
    succeed("early0");
    sent.get("b").failed(Failure.UNCERTAIN, "late");
    world.runFor(Duration.ZERO);

    assertThat(heard).containsEntry("a", "REFUSED").containsEntry("b", "UNCERTAIN");
  }

  @Test
  void aPutThatIsRefusedAtItsDeadlineWasNeverSent() {
    put("patient", 500);
    put("hasty", 200);
    succeed("early0");
    world.runFor(Duration.ofMillis(201));
    assertThat(heard).containsEntry("hasty", "REFUSED").doesNotContainKey("patient");
    succeed("patient");

    assertThat(sent).doesNotContainKey("hasty");
    assertThat(expiries).containsEntry("patient", new Expiry.After(500));
    assertThat(heard).containsEntry("hasty", "REFUSED").containsEntry("patient", "saved");
  }

  @Test
  void aCallerInMoreOfAHurryDoesNotWait() {
    put("a", 10);

    assertThat(sent).containsKey("a");
  }

  @Test
  void aHurriedPutThatHasEndedMakesNobodyWait() {
    put("a", 10);
    succeed("a");
    put("b", 10);

    assertThat(sent).containsKey("b");
  }

  @Test
  void callersWhoStillWaitAreNotRefusedWithAnOwnerWhoHasGone() {
    put("stays", 100);
    put("goes", 100);
    succeed("early0");
    gone.add("goes");
    sent.get("goes").failed(Failure.REFUSED, Outcome.GONE);
    world.runFor(Duration.ZERO);
    succeed("stays");

    assertThat(heard).containsEntry("goes", "REFUSED").containsEntry("stays", "saved");
  }

  private void succeed(String value) {
    sent.get(value).succeeded(true);
    world.runFor(Duration.ZERO);
  }

  private void put(String value, long millis) {
    puts.put(
        KEY,
        Rig.bytes(value),
        new Expiry.After(millis),
        world.nowNanos() + millis * MILLI,
        new Outcome<>() {
          @Override
          public void succeeded(Boolean existed) {
            heard.put(value, "saved");
          }

          @Override
          public void failed(Failure failure, String reason) {
            heard.put(value, failure.name());
          }

          @Override
          public boolean isAwaited() {
            return !gone.contains(value);
          }
        });
  }
}
