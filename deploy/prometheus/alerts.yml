# Alerts for clusters that are scraped as in prometheus.yml. Each has an entry in docs/operate/runbook.md.
#
# The cluster's own counters are replicated: a restarted server's fall back and then catch up, which
# rate() would take for a burst. So their growth is the difference of the servers' maximum.
groups:
  - name: driftproof
    rules:
      - alert: DriftproofNoLeader
        expr: >-
          max by (job) (driftproof_has_leader) == 0
          or max by (job) (up{job=~"driftproof.*"}) unless max by (job) (driftproof_has_leader)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No server knows of a leader, so nothing can be appended."
          runbook: docs/operate/runbook.md#driftproofnoleader

      # Learners count on neither side. A server that does not say who votes is taken to have none.
      - alert: DriftproofNoSpareServer
        expr: >-
          sum by (job) (driftproof_sure * driftproof_has_leader > 0 unless driftproof_voter == 0 unless driftproof_disk_unwritable == 1)
          <= floor(max by (job) ((driftproof_voters or driftproof_members) > 1) / 2) + 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "One more failure would leave the cluster without a majority."
          runbook: docs/operate/runbook.md#driftproofnospareserver

      # Only the leader reports on sets. Set 0 is the servers, which the alert above covers.
      - alert: DriftproofSetStopped
        expr: max by (job, set) (driftproof_set_stopped) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Storage set {{ $labels.set }} has stopped, so its shards take no appends."
          runbook: docs/operate/runbook.md#driftproofsetstopped

      # A leader that does not count the spare nodes is taken to need a majority of all that the set lists.
      - alert: DriftproofNoSpareStorageNode
        expr: >-
          (max by (job, set) (driftproof_set_spare_nodes)
          or max by (job, set) (driftproof_set_nodes_well) - floor(max by (job, set) (driftproof_set_nodes) / 2) - 1) <= 0
          and max by (job, set) (driftproof_set_nodes{set!="0"}) > 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "One more failure would leave storage set {{ $labels.set }} without a majority."
          runbook: docs/operate/runbook.md#driftproofnosparestoragenode

      - alert: DriftproofNodeDown
        expr: up{job=~"driftproof.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          runbook: docs/operate/runbook.md#driftproofnodedown

      - alert: DriftproofServerProblem
        expr: driftproof_problem == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} reports a problem; `driftproof status` names it."
          runbook: docs/operate/runbook.md#driftproofserverproblem

      - alert: DriftproofDoorCutOff
        expr: driftproof_door_in_touch == 0 and on (job) max by (job) (driftproof_has_leader) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the leader."
          runbook: docs/operate/runbook.md#driftproofdoorcutoff

      - alert: DriftproofFrequentElections
        expr: max by (job) (driftproof_terms_total) - max by (job) (driftproof_terms_total offset 15m) > 8
        labels: {severity: ticket}
        annotations:
          summary: "Leadership keeps moving."
          runbook: docs/operate/runbook.md#driftprooffrequentelections

      - alert: DriftproofDiskFull
        expr: sum by (job) (rate(driftproof_door_pushed_back_total{reason="disk_full"}[2m])) > 0
        labels: {severity: page}
        annotations:
          summary: "Appends are refused for lack of disk space."
          runbook: docs/operate/runbook.md#driftproofdiskfull

      - alert: DriftproofDiskFillingUp
        expr: driftproof_disk_until_full_seconds < 4 * 3600
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} will refuse appends within four hours."
          runbook: docs/operate/runbook.md#driftproofdiskfillingup

      - alert: DriftproofSlowAppends
        expr: histogram_quantile(0.99, sum by (job, le) (rate(driftproof_door_append_wait_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The slowest 1% of appends wait over 250 ms."
          runbook: docs/operate/runbook.md#driftproofslowappends

      - alert: DriftproofSlowNode
        expr: max by (job, instance) (avg_over_time(driftproof_slow[10m]) > 0.5 or avg_over_time(driftproof_door_slow[10m]) > 0.5)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers."
          runbook: docs/operate/runbook.md#driftproofslownode

      - alert: DriftproofNeedsOneZone
        expr: max by (job, set) (driftproof_set_needed_zones) > 0 and on (job) max by (job) (driftproof_zones) > 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The loss of one zone would leave set {{ $labels.set }} without a majority."
          runbook: docs/operate/runbook.md#driftproofneedsonezone

      - alert: DriftproofSlowDisk
        expr: >-
          histogram_quantile(0.99, sum by (job, instance, le) (rate(driftproof_log_sync_seconds_bucket[5m]))) > 0.05
          or histogram_quantile(0.99, sum by (job, instance, le) (rate(driftproof_bundle_sync_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of log syncs on {{ $labels.instance }} take over 50 ms."
          runbook: docs/operate/runbook.md#driftproofslowdisk

      - alert: DriftproofOverloaded
        expr: sum by (job) (rate(driftproof_door_pushed_back_total{reason="busy"}[2m])) > 0 or max by (job) (avg_over_time(driftproof_door_pacing[2m])) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Doors keep pushing appends back."
          runbook: docs/operate/runbook.md#driftproofoverloaded

      - alert: DriftproofSealingBehind
        expr: driftproof_unsealed_windows >= 4
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} seals history more slowly than it arrives."
          runbook: docs/operate/runbook.md#driftproofsealingbehind

      - alert: DriftproofDoorNearlyFull
        expr: driftproof_door_connections / driftproof_door_connections_limit > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is near its limit of connections."
          runbook: docs/operate/runbook.md#driftproofdoornearlyfull

      - alert: DriftproofWorkersWait
        expr: driftproof_door_takes_workers == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes no new workers, since renewals fill the nodes."
          runbook: docs/operate/runbook.md#driftproofworkerswait

      - alert: DriftproofShardsNearLimit
        expr: max by (job) (driftproof_shards / driftproof_shards_limit) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The cluster is near its limit of shards.
          runbook: docs/operate/runbook.md#driftproofshardsnearlimit

      - alert: DriftproofSessionsSuspended
        expr: max by (job) (driftproof_sessions_suspended) / max by (job) (driftproof_sessions) > 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over a tenth of the sessions are not renewing in time."
          runbook: docs/operate/runbook.md#driftproofsessionssuspended

      - alert: DriftproofFencedAppends
        expr: max by (job) (driftproof_fenced_appends_total) - max by (job) (driftproof_fenced_appends_total offset 5m) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Workers keep appending under leases that they have lost."
          runbook: docs/operate/runbook.md#driftprooffencedappends

      - alert: DriftproofClockNearBound
        expr: max by (job) (driftproof_odd_clocks) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Some workers' clocks run near the drift bound or past it."
          runbook: docs/operate/runbook.md#driftproofclocknearbound

      - alert: DriftproofClockPastBound
        expr: max by (job, worker) (abs(driftproof_odd_worker_clock_rate - 1)) > on (job) group_left max by (job) (driftproof_drift_bound)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The clock of {{ $labels.worker }} is past the drift bound, so its leases may overlap with others."
          runbook: docs/operate/runbook.md#driftproofclockpastbound

      - alert: DriftproofCertificateExpiring
        expr: driftproof_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks."
          runbook: docs/operate/runbook.md#driftproofcertificateexpiring

      # Only the leader's figures count, since a server that is cut off keeps its old ones.
      - alert: DriftproofShardsUnowned
        expr: max by (job, pool) (driftproof_pool_shards_unowned and driftproof_pool_paused == 0 and on (job, instance) driftproof_leader == 1) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.pool }} have no owner."
          runbook: docs/operate/runbook.md#driftproofshardsunowned

      - alert: DriftproofShardsFailing
        expr: max by (job, pool) (driftproof_pool_shards_failing and driftproof_pool_paused == 0 and on (job, instance) driftproof_leader == 1) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Handlers keep failing for {{ $value }} shards of {{ $labels.pool }}."
          runbook: docs/operate/runbook.md#driftproofshardsfailing

      - alert: DriftproofPoolsHidden
        expr: max by (job) (driftproof_series_hidden) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The prefix of Prometheus's key hides pools, so the alerts on them cannot fire."
          runbook: docs/operate/runbook.md#driftproofpoolshidden

      - alert: DriftproofConsumersBehind
        expr: max by (job, pool) (driftproof_consumer_lag_seconds and driftproof_pool_paused == 0 and on (job, instance) driftproof_leader == 1) > 300
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The consumer group {{ $labels.pool }} is more than five minutes behind."
          runbook: docs/operate/runbook.md#driftproofconsumersbehind

      # Unless it is an inbox's, the service cannot tell an idle partition from a stuck one. Raise the threshold for pools whose partitions may be idle for longer.
      - alert: DriftproofBlockStuck
        expr: max by (job, pool, block) (driftproof_block_cursor_age_seconds and on (job, instance, pool) driftproof_pool_paused == 0 and on (job, instance) driftproof_leader == 1 unless on (job, instance, pool) driftproof_block_backlog_events) > 900
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Block {{ $labels.block }} of {{ $labels.pool }} has stored no cursor for more than 15 minutes."
          runbook: docs/operate/runbook.md#driftproofblockstuck

      - alert: DriftproofBlockBehind
        expr: max by (job, pool, inbox) (driftproof_block_backlog_seconds and on (job, instance) driftproof_leader == 1) > 300
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A block of {{ $labels.pool }} is more than 5 minutes behind {{ $labels.inbox }}."
          runbook: docs/operate/runbook.md#driftproofblockbehind

      - alert: DriftproofBlockPassed
        expr: sum by (job, pool, inbox) (driftproof_block_trimmed_events and on (job, instance) driftproof_leader == 1) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Events of {{ $labels.inbox }} were trimmed before {{ $labels.pool }} had handled them."
          runbook: docs/operate/runbook.md#driftproofblockpassed
