# Prometheus alert rules. They expect the scrape job of the nodes to be named "steadytail".
# docs/operations.md says what to do about each.
groups:
  - name: steadytail
    rules:
      - alert: SteadytailNodeDown
        expr: up{job="steadytail"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: SteadytailSeveralNodesDown
        expr: count(up{job="steadytail"} == 0) > 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} nodes are down, so some keys may have no quorum"}
      - alert: SteadytailDataLossDecision
        expr: steadytail_partitions{stage="waiting_for_operator"} > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} partitions on {{ $labels.instance }} have lost two copies"}
      - alert: SteadytailNotVoting
        expr: steadytail_partitions_not_voting > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} partitions on {{ $labels.instance }} can't vote"}
      - alert: SteadytailCatchUpSlow
        expr: steadytail_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is still not whole"}
      - alert: SteadytailReadTailHigh
        expr: histogram_quantile(0.5, rate(steadytail_client_tail_seconds_bucket[1m])) > 0.005
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Clients wait over 5 ms at the tail for {{ $labels.instance }}"}
      # These three cover nodes, gateways and Java clients, by scrape job.
      - alert: SteadytailReadsOver5ms
        expr: >-
          sum by (job) (rate(steadytail_command_seconds_bucket{kind="read",le="0.005"}[1m]))
          < 0.99 * (sum by (job) (rate(steadytail_command_seconds_count{kind="read"}[1m])) > 10)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of the reads of {{ $labels.job }} take more than 5 ms"}
      - alert: SteadytailReadsOver20ms
        expr: >-
          sum by (job) (rate(steadytail_command_seconds_bucket{kind="read",le="0.02"}[1m]))
          < 0.999 * (sum by (job) (rate(steadytail_command_seconds_count{kind="read"}[1m])) > 10)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 0.1% of the reads of {{ $labels.job }} take more than 20 ms"}
      - alert: SteadytailCommandsFailing
        expr: >-
          sum by (job, kind) (rate(steadytail_command_failures_total[1m]))
          > 0.001 * sum by (job, kind) (rate(steadytail_command_seconds_count[1m]))
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Over 0.1% of the {{ $labels.kind }} commands of {{ $labels.job }} fail"}
      - alert: SteadytailRefusingRequests
        expr: sum by (instance) (rate(steadytail_replica_events_total{event=~"reads_refused|writes_refused"}[1m])) > 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is refusing requests"}
      - alert: SteadytailCompactionBehind
        expr: steadytail_urgency{work="compaction"} > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Cleaning on {{ $labels.instance }} is not keeping up"}
      - alert: SteadytailLeaseRunningOut
        expr: steadytail_lease_seconds < 60
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} can't hear from most nodes, and stops serving when its lease ends"}
      - alert: SteadytailCannotStore
        expr: steadytail_cannot_store > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} can't store, and has stepped aside"}
      - alert: SteadytailDiskFull
        expr: steadytail_disk_full > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has no room for writes"}
      - alert: SteadytailIndexFilling
        expr: steadytail_index_share > 0.85
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is running out of memory for keys"}
      - alert: SteadytailDiskFailing
        expr: increase(steadytail_disk_errors_total[10m]) + increase(steadytail_damaged_values_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} returned errors or damaged data"}
      - alert: SteadytailCertificateExpiring
        expr: steadytail_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"}
      - alert: SteadytailAuthorityExpiring
        expr: steadytail_authority_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "An authority that {{ $labels.instance }} trusts expires in {{ $value | humanizeDuration }}"}
      - alert: SteadytailSecurityFilesRefused
        expr: steadytail_security_files_refused > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} can't use its new certificates or users"}
