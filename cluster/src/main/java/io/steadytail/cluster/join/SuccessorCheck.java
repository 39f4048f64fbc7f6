package io.steadytail.cluster.join;

import io.steadytail.cluster.join.PartedMaps.Side;
import io.steadytail.cluster.wire.Control.Recall;
import io.steadytail.cluster.wire.Control.Recalled;
import io.steadytail.cluster.wire.Occupant;
import io.steadytail.cluster.wire.Survey;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Network;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a folder, before it is opened, that the node has gone on without it.
 *
 * <p>Safety rests on none of it, so silence is no objection. It keeps a service manager from
 * starting a replaced machine or a clone for ever, and saves a disk that was put back one start.
 */
final class SuccessorCheck {
  private static final Duration PATIENCE = Duration.ofMillis(700);

  private final Loop loop;
  private final Network network;
  private final long life;

  SuccessorCheck(Loop loop, Network network, long life) {
    this.loop = loop;
    this.network = network.anonymous();
    this.life = life;
  }

  /**
   * @param informant a node whose map may be newer than the folder's, or from another history
   * @param passed hears what the folder says, and of any later disk
   */
  void start(
      Identity saved,
      @Nullable Member informant,
      Consumer<Identity> passed,
      Consumer<String> refused) {
    new Survey<>(loop, network, new Recall(saved.map().digest()), Recalled.class)
        .ask(
            informant == null ? List.of() : List.of(informant.control()),
            PATIENCE,
            survey -> {
              Side other = sideOf(survey).orElse(new Side(saved.map(), false));
              if (!PartedMaps.atStart(saved.map(), other).givesWay()) {
                lookAt(newestListing(saved, other.map()), saved, passed, refused);
                return;
              }
              Identity next = saved.givingWayTo(other.map());
              if (next == null) {
                refused.accept(PartedMaps.leftBehindMessage(saved.name()));
              } else {
                lookAt(next.member(), next, passed, refused);
              }
            });
  }

  private void lookAt(
      Member listed, Identity saved, Consumer<Identity> passed, Consumer<String> refused) {
    Occupant.find(
        loop,
        network,
        listed,
        saved.map().clusterId(),
        life,
        PATIENCE,
        found -> {
          if (found == Occupant.ANOTHER) {
            refused.accept(Occupant.objection(listed));
          } else {
            passed.accept(saved.knowingOf(listed.disk()));
          }
        });
  }

  /** Empty if no other map than the folder's was shown. */
  private static Optional<Side> sideOf(Survey<Recalled> survey) {
    return survey.answers().values().stream()
        .findFirst()
        .flatMap(
            said -> Optional.ofNullable(said.map()).map(map -> new Side(map, said.hasLease())));
  }

  private static Member newestListing(Identity saved, ClusterMap other) {
    Member listed = other.supersedes(saved.map()) ? other.named(saved.name()) : null;
    return Objects.requireNonNullElse(listed, saved.member());
  }
}
