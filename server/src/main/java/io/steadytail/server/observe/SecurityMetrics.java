package io.steadytail.server.observe;

import static io.steadytail.server.observe.Snapshots.one;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.steadytail.server.security.Security;
import io.steadytail.transport.Tls;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The state of the certificates and users that are in use. */
final class SecurityMetrics {
  private SecurityMetrics() {}

  static MetricSnapshots ofNode(Security security) {
    return of(security, security.tls());
  }

  /** {@code dialling} is what it trusts nodes by. */
  static MetricSnapshots of(Security security, @Nullable Tls dialling) {
    var all = new Snapshots();
    all.gauge(
        "security_files_refused",
        "1 while changed certificates or users can't be used",
        one(security.refusesFiles() ? 1 : 0));
    Optional.ofNullable(security.tls())
        .flatMap(Tls::certificateExpiry)
        .ifPresent(
            at ->
                all.gauge(
                    "certificate_expiry_timestamp_seconds",
                    "When its certificate expires",
                    one(at.getEpochSecond())));
    Optional.ofNullable(dialling)
        .flatMap(Tls::authorityExpiry)
        .ifPresent(
            at ->
                all.gauge(
                    "authority_expiry_timestamp_seconds",
                    "When the first authority that it trusts expires",
                    one(at.getEpochSecond())));
    return all.build();
  }
}
