package io.steadytail.cluster.join;

import io.steadytail.cluster.wire.Control.Describe;
import io.steadytail.cluster.wire.Control.Description;
import io.steadytail.cluster.wire.Survey;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.Follow;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Network;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replaced machine that starts again from displacing its successor.
 *
 * <p>Of two processes with one id, the replicas let the later one count, and end the other. That is
 * safe either way, but service managers would restart the two in turn for ever.
 */
final class SuccessorCheck {
  private static final Duration PATIENCE = Duration.ofMillis(700);

  private final Loop loop;
  private final Network network;
  private final Identity saved;
  private final LongSupplier token;

  SuccessorCheck(Loop loop, Network network, Identity saved, LongSupplier token) {
    this.loop = loop;
    this.network = network.anonymous();
    this.saved = saved;
    this.token = token;
  }

  /**
   * Asks who answers where the cluster expects this node. Silence is no objection.
   *
   * @param informant a node whose map may be newer than the folder's
   */
  void start(@Nullable Member informant, Runnable passed, Consumer<String> refused) {
    new Survey<>(loop, network, Follow.FROM_NOTHING, MapDelta.class)
        .ask(
            informant == null ? List.of() : List.of(informant.control()),
            PATIENCE,
            survey ->
                askAt(
                    survey.answers().values().stream()
                        .filter(delta -> delta.advances(null))
                        .map(delta -> delta.applyTo(null))
                        .filter(map -> map.clusterId().equals(saved.map().clusterId()))
                        .map(map -> map.named(saved.name()))
                        .filter(listed -> listed != null)
                        .findFirst()
                        .orElse(saved.member()),
                    passed,
                    refused));
  }

  private void askAt(Member listed, Runnable passed, Consumer<String> refused) {
    new Survey<>(loop, network, new Describe(), Description.class)
        .ask(
            List.of(listed.control()),
            PATIENCE,
            survey -> {
              if (survey.answers().values().stream().anyMatch(this::isSuccessor)) {
                refused.accept(
                    "another process already runs as " + saved.name() + " at " + listed.address());
              } else {
                passed.run();
              }
            });
  }

  private boolean isSuccessor(Description node) {
    return saved.map().clusterId().equals(node.clusterId()) && node.token() != token.getAsLong();
  }
}
