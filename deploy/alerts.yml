# Prometheus alert rules for Shunt. docs/operations.md says what each means and what to do.
# Every node reports the whole cluster, so the rules take the worst report. They expect one job for each cluster.
groups:
  - name: shunt
    rules:
      - alert: ShuntUnavailable
        expr: max by (job) (shunt_serving or 0 * shunt_coordinator_reachable) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No node of {{ $labels.job }} can answer reads"}

      - alert: ShuntUnreachable
        expr: max by (job) (up{job=~"shunt.*"}) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No node of {{ $labels.job }} can be scraped"}

      - alert: ShuntLagging
        expr: max by (job) (shunt_lag_seconds) > 10
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Writes take {{ $value | humanizeDuration }} to appear in views"}

      # A view's lag includes that of its sources, which shunt_lag_seconds does not.
      - alert: ShuntViewBehind
        expr: max by (job, view) (shunt_view_lag_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations: {summary: "View {{ $labels.view }} is {{ $value | humanizeDuration }} behind its origin"}

      - alert: ShuntViewFailing
        expr: max by (job, view) (shunt_view_failed) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Every read of view {{ $labels.view }} fails"}

      - alert: ShuntDiskFilling
        expr: >
          min by (job, node) (shunt_node_disk_free_bytes) < 2e9
          or min by (job, node) (predict_linear(shunt_node_disk_free_bytes[1h], 4 * 3600)) < 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: "Node {{ $labels.node }} is running out of disk"}

      - alert: ShuntSourceStopped
        expr: max by (job, source) (shunt_source_state{state=~"stopped|retrying"}) == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Source {{ $labels.source }} brings in no changes"}

      - alert: ShuntSinkStopped
        expr: max by (job, sink) (shunt_sink_state{state="stopped"}) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Sink {{ $labels.sink }} has stopped, and needs a person"}

      - alert: ShuntSinkBehind
        expr: max by (job, sink) (shunt_sink_lag_seconds) > 60
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The topic of sink {{ $labels.sink }} is over a minute behind its view"}

      - alert: ShuntExpiryWaits
        expr: max by (job) (shunt_expiry_waits) == 1 or max by (job) (shunt_expiry_needs_confirmation) == 1
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Rows do not expire on time; shunt status says why"}

      - alert: ShuntNodeDown
        expr: min by (job, node) (shunt_node_up) == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Node {{ $labels.node }} does not answer the coordinator"}

      - alert: ShuntNodeSlow
        expr: max by (job, node) (shunt_node_slow) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Node {{ $labels.node }} is slow, and the others do its work"}

      - alert: ShuntDegraded
        expr: max by (job) (shunt_healthy) == 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Some data has had too few copies for half an hour"}

      - alert: ShuntUnstable
        expr: max by (job) (delta(shunt_generation[15m])) > 5
        labels: {severity: ticket}
        annotations: {summary: "The shards keep going back to their checkpoint"}

      - alert: ShuntStepsFenced
        expr: max by (job) (delta(shunt_fenced_steps_total[15m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A deposed coordinator tried to act, and was refused"}

      - alert: ShuntMigrationLate
        expr: max by (job) (shunt_migration_late) == 1 unless on (job) shunt_migration_phase{phase="held"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A migration has passed the upper bound of its estimate"}

      - alert: ShuntSourceRejecting
        expr: max by (job, source) (delta(shunt_source_rejected_total[15m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "Source {{ $labels.source }} has records that it cannot read"}
