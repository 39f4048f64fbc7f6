package io.steadytail.sim.cluster;

import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.wire.Control;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.standby.Roles;
import io.steadytail.standby.Site;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Gives the production admin commands, and repeats each one until it has worked. */
public final class Operator {
  public static final String HOST = "operator";

  private static final long RETRY_NANOS = Duration.ofMillis(500).toNanos();

  private static final Duration POLL = Duration.ofMillis(10);

  private static final Pattern ALSO_SILENT = Pattern.compile("no answer from (.+?) either");

  private final SimCluster cluster;
  private final SimLoop loop;
  private final Network network;
  private final List<SimNode> condemned = new ArrayList<>();
  private final Set<SimNode> cutOff = new HashSet<>();
  private int openCommands;
  private int openRemovals;
  private boolean opensAfterLoss = true;
  private int openings;

  Operator(SimCluster cluster) {
    this.cluster = cluster;
    loop = cluster.world().newLoop();
    cluster
        .network()
        .setVersions(HOST, new VersionRange(Releases.PRESENT.oldest(), Releases.NEXT.newest()));
    network = cluster.network().attach(loop, HOST);
    cluster.network().addFilter((_, _, message, _) -> noteOrder(message));
  }

  /** Whoever gives the order, the command prints the next step. */
  private boolean noteOrder(Message message) {
    if (message instanceof Control.AcceptLoss order
        && order.gate() != null
        && order.gate().role() == WriteGate.Role.CLOSED) {
      openAfterLoss();
    }
    return true;
  }

  /** From now on it does not take the step that a loss ends with. */
  public void leaveClosed() {
    opensAfterLoss = false;
  }

  /** Runs {@code standby open}, which waits until every partition is served. */
  void openAfterLoss() {
    if (opensAfterLoss && openings++ == 0) {
      loop.execute(this::open);
    }
  }

  private void open() {
    cluster.history().note("operator: standby open");
    int asked = openings;
    SimLoop own = cluster.world().newLoop();
    String host = HOST + "-opening";
    Network links = cluster.network().attach(own, host);
    var maps = new MapFollower(own, links, cluster.seeds());
    var first = new CompletableFuture<ClusterMap>();
    maps.subscribe(first::complete);
    var _ =
        first
            .thenComposeAsync(_ -> Roles.open(new Site(own, links, maps, POLL)), own::execute)
            .whenCompleteAsync(
                (_, failure) -> {
                  own.kill();
                  cluster.network().reset(host);
                  openings -= failure == null ? asked : 0;
                  if (openings > 0) {
                    open();
                  }
                },
                loop::execute);
  }

  public boolean isOpening() {
    return openings > 0;
  }

  /** Drains a node if it answers, and gives up on it if not. */
  public void remove(SimNode node) {
    condemned.add(node);
    openRemovals++;
    insist("remove " + node, () -> removeOrSwitchOff(node).thenRun(() -> openRemovals--));
  }

  /** The map may have forgotten the node, or know it only as a stand-in. */
  private CompletableFuture<?> removeOrSwitchOff(SimNode node) {
    Member listed = cluster.map().member(node.id());
    if (listed == null) {
      node.destroy();
      return CompletableFuture.completedFuture(true);
    }
    return admin()
        .remove(List.of(listed.name()))
        .exceptionallyCompose(failure -> doAsTold(node, listed.name(), failure));
  }

  /**
   * After a fork, the cluster may not know the node, may wait for others that are gone, or may have
   * too few left to drain it.
   */
  private CompletableFuture<ClusterMap> doAsTold(SimNode node, String name, Throwable failure) {
    String told = AdminClient.reason(failure);
    if (!node.isDestroyed() && namesOnlyTheDestroyed(told)) {
      cluster.history().note("operator: switches off " + node);
      node.destroy();
    }
    if (told.contains("--force") && node.isDestroyed()) {
      cluster.history().note("operator: adds --force");
      return admin().remove(List.of(name), true);
    } else if (told.contains("--force")) {
      return CompletableFuture.failedFuture(failure);
    } else if (cluster.mayHaveForgotten()
        && told.contains("add one first")
        && cluster.members().stream().allMatch(SimNode::hasStarted)) {
      cluster.history().note("operator: starts " + cluster.addNode());
    } else if (cluster.mayHaveForgotten() && told.contains("no node named")) {
      node.destroy();
      cluster.forgetStoppedMaps();
    } else if (cluster.mayHaveForgotten() && told.contains("no answer from ")) {
      Stream<String> gone =
          Stream.of(told.substring(told.lastIndexOf("from ") + 5).split(", "))
              .filter(
                  silent ->
                      cluster
                          .named(silent)
                          .filter(each -> each.isRetired() || condemned.contains(each))
                          .isPresent());
      return admin().remove(Stream.concat(Stream.of(name), gone).distinct().toList());
    }
    return CompletableFuture.failedFuture(failure);
  }

  /** Then none can be started, which leaves the other advice: to switch the node off and force. */
  private boolean namesOnlyTheDestroyed(String told) {
    Matcher silent = ALSO_SILENT.matcher(told);
    return silent.find()
        && Stream.of(silent.group(1).split(", "))
            .allMatch(name -> cluster.named(name).filter(SimNode::isDestroyed).isPresent());
  }

  /** Repeats the removals that the map has forgotten, or that only began a drain of a dead node. */
  void removeTheDead() {
    if (cluster.mayHaveForgotten()) {
      condemned.stream()
          .filter(node -> node.isRunning() && cluster.map().member(node.id()) == null)
          .forEach(SimNode::destroy);
    }
    for (Member member : cluster.map().present()) {
      SimNode node = cluster.withId(member.id());
      // An accepted loss may be waiting for this very removal.
      boolean forgotten =
          cluster.mayHaveForgotten()
              && (node.isRetired()
                  || SimCluster.lingers(node)
                  || (condemned.contains(node) && !cluster.map().equals(node.map())));
      boolean diedDraining = node.isRetired() && member.status() == Member.Status.LEAVING;
      if (openRemovals == 0 && (forgotten || diedDraining)) {
        remove(node);
      }
    }
  }

  /**
   * Removes a node that runs on, cut off from the control plane. The cut outlasts the faults, but
   * not the removal: a map that forgets that has a member again, which must hear of it.
   *
   * @return what lifts the cut sooner
   */
  public Runnable removeCutOff(SimNode node) {
    SimNetwork.Filter cut = controlCut(node);
    cluster.network().addFilter(cut);
    cutOff.add(node);
    Runnable lift =
        () -> {
          cluster.network().removeFilter(cut);
          cutOff.remove(node);
        };
    BooleanSupplier isRemoved = () -> cluster.map().isRemoved(node.id());
    once(isRemoved, () -> once(() -> !isRemoved.getAsBoolean(), lift));
    remove(node);
    return lift;
  }

  /** Drops all that a node's control lane sends or is sent. */
  public static SimNetwork.Filter controlCut(SimNode node) {
    return (from, to, _, _) ->
        !(from.host().equals(node.name()) && from.lane() == Endpoint.CONTROL)
            && !(to.host().equals(node.name()) && to.lane() == Endpoint.CONTROL);
  }

  private void once(BooleanSupplier condition, Runnable task) {
    loop.schedule(
        RETRY_NANOS / 10,
        () -> {
          if (condition.getAsBoolean()) {
            task.run();
          } else {
            once(condition, task);
          }
        });
  }

  boolean reaches(SimNode node) {
    return !cutOff.contains(node);
  }

  public void acceptLoss(List<SimNode> nodes) {
    insist(
        "accept-loss " + nodes,
        () ->
            admin()
                .awaitLeases(false)
                .exceptionallyCompose(this::forceIfTold)
                .thenCompose(_ -> admin().acceptLoss(nodes.stream().map(this::nameOf).toList())));
  }

  private CompletableFuture<ClusterMap> forceIfTold(Throwable failure) {
    if (!AdminClient.reason(failure).contains("--force")) {
      return CompletableFuture.failedFuture(failure);
    }
    cluster.history().note("operator: adds --force");
    cluster.coverage().count("operator: losses accepted by force");
    return admin().awaitLeases(true);
  }

  /**
   * Asks once for a node to be drained. Unlike {@link #remove} it never gives the node up, so it
   * costs no copy even if the node happens to be down.
   */
  public void suggestDrain(SimNode node, SimNode through) {
    suggestRemoval(node, through, false);
  }

  /** Sends one request, without the command's checks. */
  public void suggestRemoval(SimNode node, SimNode through, boolean giveUp) {
    Message request = new Control.Remove(new TreeSet<>(Set.of(node.id())), giveUp, false);
    Link link =
        network.connect(
            through.control(),
            new Receiver() {
              @Override
              public void onUp(Link up) {
                up.send(request);
              }

              @Override
              public void onMessage(Link from, Message answer) {}
            });
    loop.schedule(RETRY_NANOS, link::close);
  }

  /** Asks once. It is refused unless every node answers on the next release. */
  public void tryToFinishUpgrade() {
    var _ =
        admin()
            .finishUpgrade()
            .whenComplete(
                (done, failure) ->
                    cluster
                        .history()
                        .note(
                            "upgrade finish: "
                                + (failure == null ? done : AdminClient.reason(failure))));
  }

  boolean hasCondemned(SimNode node) {
    return condemned.contains(node);
  }

  public boolean isIdle() {
    return openCommands == 0;
  }

  public AdminClient admin() {
    return new AdminClient(loop, network, cluster.seeds());
  }

  private String nameOf(SimNode node) {
    Member listed = cluster.map().member(node.id());
    return listed == null ? node.name() : listed.name();
  }

  private void insist(String command, Supplier<CompletableFuture<?>> call) {
    cluster.history().note("operator: " + command);
    openCommands++;
    var _ =
        call.get()
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    openCommands--;
                    return;
                  }
                  cluster.history().note("operator is told: " + AdminClient.reason(failure));
                  loop.schedule(
                      RETRY_NANOS,
                      () -> {
                        openCommands--;
                        insist(command, call);
                      });
                });
  }
}
