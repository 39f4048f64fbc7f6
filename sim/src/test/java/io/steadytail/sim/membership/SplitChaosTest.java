package io.steadytail.sim.membership;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.lease.LeaseTerms;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Splits clusters at random, often while they grow, and has one side give up the other in random
 * steps. Once an accepted loss could go on without force, the other side must have no lease (R13),
 * even when it meets a node that has lost its disk. {@code -Dsplits=N} runs more.
 */
class SplitChaosTest {
  private static final ClusterSettings SHORT_LEASES =
      ClusterSettings.defaults()
          .withPartitions(4)
          .withLease(LeaseTerms.defaults().withLength(Duration.ofSeconds(20)));

  @Test
  void noNodeThatWasGivenUpHasALeaseOnceALossMayBeAccepted() {
    int seeds = Integer.getInteger("splits", 30);
    long cleared = LongStream.rangeClosed(1, seeds).filter(SplitChaosTest::isCleared).count();

    System.out.println(cleared + " of " + seeds + " splits needed no force");
    assertThat(cleared).isStrictlyBetween(0L, (long) seeds);
  }

  private static boolean isCleared(long seed) {
    Random random = new Random(seed * 7919);
    Datacentre centre = new Datacentre(seed, SHORT_LEASES);
    centre.zones = random.nextInt(1, 4);
    centre.found(random.nextInt(3, 10));
    centre.mayFork = true;
    List<Machine> shuffled = new ArrayList<>(centre.machines);
    Collections.shuffle(shuffled, random);
    List<Machine> far = shuffled.subList(0, random.nextInt(2, shuffled.size()));
    List<Machine> late = centre.build(random.nextInt(4));
    late.forEach(Machine::start);
    centre.world.runFor(Duration.ofMillis(random.nextInt(1500)));
    centre.split(far, centre.machines.stream().filter(not(far::contains)).toList());
    centre.hiddenFromOperator = far;

    for (int from = 0; from < far.size(); ) {
      centre.runFor(random.nextInt(2, 12));
      int to = random.nextInt(from, far.size()) + 1;
      List<String> names = far.subList(0, to).stream().map(node -> node.name).toList();
      succeeds(centre, admin -> admin.remove(names));
      from = to;
      disturb(centre, far, random);
    }
    List<String> all = far.stream().map(node -> node.name).toList();
    if (!succeeds(centre, admin -> admin.remove(all))
        || !succeeds(centre, admin -> admin.awaitLeases(false))) {
      return false;
    }
    for (int second = 0; second < 50; second++) {
      assertThat(far).as("seed %d", seed).noneMatch(Machine::hasLease);
      if (second == 10) {
        far.forEach(SplitChaosTest::restart);
      } else if (second == 30) {
        leaveOneEmpty(centre, far, random);
      }
      centre.runFor(1);
    }
    return true;
  }

  /** The near side loses power, and one of its nodes comes back empty, in reach of the far side. */
  private static void leaveOneEmpty(Datacentre centre, List<Machine> far, Random random) {
    List<Machine> near = centre.machines.stream().filter(not(far::contains)).toList();
    near.forEach(Machine::kill);
    centre.network.heal();
    Machine wiped = near.get(random.nextInt(near.size()));
    wiped.wipe();
    wiped.start();
  }

  private static void disturb(Datacentre centre, List<Machine> far, Random random) {
    if (random.nextBoolean()) {
      restart(centre.node(random.nextInt(centre.machines.size())));
    } else {
      List<Machine> added = centre.build(random.nextInt(3));
      centre.split(added, far);
      added.forEach(Machine::start);
    }
    centre.runFor(1);
  }

  private static void restart(Machine machine) {
    machine.kill();
    machine.start();
  }

  private static boolean succeeds(
      Datacentre centre, Function<AdminClient, CompletableFuture<?>> command) {
    return centre.command(admin -> command.apply(admin).handle((_, failure) -> failure == null));
  }
}
