package io.steadytail.cluster.join;

import io.steadytail.cluster.wire.Occupant;
import io.steadytail.cluster.wire.Survey;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.Follow;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Network;
import java.time.Duration;
import java.util.List;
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
   * @param informant a node whose map may be newer than the folder's
   * @param passed hears what the folder says, and of any later disk
   */
  void start(
      Identity saved,
      @Nullable Member informant,
      Consumer<Identity> passed,
      Consumer<String> refused) {
    new Survey<>(loop, network, Follow.FROM_NOTHING, MapDelta.class)
        .ask(
            informant == null ? List.of() : List.of(informant.control()),
            PATIENCE,
            survey -> {
              Member listed = newestListing(saved, survey);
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
            });
  }

  private static Member newestListing(Identity saved, Survey<MapDelta> survey) {
    return survey.answers().values().stream()
        .filter(delta -> delta.advances(saved.map()) && delta.advances(null))
        .map(delta -> delta.applyTo(null).named(saved.name()))
        .filter(listed -> listed != null)
        .findFirst()
        .orElse(saved.member());
  }
}
