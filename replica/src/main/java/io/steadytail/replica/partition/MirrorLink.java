package io.steadytail.replica.partition;

import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.net.ForwardingLink;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Rights;

/** The link of one request that came under a term (R16). */
public record MirrorLink(Link link, long term) implements ForwardingLink {
  /** Any reader can learn the term, so only an admin may write under it. */
  @Override
  public Rights rights() {
    return link.rights().include(Rights.ADMIN) ? link.rights() : Rights.READ;
  }

  static long termOf(Link link) {
    return link instanceof MirrorLink mirror ? mirror.term : WriteGate.NO_TERM;
  }
}
