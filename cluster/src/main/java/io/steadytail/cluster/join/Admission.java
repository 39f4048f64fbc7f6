package io.steadytail.cluster.join;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.cluster.wire.Control.Charter;
import io.steadytail.cluster.wire.Control.Hello;
import io.steadytail.cluster.wire.Control.Refusal;
import io.steadytail.cluster.wire.Links;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.core.Loop;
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

  /** Enough for the leader to see whether another holder of the name still runs. */
  private static final int REFUSALS_BORNE = 50;

  /** Hears, once, how admission ended. */
  public interface Verdict {
    void admitted(Identity identity, @Nullable Charter charter, boolean founding);

    void refused(String reason, boolean removed);
  }

  private final Loop loop;
  private final FolderCheck folderCheck;
  private final Links links;
  private final SavedFile<Identity> file;
  private final List<Endpoint> seeds;
  private final LongSupplier token;
  private final Verdict verdict;
  private Member self;
  private @Nullable UUID clusterId;
  private @Nullable Identity moved;
  private boolean asking;
  private boolean cancelled;
  private int hellos;
  private int refusals;

  public Admission(
      Loop loop,
      Network network,
      Links links,
      SavedFile<Identity> file,
      Member self,
      List<Endpoint> seeds,
      LongSupplier token,
      Verdict verdict) {
    this.loop = loop;

    this.links = links;
    this.file = file;
    this.self = self;
    this.seeds = new ArrayList<>(seeds);
    this.token = token;
    this.verdict = verdict;
    Collections.shuffle(this.seeds, loop.random());
    folderCheck = new FolderCheck(loop, network, this.seeds);
  }

  /** Runs {@code loaded} once {@link #clusterId} can be trusted. */
  public void start(Runnable loaded) {
    file.load(
        saved -> {
          clusterId = saved == null ? null : saved.map().clusterId();
          loaded.run();
          if (saved == null) {
            startAsking();
          } else if (!saved.name().equals(self.name())) {
            refuse("this folder belongs to " + saved.name() + ", not to " + self.name(), false);
          } else if (saved.isRemoved()
              && !(saved.isListed() && saved.member().isPlacedLike(self))) {
            refuse(Doorman.removedMessage(self.name()), true);
          } else {
            admitUnlessMisplaced(saved);
          }
        });
  }

  public Member self() {
    return self;
  }

  public @Nullable UUID clusterId() {
    return clusterId;
  }

  /** What its folder says, while it waits for the map to take its new address or zone. */
  public @Nullable Identity moved() {
    return asking ? moved : null;
  }

  public void cancel() {
    asking = false;
    cancelled = true;
    folderCheck.end();
  }

  /** A node that its cluster's leader calls is where it belongs, whatever its seeds say. */
  public void onCalled() {
    folderCheck.end();
  }

  public void onCharter(Charter charter) {
    Member listed = charter.map().named(self.name());
    if (!asking
        || listed == null
        || !listed.isPlacedLike(self)
        || (clusterId != null && !clusterId.equals(charter.map().clusterId()))) {
      return;
    }
    asking = false;
    boolean founding = clusterId == null && charter.founders().contains(token.getAsLong());
    clusterId = charter.map().clusterId();
    Identity identity = new Identity(listed.id(), self.name(), charter.map());
    file.save(identity);
    file.whenSaved(() -> admit(identity, charter, founding));
  }

  public void onRefusal(Refusal refusal) {
    if (asking && (refusal.kind() != Refusal.Kind.PASSING || ++refusals > REFUSALS_BORNE)) {
      refuse(refusal.reason(), refusal.kind() == Refusal.Kind.REMOVED);
    }
  }

  /** Seeds that are down don't hold a start up, but are still heeded when they come. */
  private void admitUnlessMisplaced(Identity saved) {
    folderCheck.start(
        saved.map().clusterId(),
        () -> {
          if (saved.member().isPlacedLike(self)) {
            admit(saved, null, false);
          } else {
            // It may be a copy of a running node's folder, so the leader has to agree first.
            moved = saved;
            self = self.withId(saved.id());
            startAsking();
          }
        },
        objection -> refuse(objection, false));
  }

  private void startAsking() {
    asking = !cancelled;
    sayHello();
  }

  private void sayHello() {
    if (!asking) {
      return;
    }
    if (++hellos % HELLOS_PER_LOG == 0) {
      LOG.warn(
          clusterId == null
              ? "Not in a cluster yet: waiting for a seed to admit this node, or for 'init'"
              : "Waiting for the cluster to accept this node's new address or zone. That needs"
                  + " most nodes running, with seeds that name their present addresses");
    }
    Hello hello = new Hello(self, token.getAsLong(), false);
    if (!seeds.isEmpty()) {
      Endpoint seed = seeds.get(hellos % seeds.size());
      if (hellos / seeds.size() % HELLOS_PER_LINK == HELLOS_PER_LINK - 1) {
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
    loop.schedule(RETRY_NANOS, this::sayHello);
  }

  private void admit(Identity identity, @Nullable Charter charter, boolean founding) {
    int needed = identity.member().shards();
    // With its own folder a removed node goes on, to see whether its copies are needed.
    if (identity.isRemoved() && charter != null) {
      refuse(Doorman.removedMessage(self.name()), true);
    } else if (self.shards() < needed) {
      refuse(
          "%s joined with %d shards, and can't run with %d"
              .formatted(self.name(), needed, self.shards()),
          false);
    } else if (!cancelled) {
      self = identity.member();
      verdict.admitted(identity, charter, founding);
    }
  }

  private void refuse(String reason, boolean removed) {
    asking = false;
    verdict.refused(reason, removed);
  }
}
