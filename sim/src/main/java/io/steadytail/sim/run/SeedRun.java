package io.steadytail.sim.run;

import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.Coverage;
import io.steadytail.sim.cluster.Restoration;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.history.History;
import io.steadytail.sim.history.Violation;
import io.steadytail.sim.run.LossBudget.Policy;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed: a cluster is founded, works through a storm of faults, and must then
 * converge with every promise kept.
 *
 * @param digest equal for two runs only if every event came at the same time
 */
public record SeedRun(
    long seed,
    Blueprint blueprint,
    History history,
    Coverage coverage,
    long digest,
    @Nullable Throwable failure) {

  private static final int SEEDS_PER_RESTORATION = 11;

  public static SeedRun of(long seed, boolean membership) {
    return of(seed, membership, false);
  }

  /** Recording the messages changes nothing else about the run. */
  public static SeedRun of(long seed, boolean membership, boolean recordMessages) {
    return of(seed, membership, false, recordMessages);
  }

  /** With {@code conditional}, most operations are conditional writes or race with them. */
  public static SeedRun of(
      long seed, boolean membership, boolean conditional, boolean recordMessages) {
    Dice dice =
        new Dice(new SplittableRandom(membership ? ~seed : seed).split(), membership ? 4 : 1);
    Blueprint blueprint =
        Blueprint.draw(
            dice.random(),
            membership ? dice.between(3, 5) : dice.oneIn(8) ? 4 : 3,
            dice.slowdown());
    boolean replacesSilentNodes = membership && dice.oneIn(5);
    if (replacesSilentNodes) {
      blueprint =
          blueprint.withCluster(blueprint.cluster().withReplaceAfter(Duration.ofSeconds(3)));
    }
    SimCluster cluster = new SimCluster(seed, blueprint);
    if (seed % 2 == 0) {
      cluster.keepEndMarks();
    } else if (replacesSilentNodes) {
      cluster.ruleOutSnapshots();
    }
    if (conditional && dice.oneIn(3)) {
      cluster.releases().beginWithThePrevious();
    }
    if (membership) {
      cluster.spreadOver(new SplittableRandom(seed).nextInt(1, 5));
    }
    if (recordMessages) {
      cluster
          .network()
          .addFilter(
              (from, to, message, _) -> {
                cluster
                    .history()
                    .note("    " + from.host() + " sends " + to.host() + " " + message);
                return true;
              });
    }
    Throwable failure = null;
    try {
      cluster.found();
      Workload workload = new Workload(cluster, dice, conditional);
      Chaos chaos = new Chaos(cluster, dice);
      // The timer may give up a node at any moment, which spends the one loss that is allowed.
      Policy policy =
          replacesSilentNodes
              ? Policy.NONE
              : dice.oneIn(10) ? Policy.ANY_THAT_SHOW : Policy.ONE_AT_A_TIME;
      LossBudget losses = new LossBudget(cluster, policy);
      ProcessFaults.offer(chaos, workload);
      NetworkFaults.offer(chaos, workload);
      LeaseFaults.offer(chaos);
      DiskFaults.offer(chaos, losses);
      if (conditional) {
        OutsiderFaults.offer(chaos, losses);
      }
      if (policy == Policy.ANY_THAT_SHOW) {
        BeyondTheModel.include(chaos);
      }
      if (membership) {
        MembershipFaults.start(chaos, losses, replacesSilentNodes);
      }
      RollingUpgrades.offer(chaos);
      FeedWork.offer(chaos, seed);
      chaos.start();
      cluster.world().runFor(dice.millis(2000, 4000));
      workload.stop();
      chaos.end();
      cluster.finish(policy == Policy.ANY_THAT_SHOW);
      if (seed % SEEDS_PER_RESTORATION == SEEDS_PER_RESTORATION - 1) {
        Restoration.play(cluster, dice.random());
      }
    } catch (RuntimeException | AssertionError thrown) {
      failure = thrown;
    }
    return new SeedRun(
        seed, blueprint, cluster.history(), cluster.coverage(), cluster.world().digest(), failure);
  }

  /** The faults, and the operations on the key that went wrong, followed by what was wrong. */
  public String report() {
    StringWriter text = new StringWriter();
    text.append("seed " + seed + " with " + blueprint + "\n");
    if (failure instanceof Violation violation) {
      text.append(history.print(violation.key().isEmpty() ? History.NO_KEY : violation.key()));
      text.append(violation.getMessage()).append("\n");
    } else if (failure != null) {
      text.append(history.print(History.NO_KEY));
      failure.printStackTrace(new PrintWriter(text));
    }
    return text.toString();
  }
}
