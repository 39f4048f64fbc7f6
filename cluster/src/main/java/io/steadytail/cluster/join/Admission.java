package io.steadytail.cluster.join;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.cluster.wire.Control.Charter;
import io.steadytail.cluster.wire.Control.Hello;
import io.steadytail.cluster.wire.Control.Refusal;
import io.steadytail.cluster.wire.Links;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.DiskNumber;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Network;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out who this node is: from its folder, or else by name from its seeds.
 *
 * <p>An empty folder is good only if a {@link Charter} names this very process among the founders.
 * Any other empty folder belongs to a newcomer or to a node that lost its disk.
 */
public final class Admission {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(300);

  private static final int HELLOS_PER_LOG = 100;
  private static final int HELLOS_PER_LINK = 10;
  private static final int HELLOS_PER_SEARCH = 30;

  /** Enough for the leader to see whether another holder of the name still runs. */
  private static final int REFUSALS_BORNE = 50;

  /** Refusals pause while there is no leader, and the next one has to look for itself. */
  private static final int HELLOS_THAT_END_REFUSALS = 8;

  /** Hears, once, how admission ended. */
  public interface Verdict {
    void admitted(Identity identity, @Nullable Charter charter, boolean founding);

    void refused(String reason, Ending ending);
  }

  private final Loop loop;
  private final Network network;
  private final FolderCheck folderCheck;
  private final ClusterSearch search;
  private final Links links;
  private final SavedFile<Identity> file;
  private final SpareMap spare;
  private final List<Endpoint> seeds;
  private final ClusterName name;
  private final long life;
  private final LongSupplier token;
  private final Verdict verdict;
  private Member self;
  private @Nullable UUID clusterId;
  private @Nullable String savedName;
  private @Nullable Identity moved;
  private boolean asking;
  private boolean cancelled;
  private int hellos;
  private int refusals;
  private int hellosAtLastRefusal;

  public Admission(
      Loop loop,
      Network network,
      Links links,
      SavedFile<Identity> file,
      SpareMap spare,
      Member self,
      List<Endpoint> seeds,
      ClusterName name,
      long life,
      LongSupplier token,
      Verdict verdict) {
    this.loop = loop;
    this.network = network;
    this.links = links;
    this.file = file;
    this.spare = spare;
    this.self = self;
    this.seeds = new ArrayList<>(seeds);
    this.name = name;
    this.life = life;
    this.token = token;
    this.verdict = verdict;
    Collections.shuffle(this.seeds, loop.random());
    folderCheck = new FolderCheck(loop, network, self, this.seeds, name);
    search = new ClusterSearch(loop, network, self, this.seeds, name, this::onFound);
  }

  /** Runs {@code loaded} once {@link #clusterId} can be trusted. */
  public void start(Runnable loaded) {
    file.load(
        saved -> {
          clusterId = saved == null ? null : saved.map().clusterId();
          savedName = saved == null ? null : saved.map().name();
          loaded.run();
          if (saved == null) {
            startAsking();
          } else if (!saved.name().equals(self.name())) {
            refuse(
                "this folder belongs to " + saved.name() + ", not to " + self.name(),
                Ending.REFUSED);
          } else if (name.isGiven()
              && !saved.map().name().isEmpty()
              && !saved.map().name().equals(name.text())) {
            refuse(
                "this folder belongs to the cluster '%s', not to '%s'"
                    .formatted(saved.map().name(), name.text()),
                Ending.REFUSED);
          } else {
            spare.correct(
                saved, corrected -> admitUnlessRemoved(corrected, !corrected.equals(saved)));
          }
        });
  }

  public Member self() {
    return self;
  }

  public @Nullable UUID clusterId() {
    return clusterId;
  }

  /** As {@link Control.Description} describes it. */
  public @Nullable UUID leadsTo() {
    return clusterId == null ? search.leadsTo() : null;
  }

  /** That of the folder's cluster, or else that of the settings. */
  public ClusterName clusterName() {
    return savedName == null ? name : new ClusterName(savedName, false);
  }

  /** What its folder says, while it waits for the map to take its new address or zone. */
  public @Nullable Identity moved() {
    return asking ? moved : null;
  }

  public void cancel() {
    stopAsking();
    cancelled = true;
    folderCheck.end();
  }

  /** A node that its cluster's leader calls is where it belongs, whatever its seeds say. */
  public void onCalled() {
    folderCheck.end();
  }

  public void onCharter(Charter charter) {
    Member listed = charter.map().named(self.name());
    if (!asking || listed == null || !listed.isPlacedLike(self) || !isOfOwnCluster(charter)) {
      return;
    }
    if (moved != null
        && Generation.lineageOf(charter.map().version())
            < Generation.lineageOf(moved.map().version())) {
      return;
    }
    stopAsking();
    boolean founding = clusterId == null && charter.founders().contains(token.getAsLong());
    clusterId = charter.map().clusterId();
    long disk = moved != null ? moved.disk() : founding ? DiskNumber.FIRST : DiskNumber.NONE;
    long knownDisk = moved != null ? moved.latestDisk() : disk;
    Identity identity = new Identity(listed.id(), self.name(), charter.map(), disk, knownDisk);
    file.save(identity);
    file.whenSaved(() -> admit(identity, charter, founding));
  }

  public void onRefusal(Refusal refusal) {
    if (hellos - hellosAtLastRefusal > HELLOS_THAT_END_REFUSALS) {
      refusals = 0;
    }
    hellosAtLastRefusal = hellos;
    if (asking && (refusal.kind() != Refusal.Kind.PASSING || ++refusals > REFUSALS_BORNE)) {
      refuse(
          refusal.reason(),
          switch (refusal.kind()) {
            case REMOVED -> Ending.REMOVED;
            case REPLACED -> Ending.REPLACED;
            case PASSING, FORBIDDEN -> Ending.REFUSED;
          });
    }
  }

  /** A charter with founders is the word of {@code init}, which needs no seed's. */
  private boolean isOfOwnCluster(Charter charter) {
    UUID offered = charter.map().clusterId();
    return clusterId == null
        ? name.allows(charter.map(), self)
            && (search.hasFound(offered) || !charter.founders().isEmpty())
        : clusterId.equals(offered);
  }

  private void admitUnlessRemoved(Identity saved, boolean corrected) {
    if (corrected) {
      file.save(saved);
    }
    if (saved.isRemoved() && !(saved.isListed() && saved.member().isPlacedLike(self))) {
      refuse(Doorman.removedMessage(self.name()), Ending.REMOVED);
    } else {
      admitUnlessMisplaced(saved);
    }
  }

  /** Seeds that are down don't hold a start up, but are still heeded when they come. */
  private void admitUnlessMisplaced(Identity saved) {
    if (!saved.member().isPlacedLike(self)) {
      LOG.info("This folder is from another address or zone, so a seed must confirm its cluster");
    }
    folderCheck.start(
        saved,
        informant -> {
          if (saved.member().isPlacedLike(self)) {
            new SuccessorCheck(loop, network, life)
                .start(
                    saved,
                    informant,
                    identity -> admit(identity, null, false),
                    objection -> refuse(objection, Ending.REPLACED));
          } else {
            // It may be a copy of a running node's folder, so the leader has to agree first.
            moved = saved;
            self = self.withId(saved.id()).withDisk(saved.disk());
            startAsking();
          }
        },
        objection -> refuse(objection, Ending.REFUSED));
  }

  private void startAsking() {
    asking = !cancelled;
    sayHello();
  }

  private void stopAsking() {
    asking = false;
    search.end();
  }

  private void sayHello() {
    if (!asking) {
      return;
    }
    if (clusterId == null && hellos % HELLOS_PER_SEARCH == 0) {
      search.restart();
    }
    if (++hellos % HELLOS_PER_LOG == 0) {
      LOG.warn(
          clusterId == null
              ? "Not in a cluster yet: "
                  + requireNonNullElse(
                      search.doubt(), "waiting for a seed to admit this node, or for 'init'")
              : "Waiting for the cluster to accept this node's new address or zone. That needs"
                  + " most nodes running, with seeds that name their present addresses");
    }
    greet();
    loop.schedule(RETRY_NANOS, this::sayHello);
  }

  private void onFound(ClusterMap map) {
    if (name.allows(map, self)) {
      greet();
    } else {
      refuse(
          ("the seeds are in the cluster '%s'. If this node belongs there, set 'cluster = %1$s':"
                  + " an empty node that listens beyond loopback needs its cluster's name")
              .formatted(map.name()),
          Ending.REFUSED);
    }
  }

  private void greet() {
    ClusterName wanted = clusterId == null ? name : ClusterName.NONE;
    Hello hello = new Hello(self, wanted, token.getAsLong(), false);
    List<Endpoint> asked = clusterId == null ? search.seedsToAsk() : seeds;
    if (!asked.isEmpty()) {
      Endpoint seed = asked.get(hellos % asked.size());
      if (hellos / asked.size() % HELLOS_PER_LINK == HELLOS_PER_LINK - 1) {
        // A seed names no node, so its link may have reached one that can't help, even this one.
        links.close(seed);
      }
      links.send(seed, hello);
    }
    if (moved != null) {
      List<Member> members = moved.map().present();
      Member member = members.get(loop.random().nextInt(members.size()));
      if (member.id() != self.id() && !member.isStandIn()) {
        links.send(member.control(), hello);
      }
    }
  }

  private void admit(Identity identity, @Nullable Charter charter, boolean founding) {
    int needed = identity.member().shards();
    // With its own folder a removed node goes on, to see whether its copies are needed.
    if (identity.isRemoved() && charter != null) {
      refuse(Doorman.removedMessage(self.name()), Ending.REMOVED);
    } else if (self.shards() < needed) {
      refuse(
          "%s joined with %d shards, and can't run with %d"
              .formatted(self.name(), needed, self.shards()),
          Ending.REFUSED);
    } else if (!cancelled) {
      self = identity.member();
      verdict.admitted(identity, charter, founding);
    }
  }

  private void refuse(String reason, Ending ending) {
    stopAsking();
    cancelled = true;
    verdict.refused(reason, ending);
  }
}
