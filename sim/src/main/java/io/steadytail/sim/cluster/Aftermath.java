package io.steadytail.sim.cluster;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.ShardReplicas;
import io.steadytail.replica.ShardStatus;
import io.steadytail.sim.history.History;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What follows the faults: the cluster must converge, serve every key, and have told no lie. */
final class Aftermath {
  private static final Duration WHILE_CATCHING_UP = Duration.ofMinutes(1);
  private static final Duration ONCE_SETTLED = Duration.ofSeconds(2);
  private static final Duration KEEPER_DOWN = Duration.ofSeconds(8);

  private final SimCluster cluster;
  private final SimWorld world;
  private final History history;
  private final Convergence convergence;
  private final Wiretap wiretap;
  private final Map<Integer, Remains> remains = new TreeMap<>();

  /** Null until the first command that may lose writes. */
  private @Nullable Excuses excuses;

  Aftermath(SimCluster cluster, Wiretap wiretap) {
    this.wiretap = wiretap;
    this.cluster = cluster;
    world = cluster.world();
    history = cluster.history();
    convergence = new Convergence(cluster);
  }

  /**
   * @param mayNeedOperator whether two disks of one partition were lost at once
   */
  void run(boolean mayNeedOperator) {
    heal();
    cluster.expiries.resolve();
    history.check();
    cluster.awaitNo(this::whatIsUnanswered);
    cluster.awaitNo(
        () -> {
          cluster.operator().removeTheDead();
          replenish();
          dropStaleSeeds();
          discardWhatIsSetAside();
          if (mayNeedOperator || waitingForOperator().allMatch(this::followsFromOneLoss)) {
            acceptAnyLoss(mayNeedOperator);
          }
          return convergence.whatIsNotWhole().or(this::whatIsUnanswered).or(this::whatIsClosed);
        });
    requireSuccess(readEveryKey(WHILE_CATCHING_UP, false));
    cluster.awaitNo(() -> convergence.whatIsNotSettled().or(convergence::whatIsUnreadable));
    remains.values().forEach(Remains::check);
    readSettledKeys();
    cluster.awaitNo(cluster::whatSeatIsNotHealed);
    cluster.awaitNo(this::whatLingers);
    returnAMissingDisk();
    if (!cluster.consumers.isEmpty()) {
      cluster.awaitNo(convergence::whatIsNotSettled);
      cluster.consumers.forEach(SimConsumer::checkAtRest);
      history.check();
    }
  }

  /**
   * One lost disk makes two beside a copy that a pair purged without, or beside members that have
   * restarted. Those hold every write, so nothing may then be lost.
   */
  private boolean followsFromOneLoss(ShardStatus.Behind wait) {
    return wiretap.hasPairPurged(wait.partition())
        || cluster.mishaps.areLostAndItsRestartedPartners(
            wait.partition(), wait.nodes(), node -> cluster.withId(node).isRetired());
  }

  private void returnAMissingDisk() {
    List<Integer> afterLoss = remains.keySet().stream().filter(this::wentOnAfterLoss).toList();
    if (afterLoss.isEmpty() || cluster.missingDisks().areAllGone()) {
      return;
    }
    cluster.awaitNo(convergence::whatIsNotSettled);
    cluster.missingDisks().returnOne(afterLoss);
    cluster.awaitNo(
        () -> {
          discardWhatIsSetAside();
          return convergence.whatIsNotSettled();
        });
    cluster.missingDisks().checkNothingSpread();
    readSettledKeys();
  }

  private boolean wentOnAfterLoss(int partition) {
    return wiretap.lastStandings(partition).values().stream()
        .anyMatch(shown -> shown.watermarks().loss().mark() > 0);
  }

  private void heal() {
    cluster.network().heal();
    cluster.network().setWeather(Weather.CALM);
    for (SimNode node :
        Stream.concat(cluster.members().stream(), cluster.running().stream()).toList()) {
      node.disks().forEach(SimDisk::heal);
      node.setClockErrorMillis(0);
      node.resume();
      node.start();
    }
    // Stores look at their free space only once a tick.
    world.runFor(Duration.ofNanos(cluster.blueprint().engine().tickNanos()));
  }

  private Optional<String> whatLingers() {
    return cluster.running().stream()
        .filter(SimCluster::lingers)
        .map(node -> node + " is removed and not needed, but runs on")
        .findFirst();
  }

  private Optional<String> whatIsUnanswered() {
    if (!cluster.operator().isIdle()) {
      return Optional.of("an operator's command never works");
    }
    return cluster.clients.stream()
        .filter(client -> !client.isIdle())
        .map(client -> client + " never gets its answer")
        .findFirst();
  }

  private Optional<String> whatIsClosed() {
    return cluster.operator().isOpening()
        ? Optional.of("standby open never ends")
        : Optional.empty();
  }

  /** Does as such a node's log says. */
  private void dropStaleSeeds() {
    for (SimNode node : cluster.members()) {
      if (node.awaitsAStaleSeed()) {
        node.crash();
        node.start();
      }
    }
  }

  /** Giving up on a node while another drains can leave too few to take the partitions over. */
  private void replenish() {
    long staying =
        cluster.members().stream()
            .map(node -> cluster.memberNamed(node.name()))
            .filter(member -> member == null || member.status() == Member.Status.ACTIVE)
            .count();
    for (; staying < 3; staying++) {
      cluster.addNode();
    }
  }

  /** Does as the nodes' status says, having first checked that they refuse rather than guess. */
  private void acceptAnyLoss(boolean mayLoseWrites) {
    List<SimNode> lost =
        waitingForOperator()
            .flatMap(partition -> partition.nodes().stream())
            .distinct()
            .map(cluster::withId)
            .toList();
    if (!lost.isEmpty()
        && cluster.operator().isIdle()
        && cluster.members().stream().allMatch(SimNode::hasStarted)) {
      readEveryKey(Duration.ofMillis(300), false);
      waitingForOperator()
          .map(ShardStatus.Behind::partition)
          .forEach(
              p ->
                  remains.computeIfAbsent(
                      p, _ -> new Remains(cluster, p, wiretap.lastStandings(p), mayLoseWrites)));
      if (mayLoseWrites) {
        if (excuses == null) {
          excuses = new Excuses(cluster);
        }
        stopAKeeper(lost, excuses);
      }
      cluster
          .coverage()
          .count(
              mayLoseWrites
                  ? "operator: losses accepted"
                  : "operator: needed after one loss beside a pair");
      cluster.operator().acceptLoss(lost);
    }
  }

  /** Half of the time, a node that keeps a copy of a lost partition misses the command. */
  private void stopAKeeper(List<SimNode> lost, Excuses granting) {
    List<Integer> waiting = waitingForOperator().map(ShardStatus.Behind::partition).toList();
    for (SimNode node : cluster.members()) {
      boolean keeps =
          node.behind().stream()
              .anyMatch(
                  copy ->
                      copy.stage() == ShardStatus.Stage.MOVING
                          && remains.containsKey(copy.partition()));
      if (keeps && !lost.contains(node) && world.random().nextBoolean()) {
        cluster.coverage().count("accept-loss: a keeper is down");
        node.crash();
        waiting.forEach(partition -> granting.doWithoutCopyOf(node, partition));
        world.newLoop().schedule(KEEPER_DOWN.toNanos(), node::start);
        return;
      }
    }
  }

  private void discardWhatIsSetAside() {
    for (SimNode node : cluster.members()) {
      for (ShardStatus.Behind copy : node.behind()) {
        if (copy.stage() == ShardStatus.Stage.SET_ASIDE) {
          cluster.coverage().count("accept-loss: a copy is set aside");
          Optional.ofNullable(remains.get(copy.partition()))
              .ifPresent(left -> left.discardCopyOf(node));
          if (excuses != null) {
            excuses.doWithoutCopyOf(node, copy.partition());
          }
          node.tellReplicas(ShardReplicas::discardSetAside);
        }
      }
    }
  }

  private Stream<ShardStatus.Behind> waitingForOperator() {
    return cluster.members().stream()
        .flatMap(node -> node.behind().stream())
        .filter(partition -> partition.stage() == ShardStatus.Stage.WAITING_FOR_OPERATOR);
  }

  /** Also checks the history so far. */
  private List<Operation> readEveryKey(Duration timeout, boolean alsoWrite) {
    SimClient client = cluster.newClient(CoordinatorSettings.defaults());
    world.await(client::hasMap);
    List<Operation> operations = new ArrayList<>();
    Set<String> keys = new TreeSet<>(history.keys());
    if (excuses != null) {
      keys.addAll(excuses.granted());
    }
    for (String key : keys) {
      operations.add(client.get(key, true, timeout, () -> {}));
    }
    if (alsoWrite) {
      operations.add(client.put("last", 10, Expiry.NEVER, timeout, () -> {}));
    }
    world.runUntil(client::isIdle, timeout.multipliedBy(2));
    client.crash();
    if (excuses != null) {
      excuses.grantIn(partition -> remains.containsKey(partition) || wentOnAfterLoss(partition));
    }
    history.check();
    return operations;
  }

  /** The history has nothing to say of an excused key, so its copies judge the read. */
  private void readSettledKeys() {
    List<Operation> operations = readEveryKey(ONCE_SETTLED, true);
    requireSuccess(operations);
    operations.stream()
        .filter(operation -> !history.keys().contains(operation.key()) && !operation.isWrite())
        .forEach(convergence::checkAgainstTheCopies);
  }

  private static void requireSuccess(List<Operation> operations) {
    for (Operation operation : operations) {
      if (operation.result() != Operation.Result.OK) {
        throw new Violation(operation.key(), "fails although the faults have ended: " + operation);
      }
    }
  }
}
