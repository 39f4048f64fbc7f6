package io.steadytail.sim.cluster;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.ShardReplicas;
import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A settled cluster's folders are copied, and it lives through some losses. It then goes on from
 * the copies, and one of the disks that it gave up comes back. That disk alone must be set aside,
 * and every write since the restore must stand (R11).
 */
public final class Restoration {
  private static final Duration PATIENT = Duration.ofMinutes(1);
  private static final List<String> KEYS =
      IntStream.range(0, 8).mapToObj(i -> "restored-" + i).toList();

  private final SimCluster cluster;
  private final RandomGenerator random;
  private final Convergence convergence;
  private final List<SimNode> nodes;

  /** The name of each key's last value, unless it was deleted. */
  private final Map<String, String> written = new TreeMap<>();

  private @Nullable SimNode returned;
  private final Set<Integer> setAside = new TreeSet<>();

  private Restoration(SimCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    convergence = new Convergence(cluster);
    nodes = cluster.members();
  }

  public static void play(SimCluster cluster, RandomGenerator random) {
    // A node that is still leaving would be a member in the copies, but not in the simulator.
    List<Member> listed = cluster.map().present();
    if (listed.size() == cluster.members().size()
        && listed.stream().allMatch(member -> member.status() == Member.Status.ACTIVE)) {
      new Restoration(cluster, random).play();
    }
  }

  private void play() {
    cluster.allowForks();
    cluster.consumers.forEach(SimConsumer::crash);
    cluster.clients.forEach(SimClient::crash);
    KEYS.forEach(cluster.history()::excuseLoss);
    writeAll(false);
    Map<SimNode, List<SimDisk.Snapshot>> copies = copyFolders();
    loseDisks(random.nextInt(4));
    writeAll(false);
    Map<SimNode, List<SimDisk.Snapshot>> givenUp = copyFolders();

    boolean byForce = random.nextBoolean();
    note("all folders are put back, " + (byForce ? "and adopted by force" : "as copies"));
    nodes.forEach(node -> putBack(node, copies));
    nodes.forEach(byForce ? SimNode::vouchForFiles : SimNode::noteCopiedFiles);
    nodes.forEach(SimNode::start);
    settle();
    loseDisks(random.nextInt(2));
    writeAll(true);

    bringBack(nodes.get(random.nextInt(nodes.size())), givenUp);
    checkWrites();
    cluster.history().check();
  }

  /** The copies are equal, so no key is lost. */
  private void loseDisks(int times) {
    for (int i = 0; i < times; i++) {
      List<SimNode> shuffled = new ArrayList<>(nodes);
      Collections.shuffle(shuffled, random);
      note("two disks are lost, in a history that may be given up");
      for (SimNode node : shuffled.subList(0, 2)) {
        node.crash();
        node.disks().stream().skip(1).forEach(SimDisk::wipe);
      }
      if (random.nextBoolean()) {
        shuffled.getFirst().disks().getFirst().wipe(); // Its node then needs a new disk number.
      }
      nodes.forEach(SimNode::start);
      settle();
    }
  }

  private void bringBack(SimNode node, Map<SimNode, List<SimDisk.Snapshot>> givenUp) {
    note("a disk that was given up comes back");
    returned = node;
    putBack(node, givenUp);
    node.start();
    for (SimNode other : nodes) {
      if (other != node && random.nextInt(3) == 0) {
        cluster.world().runFor(Duration.ofMillis(random.nextInt(300)));
        other.cutPower();
        other.start();
      }
    }
    settle();
    for (String key : KEYS) {
      int partition = cluster.map().partitionOf(Values.encode(key));
      if (cluster.map().placements().get(partition).members().contains(node.id())
          && !setAside.contains(partition)) {
        throw new Violation(key, node + " was given up, but did not keep its copy aside");
      }
    }
  }

  /** Does as {@code status} says, until the copies are equal. */
  private void settle() {
    cluster.awaitNo(
        () -> {
          nodes.forEach(SimNode::start);
          nodes.forEach(this::discardWhatIsSetAside);
          List<SimNode> lost =
              nodes.stream()
                  .flatMap(node -> at(node, Stage.WAITING_FOR_OPERATOR))
                  .flatMap(copy -> copy.nodes().stream())
                  .distinct()
                  .map(cluster::withId)
                  .toList();
          Operator operator = cluster.operator();
          if (!lost.isEmpty()
              && operator.isIdle()
              && nodes.stream().allMatch(SimNode::hasStarted)) {
            operator.acceptLoss(lost);
          }
          return convergence
              .whatIsNotRebuilt()
              .or(
                  () ->
                      Optional.of("an operator's command never ends")
                          .filter(_ -> !operator.isIdle() || operator.isOpening()));
        });
  }

  private void discardWhatIsSetAside(SimNode node) {
    List<Integer> partitions = at(node, Stage.SET_ASIDE).map(Behind::partition).toList();
    if (partitions.isEmpty()) {
      return;
    }
    if (node != returned) {
      throw new Violation(node + " was not given up, but has set aside " + partitions);
    }
    setAside.addAll(partitions);
    node.tellReplicas(ShardReplicas::discardSetAside);
  }

  private void writeAll(boolean deletesSome) {
    SimClient client = newClient();
    for (String key : KEYS) {
      if (deletesSome && random.nextInt(3) == 0) {
        var _ = done(client.delete(key, PATIENT, () -> {}));
        written.remove(key);
      } else {
        written.put(key, done(client.put(key, 10, Expiry.NEVER, PATIENT, () -> {})).value());
      }
    }
    client.crash();
    settle();
  }

  private void checkWrites() {
    SimClient client = newClient();
    for (String key : KEYS) {
      Operation read = done(client.get(key, true, PATIENT, () -> {}));
      if (!Objects.equals(read.value(), written.get(key))) {
        throw new Violation(key, "should be " + written.get(key) + " since the restore: " + read);
      }
    }
    client.crash();
  }

  private SimClient newClient() {
    SimClient client = cluster.newClient(CoordinatorSettings.defaults());
    cluster.world().await(client::hasMap);
    return client;
  }

  private Operation done(Operation operation) {
    cluster.world().await(operation::hasEnded);
    if (operation.result() != Operation.Result.OK) {
      throw new Violation(operation.key(), "fails in a settled cluster: " + operation);
    }
    return operation;
  }

  private Map<SimNode, List<SimDisk.Snapshot>> copyFolders() {
    Map<SimNode, List<SimDisk.Snapshot>> copies = new HashMap<>();
    nodes.forEach(node -> copies.put(node, node.disks().stream().map(SimDisk::snapshot).toList()));
    return copies;
  }

  private static void putBack(SimNode node, Map<SimNode, List<SimDisk.Snapshot>> copies) {
    node.crash();
    for (int i = 0; i < node.disks().size(); i++) {
      node.disks().get(i).rollBack(Objects.requireNonNull(copies.get(node)).get(i));
    }
  }

  private static Stream<Behind> at(SimNode node, Stage stage) {
    return node.behind().stream().filter(copy -> copy.stage() == stage);
  }

  private void note(String fault) {
    cluster.coverage().count("fault: " + fault);
    cluster.history().note("FAULT " + fault);
  }
}
