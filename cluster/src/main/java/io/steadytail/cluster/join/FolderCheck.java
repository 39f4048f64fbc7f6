package io.steadytail.cluster.join;

import io.steadytail.cluster.wire.Control.Describe;
import io.steadytail.cluster.wire.Control.Description;
import io.steadytail.cluster.wire.Survey;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Notices a folder from another cluster, by asking the seeds which cluster they are in.
 *
 * <p>It goes on asking until something confirms the folder, and never after that: the address of an
 * old seed may pass to another cluster, which must not stop a running node.
 */
final class FolderCheck {
  private static final Duration PATIENCE = Duration.ofMillis(700);
  private static final Duration RETRY = Duration.ofMillis(300);
  private static final int SEEDS_CHECKED = 5;

  /** Time for a cluster to elect a leader, whose call ends the check. */
  private static final int ROUNDS_ON_A_MEMBERS_WORD = 100;

  private final Loop loop;
  private final Network network;
  private final Member self;
  private final ClusterName name;
  private final List<Endpoint> asked;
  private int roundsOutnumbered;
  private boolean ended;

  FolderCheck(Loop loop, Network network, Member self, List<Endpoint> seeds, ClusterName name) {
    this.loop = loop;
    this.network = network.anonymous();
    this.self = self;
    this.name = name;
    asked = List.copyOf(seeds.subList(0, Math.min(seeds.size(), SEEDS_CHECKED)));
  }

  /**
   * @param passed runs once a round finds nothing against the folder, and hears of a node that runs
   *     in its cluster, if one answered. A folder from another address also needs another node's
   *     word, since its own cluster would take it in wherever it is
   * @param refused hears why it can't belong here, which may be after that
   */
  void start(Identity saved, Consumer<@Nullable Member> passed, Consumer<String> refused) {
    UUID own = saved.map().clusterId();
    var survey = new Survey<>(loop, network, new Describe(), Description.class);
    survey
        .until(_ -> confirms(inCluster(own, witnesses(survey.answers().values()))))
        .ask(
            asked,
            PATIENCE,
            _ -> {
              if (!ended) {
                judge(saved, witnesses(survey.answers().values()), passed, refused);
              }
            });
  }

  void end() {
    ended = true;
  }

  private void judge(
      Identity saved,
      List<Description> witnesses,
      Consumer<@Nullable Member> passed,
      Consumer<String> refused) {
    UUID own = saved.map().clusterId();
    List<Description> ours = inCluster(own, witnesses);
    List<Description> strangers =
        witnesses.stream().filter(node -> !ours.contains(node) && !isStale(node, saved)).toList();
    boolean inPlace = saved.member().isPlacedLike(self);
    // The seeds may be stale. Two misplaced folders that are both starting prove nothing of that.
    boolean vouchedFor = inPlace && ours.stream().anyMatch(Description::admitted);
    if (outnumber(strangers, ours)
        && (!vouchedFor || ++roundsOutnumbered > ROUNDS_ON_A_MEMBERS_WORD)) {
      refused.accept(
          ("this folder belongs to another cluster: it is from %s, and the seeds are in %s."
                  + " If the seeds are out of date, correct them and keep the folder")
              .formatted(own, strangers.getFirst().clusterId()));
      return;
    }
    boolean passes = confirms(ours) || inPlace || ours.size() > strangers.size();
    if (passes) {
      passed.accept(
          ours.stream()
              .filter(Description::admitted)
              .max(Comparator.comparing(Description::led))
              .map(Description::self)
              .orElse(null));
    }
    if (!confirms(ours)) {
      loop.schedule(RETRY.toNanos(), () -> start(saved, passes ? _ -> {} : passed, refused));
    }
  }

  /** If the settings and the folder agree on a name, it is a seed without it that is wrong. */
  private boolean isStale(Description seed, Identity saved) {
    return name.isGiven()
        && name.text().equals(saved.map().name())
        && !name.text().equals(seed.cluster().text());
  }

  /** A lone stranger without a leader may be the misplaced one, so it is not enough. */
  private boolean outnumber(List<Description> strangers, List<Description> ours) {
    return strangers.size() > ours.size()
        && (2 * strangers.size() > asked.size() || strangers.stream().anyMatch(Description::led));
  }

  /** Whether the other seeds could not outnumber these. */
  private boolean confirms(List<Description> ours) {
    return 2 * ours.size() >= asked.size();
  }

  /** A seed may lead to this very node, and several to one other, however they are spelled. */
  private List<Description> witnesses(Collection<Description> answers) {
    return answers.stream()
        .filter(node -> node.clusterId() != null && !isSelf(node.self()))
        .distinct()
        .toList();
  }

  private boolean isSelf(Member node) {
    return node.name().equals(self.name()) && node.address().equals(self.address());
  }

  private static List<Description> inCluster(UUID cluster, List<Description> nodes) {
    return nodes.stream().filter(node -> cluster.equals(node.clusterId())).toList();
  }
}
