package io.steadytail.replica.peer;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;

/**
 * Finds out whether a process that calls under a node's id is the one at that node's address (R10).
 *
 * <p>Of two such processes the later to start would win, even a replaced machine that nobody can
 * call. This check only withholds messages, so safety rests on none of it. It dials anew, since an
 * open link may still lead to the replaced machine.
 */
public final class AddressCheck implements Receiver {
  /** What becomes of the caller's messages. */
  public enum Finding {
    /** It answers at the address, or nobody does. */
    ADMITTED,
    PENDING,
    DISPLACED
  }

  final long life;
  private final int self;
  private final Loop loop;
  private final Link link;
  private Finding finding = Finding.PENDING;

  AddressCheck(
      int self, long life, Endpoint address, Loop loop, Network network, long patienceNanos) {
    this.self = self;
    this.life = life;
    this.loop = loop;
    this.link = network.connect(address, this);
    loop.schedule(patienceNanos, () -> settle(Finding.ADMITTED));
  }

  Finding finding() {
    return finding;
  }

  @Override
  public void onUp(Link up) {
    up.send(new PeerMessage.Ping(self, loop.nowNanos()));
  }

  @Override
  public void onMessage(Link from, Message message) {
    if (message instanceof PeerMessage.Pong pong) {
      settle(pong.life() == life ? Finding.ADMITTED : Finding.DISPLACED);
    }
  }

  private void settle(Finding found) {
    if (finding == Finding.PENDING) {
      finding = found;
      link.close();
    }
  }
}
