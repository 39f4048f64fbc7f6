package io.steadytail.transport;

import io.steadytail.core.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Begins a listener's TLS handshakes one at a time, so that those under way end first.
 *
 * <p>Begun all at once, a storm's handshakes would each outlast their deadline, and begin again.
 * The newest goes first, since it has the most time left. See journal/idle-clients.md.
 */
final class Handshakes {
  private final Loop loop;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private boolean due;

  Handshakes(Loop loop) {
    this.loop = loop;
  }

  void beginInTurn(Runnable handshake) {
    waiting.add(handshake);
    goOn();
  }

  void forget(Runnable handshake) {
    waiting.remove(handshake);
  }

  /** A loop reads its sockets between tasks that take as long as these. */
  private void goOn() {
    if (!due && !waiting.isEmpty()) {
      due = true;
      loop.execute(this::beginOne);
    }
  }

  private void beginOne() {
    due = false;
    if (!waiting.isEmpty()) {
      waiting.removeLast().run();
    }
    goOn();
  }
}
