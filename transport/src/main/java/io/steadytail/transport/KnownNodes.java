package io.steadytail.transport;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The certificates that nodes have shown to this process, and whether a handshake would still
 * accept each. All links to a node share one verdict, so a loop only reads a flag. Any thread may
 * use it.
 */
final class KnownNodes {
  private final Supplier<TlsContexts> latest;
  private final InstantSource clock;
  private final Map<List<X509Certificate>, Verdict> verdicts = new ConcurrentHashMap<>();

  KnownNodes(Supplier<TlsContexts> latest, InstantSource clock) {
    this.latest = latest;
    this.clock = clock;
  }

  /** Once false, it stays so. */
  BooleanSupplier standingOf(List<X509Certificate> shown) {
    return verdicts.computeIfAbsent(shown, Verdict::new);
  }

  /** It takes a millisecond for each node after a change, so keep it away from the loops. */
  void review() {
    verdicts.values().removeIf(verdict -> !verdict.review());
  }

  private final class Verdict implements BooleanSupplier {
    private final List<X509Certificate> shown;
    private List<X509Certificate> judgedBy = List.of();
    private Instant nextExpiry = Instant.MAX;
    private volatile boolean trusted = true;

    Verdict(List<X509Certificate> shown) {
      this.shown = shown;
      review();
    }

    synchronized boolean review() {
      Instant now = clock.instant();
      TlsContexts contexts = latest.get();
      if (trusted && (now.isAfter(nextExpiry) || !contexts.authorities().equals(judgedBy))) {
        judgedBy = contexts.authorities();
        nextExpiry =
            shown.stream()
                .map(each -> each.getNotAfter().toInstant())
                .filter(expiry -> !now.isAfter(expiry))
                .min(Instant::compareTo)
                .orElse(Instant.MAX);
        trusted = contexts.trustsNode(shown, now);
      }
      return trusted;
    }

    @Override
    public boolean getAsBoolean() {
      return trusted;
    }
  }
}
