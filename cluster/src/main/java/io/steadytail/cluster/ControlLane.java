package io.steadytail.cluster;

import io.steadytail.cluster.join.Admission;
import io.steadytail.cluster.join.ClusterName;
import io.steadytail.cluster.join.Ending;
import io.steadytail.cluster.join.Founder;
import io.steadytail.cluster.join.Identity;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.lease.Renewal;
import io.steadytail.cluster.raft.MapLog;
import io.steadytail.cluster.raft.SeatHolder;
import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Links;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.cluster.wire.SeatState;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Follow;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's control loop. It checks the rights behind each message, and hands it to {@link
 * Admission} until the node knows who it is, and to a {@link Participant} from then on.
 */
public final class ControlLane implements Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(ControlLane.class);
  private static final Duration FOUNDING_PATIENCE = Duration.ofMinutes(10);
  private static final Control.Refusal OUTSIDER =
      new Control.Refusal("not in a cluster yet", Control.Refusal.Kind.PASSING);

  private final Site site;
  private final SeatHolder seats;
  private final SavedFile<Identity> identityFile;
  private final HeldVersion version;
  private final Admission admission;
  private final Rebuilder rebuilder;
  private @Nullable Participant participant;
  private boolean stopped;

  /**
   * Must be called on the control loop.
   *
   * @param self this node as its settings describe it, with no id
   */
  public ControlLane(
      Loop loop,
      Network network,
      Disk disk,
      SpareMap spare,
      Member self,
      List<Endpoint> seeds,
      ClusterSettings settings,
      LocalNode node) {
    List<Endpoint> others =
        seeds.stream().filter(seed -> !seed.address().equals(self.address())).toList();
    network.answerTo(self.name());
    seats = new SeatHolder(loop, disk, new SeatHost());
    site =
        new Site(
            loop,
            network,
            disk,
            spare,
            new Links(loop, network, this),
            others,
            others.size() < seeds.size(),
            seats.token(),
            settings,
            node);
    identityFile = SavedFile.withSmallReserve(loop, disk, "node", Identity.class);
    version = new HeldVersion(loop, disk, network.versions(), node::onClusterVersion);
    admission =
        new Admission(
            loop,
            network,
            site.links(),
            identityFile,
            spare,
            self,
            others,
            settings.name(),
            site.life(),
            seats::token,
            new Verdict());
    rebuilder =
        new Rebuilder(
            site, this::recollection, () -> participant != null && participant.needsLeader());
  }

  /** Starts. With founders, this start is also the step that creates the cluster on them. */
  public void start(List<Endpoint> founders) {
    version.load(this::loadUnlessTooOld);
    rebuilder.tick();
    if (!founders.isEmpty()) {
      var _ =
          new Founder(site.loop(), site.network())
              .found(founders, site.settings().partitions(), FOUNDING_PATIENCE)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      LOG.error("No cluster was created: {}", failure.getMessage());
                    }
                  });
    }
  }

  /** Hears from a shard that it has done its part, as newcomer, in an epoch. */
  public void onMoveDone(int partition, int epoch) {
    if (participant != null) {
      participant.condition().onMoveDone(partition, epoch);
    }
  }

  /** Hears from a shard that a process on that disk has taken over the node's id. */
  public void onSuperseded(long disk) {
    if (participant != null) {
      participant.disk().onOutranked(disk);
    }
  }

  public @Nullable SeatState seat() {
    return seats.state();
  }

  /** Falls silent, and saves the last map. */
  public void stop(Runnable done) {
    stopped = true;
    admission.cancel();
    rebuilder.stop();
    seats.stop();
    if (participant != null) {
      participant.stop();
    }
    site.links().closeAll();
    site.afterSaving(identityFile, done);
  }

  @Override
  public void onMessage(Link link, Message message) {
    if (stopped) {
      return;
    }
    if (participant != null && participant.hasEnded() && !(message instanceof Control.AskCopies)) {
      if (message instanceof Control.AskReport) {
        link.send(new Control.Refusal("no longer in the cluster", Control.Refusal.Kind.PASSING));
      }
    } else if (message instanceof Control control) {
      if (link.rights().include(control.needs())) {
        onControl(link, control);
      } else {
        link.send(
            new Control.Refusal(
                "this needs " + control.needs() + " rights", Control.Refusal.Kind.FORBIDDEN));
      }
    } else if (participant != null
        && message instanceof Renewal renewal
        && link.rights().include(Rights.NODE)) {
      participant.lease().onRenewal(link, renewal);
    } else if (participant != null && message instanceof Follow follow) {
      participant.maps().serve(link, follow);
    } else if (participant != null
        && message instanceof MapDelta delta
        && link.rights().include(Rights.NODE)) {
      participant.maps().onDelta(link, delta);
    }
  }

  @Override
  public void onDown(Link link) {
    if (participant != null) {
      participant.maps().forget(link);
    }
  }

  private void loadUnlessTooOld() {
    String objection = version.objectionToFolder();
    if (objection == null) {
      seats.load(() -> admission.start(() -> site.network().listen(this)));
    } else {
      site.end(objection, Ending.REFUSED);
    }
  }

  private void onControl(Link link, Control message) {
    if (message instanceof Control.Hello hello) {
      rebuilder.onHello(hello.self());
    }
    if (message instanceof Control.Describe) {
      describe(link);
    } else if (message instanceof Control.AskLife ask) {
      tellLife(link, ask.aboutClient());
    } else if (message instanceof Control.Recall recall) {
      rebuilder.onRecall(link, recall);
    } else if (participant != null) {
      participant.onControl(link, message);
      if (participant.condition().outlook() != null) {
        admission.onCalled();
      }
      if (message instanceof Control.Charter charter && charter.isFirstOfGeneration()) {
        identityFile.whenSaved(() -> describe(link));
      }
    } else {
      switch (message) {
        case Control.Charter charter -> {
          admission.onCharter(charter);
          identityFile.whenSaved(() -> describe(link));
        }
        case Control.Refusal refusal -> admission.onRefusal(refusal);
        case Control.AskReport _ -> link.send(OUTSIDER);
        default -> {}
      }
    }
  }

  private Control.@Nullable Recalled recollection() {
    Identity identity = participant == null ? admission.moved() : participant.maps().identity();
    return identity == null || identity.isRemoved()
        ? null
        : new Control.Recalled(
            admission.self().withDisk(identity.disk()),
            identity.map(),
            seats.token(),
            participant != null && participant.isLed());
  }

  private void tellLife(Link link, @Nullable String client) {
    UUID cluster = admission.clusterId();
    if (cluster == null) {
      link.send(OUTSIDER);
    } else if (client == null) {
      link.send(new Control.Life(cluster, site.life(), null));
    } else {
      site.node()
          .portsUsedBy(
              client,
              ports -> {
                var found = new Control.ClientPorts(client, ports);
                link.send(new Control.Life(cluster, site.life(), found));
              });
    }
  }

  private void describe(Link link) {
    boolean led = participant != null && participant.condition().outlook() != null;
    link.send(
        new Control.Description(
            admission.self(),
            admission.clusterId(),
            participant == null
                ? admission.clusterName()
                : new ClusterName(participant.maps().current().name(), false),
            seats.token(),
            seats.seat(),
            participant != null,
            led,
            site.settings().partitions(),
            admission.leadsTo()));
  }

  private final class Verdict implements Admission.Verdict {
    @Override
    public void admitted(Identity identity, Control.@Nullable Charter charter, boolean founding) {
      String objection = version.objectionTo(identity.map());
      if (objection != null) {
        refused(objection, Ending.REFUSED);
        return;
      }
      version.start(identity.map());
      participant = new Participant(site, identityFile, identity, seats, version);
      participant.start(charter, founding);
    }

    @Override
    public void refused(String reason, Ending ending) {
      site.end(reason, ending);
    }
  }

  private final class SeatHost implements SeatHolder.Host {
    @Override
    public void send(int node, Control message) {
      if (participant != null && !stopped) {
        participant.send(node, message);
      }
    }

    @Override
    public void committed(ClusterMap map) {
      if (participant != null && !stopped) {
        participant.maps().offer(map);
      }
    }

    @Override
    public void elected(MapLog log) {
      if (participant != null) {
        participant.lead(log);
      }
    }
  }
}
