package io.steadytail.server.observe;

import static io.steadytail.server.observe.Snapshots.one;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.steadytail.server.security.Security;
import io.steadytail.transport.Tls;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The state of the certificates and users that are in use. */
record SecurityMetrics(
    boolean refusesFiles, Optional<Instant> certificateExpiry, Optional<Instant> authorityExpiry) {

  /** {@code dialling} is what it trusts nodes by. */
  static SecurityMetrics of(Security security, @Nullable Tls dialling) {
    return new SecurityMetrics(
        security.refusesFiles(),
        Optional.ofNullable(security.tls()).flatMap(Tls::certificateExpiry),
        Optional.ofNullable(dialling).flatMap(Tls::authorityExpiry));
  }

  MetricSnapshots snapshots() {
    var all = new Snapshots();
    all.gauge(
        "security_files_refused",
        "1 while changed certificates or users can't be used",
        one(refusesFiles ? 1 : 0));
    certificateExpiry.ifPresent(
        at ->
            all.gauge(
                "certificate_expiry_timestamp_seconds",
                "When its certificate expires",
                one(at.getEpochSecond())));
    authorityExpiry.ifPresent(
        at ->
            all.gauge(
                "authority_expiry_timestamp_seconds",
                "When the first authority that it trusts expires",
                one(at.getEpochSecond())));
    return all.build();
  }
}
