package io.steadytail.cluster.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.core.Loop;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Puts one question to many nodes, over links of its own. It ends once each has answered or can't
 * be connected to, or at its deadline, so a frozen node only delays it.
 */
public final class Survey<T extends Message> {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(700);

  private final Loop loop;
  private final Network network;
  private final Message question;
  private final Class<T> answerType;
  private final Map<Endpoint, Link> links = new LinkedHashMap<>();
  private final Map<Endpoint, T> answers = new LinkedHashMap<>();
  private final Set<Endpoint> settled = new HashSet<>();
  private final Set<Endpoint> outsiders = new HashSet<>();
  private @Nullable VersionRange sharedVersions;
  private Predicate<T> conclusive = _ -> false;
  private boolean insists;
  private @Nullable String refusal;
  private @Nullable Consumer<Survey<T>> done;

  public Survey(Loop loop, Network network, Message question, Class<T> answerType) {
    this.loop = loop;
    this.network = network;
    this.question = question;
    this.answerType = answerType;
    sharedVersions = network.versions();
  }

  /** Lets one answer end the survey. */
  public Survey<T> until(Predicate<T> isConclusive) {
    conclusive = isConclusive;
    return this;
  }

  /** Waits for nodes that can't be connected to as well. For those that were just heard from. */
  public Survey<T> insisting() {
    insists = true;
    return this;
  }

  public void ask(Collection<Endpoint> nodes, Duration patience, Consumer<Survey<T>> whenDone) {
    done = whenDone;
    nodes.forEach(node -> links.computeIfAbsent(node, _ -> network.connect(node, new Asked(node))));
    loop.schedule(links.isEmpty() ? 0 : patience.toNanos(), this::finish);
    loop.schedule(RETRY_NANOS, this::repeat);
  }

  /** In the order of their arrival. */
  public Map<Endpoint, T> answers() {
    return answers;
  }

  /** The cluster versions that the asker and all who answered have, or null if there are none. */
  public @Nullable VersionRange sharedVersions() {
    return sharedVersions;
  }

  /** What some node said, if the asker lacks the rights. */
  public @Nullable String refusal() {
    return refusal;
  }

  /** The nodes that run, and say that they are in no cluster. */
  public Set<Endpoint> outsiders() {
    return outsiders;
  }

  private void repeat() {
    if (done != null) {
      links.forEach(
          (node, link) -> {
            if (!answers.containsKey(node)) {
              link.send(question);
            }
          });
      loop.schedule(RETRY_NANOS, this::repeat);
    }
  }

  private void finish() {
    Consumer<Survey<T>> waiting = done;
    if (waiting != null) {
      done = null;
      links.values().forEach(Link::close);
      waiting.accept(this);
    }
  }

  private final class Asked implements Receiver {
    private final Endpoint node;

    Asked(Endpoint node) {
      this.node = node;
    }

    @Override
    public void onUp(Link link) {
      if (!answers.containsKey(node)) {
        settled.remove(node);
        link.send(question);
      }
    }

    @Override
    public void onDown(Link link) {
      if (!insists) {
        settle();
      }
    }

    @Override
    public void onMessage(Link link, Message message) {
      if (done != null && answerType.isInstance(message)) {
        T answer = answerType.cast(message);
        answers.put(node, answer);
        sharedVersions = sharedVersions == null ? null : sharedVersions.sharedWith(link.versions());
        if (conclusive.test(answer)) {
          finish();
        }
        settle();
      } else if (message instanceof Control.Refusal refused) {
        if (refused.kind() == Control.Refusal.Kind.FORBIDDEN) {
          refusal = refused.reason();
        } else {
          outsiders.add(node);
        }
        settle();
      }
    }

    private void settle() {
      if (settled.add(node) && settled.size() == links.size()) {
        finish();
      }
    }
  }
}
