# Run with `promtool test rules alerts_test.yml`. In most cases all is well for half an hour, and then not.
rule_files: [alerts.yml]

tests:
  - name: NoLeader
    interval: 1m
    input_series:
      - {series: 'driftproof_has_leader{job="driftproof",instance="a"}', values: '1x29 0x60'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="b"}', values: '0x90'}
    alert_rule_test:
      - {alertname: DriftproofNoLeader, eval_time: 29m}
      - alertname: DriftproofNoLeader
        eval_time: 32m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: page}
            exp_annotations:
              summary: "No server knows of a leader, so nothing can be appended."
              runbook: docs/operate/runbook.md#driftproofnoleader

  - name: NoLeader, when every server is gone
    interval: 1m
    input_series:
      - {series: 'driftproof_has_leader{job="driftproof",instance="a"}', values: '1x29 stale'}
      - {series: 'up{job="driftproof",instance="a"}', values: '1x29 0x60'}
    alert_rule_test:
      - {alertname: DriftproofNoLeader, eval_time: 29m}
      - alertname: DriftproofNoLeader
        eval_time: 32m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: page}
            exp_annotations:
              summary: "No server knows of a leader, so nothing can be appended."
              runbook: docs/operate/runbook.md#driftproofnoleader

  - name: NoSpareServer
    interval: 1m
    input_series:
      - {series: 'driftproof_sure{job="driftproof",instance="a"}', values: '1x90'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="a"}', values: '1x90'}
      - {series: 'driftproof_members{job="driftproof",instance="a"}', values: '3x90'}
      - {series: 'driftproof_sure{job="driftproof",instance="b"}', values: '1x90'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="b"}', values: '1x90'}
      - {series: 'driftproof_members{job="driftproof",instance="b"}', values: '3x90'}
      - {series: 'driftproof_sure{job="driftproof",instance="c"}', values: '1x29 0x60'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="c"}', values: '1x90'}
      - {series: 'driftproof_members{job="driftproof",instance="c"}', values: '3x90'}
    alert_rule_test:
      - {alertname: DriftproofNoSpareServer, eval_time: 29m}
      - alertname: DriftproofNoSpareServer
        eval_time: 41m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: page}
            exp_annotations:
              summary: "One more failure would leave the cluster without a majority."
              runbook: docs/operate/runbook.md#driftproofnospareserver

  - name: NoSpareServer, with a disk that hangs
    interval: 1m
    input_series:
      - {series: 'driftproof_sure{job="driftproof",instance="a"}', values: '1x90'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="a"}', values: '1x90'}
      - {series: 'driftproof_members{job="driftproof",instance="a"}', values: '3x90'}
      - {series: 'driftproof_sure{job="driftproof",instance="b"}', values: '1x90'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="b"}', values: '1x90'}
      - {series: 'driftproof_members{job="driftproof",instance="b"}', values: '3x90'}
      - {series: 'driftproof_sure{job="driftproof",instance="c"}', values: '1x90'}
      - {series: 'driftproof_disk_unwritable{job="driftproof",instance="c"}', values: '0x29 1x60'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="c"}', values: '1x90'}
      - {series: 'driftproof_members{job="driftproof",instance="c"}', values: '3x90'}
    alert_rule_test:
      - {alertname: DriftproofNoSpareServer, eval_time: 29m}
      - alertname: DriftproofNoSpareServer
        eval_time: 41m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: page}
            exp_annotations:
              summary: "One more failure would leave the cluster without a majority."
              runbook: docs/operate/runbook.md#driftproofnospareserver

  - name: NoSpareServer, with two of three voters and an unsure learner
    interval: 1m
    input_series:
      - {series: 'driftproof_sure{job="driftproof",instance="a"}', values: '1x30'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="a"}', values: '1x30'}
      - {series: 'driftproof_voter{job="driftproof",instance="a"}', values: '1x30'}
      - {series: 'driftproof_voters{job="driftproof",instance="a"}', values: '3x30'}
      - {series: 'driftproof_members{job="driftproof",instance="a"}', values: '4x30'}
      - {series: 'driftproof_sure{job="driftproof",instance="b"}', values: '1x30'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="b"}', values: '1x30'}
      - {series: 'driftproof_voter{job="driftproof",instance="b"}', values: '1x30'}
      - {series: 'driftproof_voters{job="driftproof",instance="b"}', values: '3x30'}
      - {series: 'driftproof_members{job="driftproof",instance="b"}', values: '4x30'}
      - {series: 'driftproof_sure{job="driftproof",instance="new"}', values: '0x30'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="new"}', values: '1x30'}
      - {series: 'driftproof_voter{job="driftproof",instance="new"}', values: '0x30'}
      - {series: 'driftproof_voters{job="driftproof",instance="new"}', values: '3x30'}
      - {series: 'driftproof_members{job="driftproof",instance="new"}', values: '4x30'}
    alert_rule_test:
      - alertname: DriftproofNoSpareServer
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: page}
            exp_annotations:
              summary: "One more failure would leave the cluster without a majority."
              runbook: docs/operate/runbook.md#driftproofnospareserver

  - name: NoSpareServer, with three of four voters and a sure learner
    interval: 1m
    input_series:
      - {series: 'driftproof_sure{job="driftproof",instance="a"}', values: '1x30'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="a"}', values: '1x30'}
      - {series: 'driftproof_voter{job="driftproof",instance="a"}', values: '1x30'}
      - {series: 'driftproof_voters{job="driftproof",instance="a"}', values: '4x30'}
      - {series: 'driftproof_members{job="driftproof",instance="a"}', values: '5x30'}
      - {series: 'driftproof_sure{job="driftproof",instance="b"}', values: '1x30'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="b"}', values: '1x30'}
      - {series: 'driftproof_voter{job="driftproof",instance="b"}', values: '1x30'}
      - {series: 'driftproof_voters{job="driftproof",instance="b"}', values: '4x30'}
      - {series: 'driftproof_members{job="driftproof",instance="b"}', values: '5x30'}
      - {series: 'driftproof_sure{job="driftproof",instance="c"}', values: '1x30'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="c"}', values: '1x30'}
      - {series: 'driftproof_voter{job="driftproof",instance="c"}', values: '1x30'}
      - {series: 'driftproof_voters{job="driftproof",instance="c"}', values: '4x30'}
      - {series: 'driftproof_members{job="driftproof",instance="c"}', values: '5x30'}
      - {series: 'driftproof_sure{job="driftproof",instance="new"}', values: '1x30'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="new"}', values: '1x30'}
      - {series: 'driftproof_voter{job="driftproof",instance="new"}', values: '0x30'}
      - {series: 'driftproof_voters{job="driftproof",instance="new"}', values: '4x30'}
      - {series: 'driftproof_members{job="driftproof",instance="new"}', values: '5x30'}
    alert_rule_test:
      - alertname: DriftproofNoSpareServer
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: page}
            exp_annotations:
              summary: "One more failure would leave the cluster without a majority."
              runbook: docs/operate/runbook.md#driftproofnospareserver

  - name: NoSpareServer, not with all three voters and an unsure learner
    interval: 1m
    input_series:
      - {series: 'driftproof_sure{job="driftproof",instance="a"}', values: '1x30'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="a"}', values: '1x30'}
      - {series: 'driftproof_voter{job="driftproof",instance="a"}', values: '1x30'}
      - {series: 'driftproof_voters{job="driftproof",instance="a"}', values: '3x30'}
      - {series: 'driftproof_members{job="driftproof",instance="a"}', values: '4x30'}
      - {series: 'driftproof_sure{job="driftproof",instance="b"}', values: '1x30'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="b"}', values: '1x30'}
      - {series: 'driftproof_voter{job="driftproof",instance="b"}', values: '1x30'}
      - {series: 'driftproof_voters{job="driftproof",instance="b"}', values: '3x30'}
      - {series: 'driftproof_members{job="driftproof",instance="b"}', values: '4x30'}
      - {series: 'driftproof_sure{job="driftproof",instance="c"}', values: '1x30'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="c"}', values: '1x30'}
      - {series: 'driftproof_voter{job="driftproof",instance="c"}', values: '1x30'}
      - {series: 'driftproof_voters{job="driftproof",instance="c"}', values: '3x30'}
      - {series: 'driftproof_members{job="driftproof",instance="c"}', values: '4x30'}
      - {series: 'driftproof_sure{job="driftproof",instance="new"}', values: '0x30'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="new"}', values: '1x30'}
      - {series: 'driftproof_voter{job="driftproof",instance="new"}', values: '0x30'}
      - {series: 'driftproof_voters{job="driftproof",instance="new"}', values: '3x30'}
      - {series: 'driftproof_members{job="driftproof",instance="new"}', values: '4x30'}
    alert_rule_test:
      - {alertname: DriftproofNoSpareServer, eval_time: 20m}

  - name: NodeDown
    interval: 1m
    input_series:
      - {series: 'up{job="driftproof",instance="a"}', values: '1x29 0x60'}
      - {series: 'up{job="other",instance="z"}', values: '0x90'}
    alert_rule_test:
      - {alertname: DriftproofNodeDown, eval_time: 29m}
      - alertname: DriftproofNodeDown
        eval_time: 36m
        exp_alerts:
          - exp_labels: {job: driftproof, instance: a, severity: ticket}
            exp_annotations:
              summary: "a cannot be scraped."
              runbook: docs/operate/runbook.md#driftproofnodedown

  - name: ServerProblem
    interval: 1m
    input_series:
      - {series: 'driftproof_problem{job="driftproof",instance="a"}', values: '0x29 1x60'}
    alert_rule_test:
      - {alertname: DriftproofServerProblem, eval_time: 29m}
      - alertname: DriftproofServerProblem
        eval_time: 41m
        exp_alerts:
          - exp_labels: {job: driftproof, instance: a, severity: ticket}
            exp_annotations:
              summary: "a reports a problem; `driftproof status` names it."
              runbook: docs/operate/runbook.md#driftproofserverproblem

  - name: DoorCutOff
    interval: 1m
    input_series:
      - {series: 'driftproof_door_in_touch{job="driftproof",instance="a"}', values: '1x29 0x60'}
      - {series: 'driftproof_has_leader{job="driftproof",instance="b"}', values: '1x90'}
    alert_rule_test:
      - {alertname: DriftproofDoorCutOff, eval_time: 29m}
      - alertname: DriftproofDoorCutOff
        eval_time: 36m
        exp_alerts:
          - exp_labels: {job: driftproof, instance: a, severity: ticket}
            exp_annotations:
              summary: "a cannot reach the leader."
              runbook: docs/operate/runbook.md#driftproofdoorcutoff

  - name: FrequentElections
    interval: 1m
    input_series:
      - {series: 'driftproof_terms_total{job="driftproof",instance="a"}', values: '1x9 6x19 7+1x60'}
    alert_rule_test:
      - {alertname: DriftproofFrequentElections, eval_time: 29m}
      - alertname: DriftproofFrequentElections
        eval_time: 42m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: ticket}
            exp_annotations:
              summary: "Leadership keeps moving."
              runbook: docs/operate/runbook.md#driftprooffrequentelections

  - name: DiskFull
    interval: 1m
    input_series:
      - {series: 'driftproof_door_pushed_back_total{job="driftproof",instance="a",reason="disk_full"}', values: '0+0x29 5+5x60'}
      - {series: 'driftproof_door_pushed_back_total{job="driftproof",instance="a",reason="busy"}', values: '0+9x90'}
    alert_rule_test:
      - {alertname: DriftproofDiskFull, eval_time: 29m}
      - alertname: DriftproofDiskFull
        eval_time: 32m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: page}
            exp_annotations:
              summary: "Appends are refused for lack of disk space."
              runbook: docs/operate/runbook.md#driftproofdiskfull

  - name: DiskFillingUp
    interval: 1m
    input_series:
      - {series: 'driftproof_disk_until_full_seconds{job="driftproof",instance="a"}', values: '90000x29 3600x60'}
    alert_rule_test:
      - {alertname: DriftproofDiskFillingUp, eval_time: 29m}
      - alertname: DriftproofDiskFillingUp
        eval_time: 46m
        exp_alerts:
          - exp_labels: {job: driftproof, instance: a, severity: page}
            exp_annotations:
              summary: "a will refuse appends within four hours."
              runbook: docs/operate/runbook.md#driftproofdiskfillingup

  - name: SlowAppends
    interval: 1m
    input_series:
      - {series: 'driftproof_door_append_wait_seconds_bucket{job="driftproof",instance="a",le="0.005"}', values: '0+1000x29 29000+900x60'}
      - {series: 'driftproof_door_append_wait_seconds_bucket{job="driftproof",instance="a",le="0.25"}', values: '0+1000x29 29000+900x60'}
      - {series: 'driftproof_door_append_wait_seconds_bucket{job="driftproof",instance="a",le="5"}', values: '0+1000x29 29000+1000x60'}
      - {series: 'driftproof_door_append_wait_seconds_bucket{job="driftproof",instance="a",le="+Inf"}', values: '0+1000x29 29000+1000x60'}
    alert_rule_test:
      - {alertname: DriftproofSlowAppends, eval_time: 29m}
      - alertname: DriftproofSlowAppends
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: page}
            exp_annotations:
              summary: "The slowest 1% of appends wait over 250 ms."
              runbook: docs/operate/runbook.md#driftproofslowappends

  - name: SlowNode
    interval: 1m
    input_series:
      - {series: 'driftproof_slow{job="driftproof",instance="a"}', values: '0x29 1x60'}
      - {series: 'driftproof_door_slow{job="driftproof",instance="a"}', values: '0x29 1x60'}
      - {series: 'driftproof_door_slow{job="driftproof",instance="b"}', values: '0x29 1x60'}
      - {series: 'driftproof_slow{job="driftproof",instance="c"}', values: '0x37 1x2 0x50'}
    alert_rule_test:
      - {alertname: DriftproofSlowNode, eval_time: 29m}
      - alertname: DriftproofSlowNode
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: driftproof, instance: a, severity: ticket}
            exp_annotations:
              summary: "a is much slower than its peers."
              runbook: docs/operate/runbook.md#driftproofslownode
          - exp_labels: {job: driftproof, instance: b, severity: ticket}
            exp_annotations:
              summary: "b is much slower than its peers."
              runbook: docs/operate/runbook.md#driftproofslownode

  - name: NeedsOneZone
    interval: 1m
    input_series:
      - {series: 'driftproof_zones{job="driftproof",instance="a"}', values: '3x120'}
      - {series: 'driftproof_set_needed_zones{job="driftproof",instance="a",set="0"}', values: '0x120'}
      - {series: 'driftproof_set_needed_zones{job="driftproof",instance="a",set="1"}', values: '0x29 1x90'}
      - {series: 'driftproof_zones{job="one-zone",instance="b"}', values: '1x120'}
      - {series: 'driftproof_set_needed_zones{job="one-zone",instance="b",set="0"}', values: '1x120'}
    alert_rule_test:
      - {alertname: DriftproofNeedsOneZone, eval_time: 80m}
      - alertname: DriftproofNeedsOneZone
        eval_time: 100m
        exp_alerts:
          - exp_labels: {job: driftproof, set: "1", severity: ticket}
            exp_annotations:
              summary: "The loss of one zone would leave set 1 without a majority."
              runbook: docs/operate/runbook.md#driftproofneedsonezone

  - name: SlowDisk
    interval: 1m
    input_series:
      - {series: 'driftproof_log_sync_seconds_bucket{job="driftproof",instance="a",le="0.005"}', values: '0+1000x29 29000+900x60'}
      - {series: 'driftproof_log_sync_seconds_bucket{job="driftproof",instance="a",le="0.05"}', values: '0+1000x29 29000+900x60'}
      - {series: 'driftproof_log_sync_seconds_bucket{job="driftproof",instance="a",le="5"}', values: '0+1000x29 29000+1000x60'}
      - {series: 'driftproof_log_sync_seconds_bucket{job="driftproof",instance="a",le="+Inf"}', values: '0+1000x29 29000+1000x60'}
    alert_rule_test:
      - {alertname: DriftproofSlowDisk, eval_time: 29m}
      - alertname: DriftproofSlowDisk
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: driftproof, instance: a, severity: ticket}
            exp_annotations:
              summary: "The slowest 1% of log syncs on a take over 50 ms."
              runbook: docs/operate/runbook.md#driftproofslowdisk

  - name: Overloaded
    interval: 1m
    input_series:
      - {series: 'driftproof_door_pushed_back_total{job="driftproof",instance="a",reason="busy"}', values: '0+0x29 5+5x60'}
    alert_rule_test:
      - {alertname: DriftproofOverloaded, eval_time: 29m}
      - alertname: DriftproofOverloaded
        eval_time: 42m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: ticket}
            exp_annotations:
              summary: "Doors keep pushing appends back."
              runbook: docs/operate/runbook.md#driftproofoverloaded

  - name: Paced
    interval: 1m
    input_series:
      - {series: 'driftproof_door_pacing{job="driftproof",instance="a"}', values: '0x29 1x60'}
    alert_rule_test:
      - {alertname: DriftproofOverloaded, eval_time: 29m}
      - alertname: DriftproofOverloaded
        eval_time: 42m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: ticket}
            exp_annotations:
              summary: "Doors keep pushing appends back."
              runbook: docs/operate/runbook.md#driftproofoverloaded

  - name: SealingBehind
    interval: 1m
    input_series:
      - {series: 'driftproof_unsealed_windows{job="driftproof",instance="a"}', values: '1x29 5x60'}
    alert_rule_test:
      - {alertname: DriftproofSealingBehind, eval_time: 29m}
      - alertname: DriftproofSealingBehind
        eval_time: 36m
        exp_alerts:
          - exp_labels: {job: driftproof, instance: a, severity: ticket}
            exp_annotations:
              summary: "a seals history more slowly than it arrives."
              runbook: docs/operate/runbook.md#driftproofsealingbehind

  - name: DoorNearlyFull
    interval: 1m
    input_series:
      - {series: 'driftproof_door_connections{job="driftproof",instance="a"}', values: '700x29 900x60'}
      - {series: 'driftproof_door_connections_limit{job="driftproof",instance="a"}', values: '1000x90'}
    alert_rule_test:
      - {alertname: DriftproofDoorNearlyFull, eval_time: 29m}
      - alertname: DriftproofDoorNearlyFull
        eval_time: 41m
        exp_alerts:
          - exp_labels: {job: driftproof, instance: a, severity: ticket}
            exp_annotations:
              summary: "a is near its limit of connections."
              runbook: docs/operate/runbook.md#driftproofdoornearlyfull

  - name: WorkersWait
    interval: 1m
    input_series:
      - {series: 'driftproof_door_takes_workers{job="driftproof",instance="a"}', values: '1x9 0x2 1x16 0x60'}
    alert_rule_test:
      - {alertname: DriftproofWorkersWait, eval_time: 12m}
      - alertname: DriftproofWorkersWait
        eval_time: 36m
        exp_alerts:
          - exp_labels: {job: driftproof, instance: a, severity: ticket}
            exp_annotations:
              summary: "a takes no new workers, since renewals fill the nodes."
              runbook: docs/operate/runbook.md#driftproofworkerswait

  - name: ShardsNearLimit
    interval: 1m
    input_series:
      - {series: 'driftproof_shards{job="driftproof",instance="a"}', values: '700x29 900x60'}
      - {series: 'driftproof_shards_limit{job="driftproof",instance="a"}', values: '1000x90'}
    alert_rule_test:
      - {alertname: DriftproofShardsNearLimit, eval_time: 29m}
      - alertname: DriftproofShardsNearLimit
        eval_time: 36m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: ticket}
            exp_annotations:
              summary: The cluster is near its limit of shards.
              runbook: docs/operate/runbook.md#driftproofshardsnearlimit

  - name: SessionsSuspended
    interval: 1m
    input_series:
      - {series: 'driftproof_sessions_suspended{job="driftproof",instance="a"}', values: '5x29 200x60'}
      - {series: 'driftproof_sessions{job="driftproof",instance="a"}', values: '1000x90'}
    alert_rule_test:
      - {alertname: DriftproofSessionsSuspended, eval_time: 29m}
      - alertname: DriftproofSessionsSuspended
        eval_time: 36m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: page}
            exp_annotations:
              summary: "Over a tenth of the sessions are not renewing in time."
              runbook: docs/operate/runbook.md#driftproofsessionssuspended

  - name: FencedAppends
    interval: 1m
    input_series:
      - {series: 'driftproof_fenced_appends_total{job="driftproof",instance="a"}', values: '50x29 51+1x60'}
      - {series: 'driftproof_fenced_appends_total{job="driftproof",instance="b"}', values: '50x4 0 10 50 0 10 50 0 10 50 0 10 50 0 10 50 0 10 50 0 10 50'}
    alert_rule_test:
      - {alertname: DriftproofFencedAppends, eval_time: 29m}
      - alertname: DriftproofFencedAppends
        eval_time: 46m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: ticket}
            exp_annotations:
              summary: "Workers keep appending under leases that they have lost."
              runbook: docs/operate/runbook.md#driftprooffencedappends

  - name: ClockNearBound
    interval: 1m
    input_series:
      - {series: 'driftproof_odd_clocks{job="driftproof",instance="a"}', values: '0x29 2x60'}
    alert_rule_test:
      - {alertname: DriftproofClockNearBound, eval_time: 29m}
      - alertname: DriftproofClockNearBound
        eval_time: 33m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: ticket}
            exp_annotations:
              summary: "Some workers' clocks run near the drift bound or past it."
              runbook: docs/operate/runbook.md#driftproofclocknearbound

  - name: ClockPastBound
    interval: 1m
    input_series:
      - {series: 'driftproof_odd_worker_clock_rate{job="driftproof",instance="a",worker="w1"}', values: '0.91x29 0.85x60'}
      - {series: 'driftproof_drift_bound{job="driftproof",instance="a"}', values: '0.1x90'}
    alert_rule_test:
      - {alertname: DriftproofClockPastBound, eval_time: 29m}
      - alertname: DriftproofClockPastBound
        eval_time: 33m
        exp_alerts:
          - exp_labels: {job: driftproof, worker: w1, severity: page}
            exp_annotations:
              summary: "The clock of w1 is past the drift bound, so its leases may overlap with others."
              runbook: docs/operate/runbook.md#driftproofclockpastbound

  - name: CertificateExpiring
    interval: 1m
    input_series:
      - {series: 'driftproof_certificate_expiry_timestamp_seconds{job="driftproof",instance="a"}', values: '1211400x90'}
    alert_rule_test:
      - {alertname: DriftproofCertificateExpiring, eval_time: 29m}
      - alertname: DriftproofCertificateExpiring
        eval_time: 32m
        exp_alerts:
          - exp_labels: {job: driftproof, instance: a, severity: ticket}
            exp_annotations:
              summary: "The certificate of a expires within two weeks."
              runbook: docs/operate/runbook.md#driftproofcertificateexpiring

  - name: SetStopped
    interval: 1m
    input_series:
      - {series: 'driftproof_set_stopped{job="driftproof",instance="a",set="0"}', values: '0x90'}
      - {series: 'driftproof_set_stopped{job="driftproof",instance="a",set="1"}', values: '0x29 1x60'}
    alert_rule_test:
      - {alertname: DriftproofSetStopped, eval_time: 29m}
      - alertname: DriftproofSetStopped
        eval_time: 32m
        exp_alerts:
          - exp_labels: {job: driftproof, set: "1", severity: page}
            exp_annotations:
              summary: "Storage set 1 has stopped, so its shards take no appends."
              runbook: docs/operate/runbook.md#driftproofsetstopped

  - name: NoSpareStorageNode
    interval: 1m
    input_series:
      - {series: 'driftproof_set_nodes{job="driftproof",instance="a",set="1"}', values: '3x90'}
      - {series: 'driftproof_set_nodes_well{job="driftproof",instance="a",set="1"}', values: '3x29 2x60'}
      - {series: 'driftproof_set_nodes{job="driftproof",instance="a",set="2"}', values: '5x90'}
      - {series: 'driftproof_set_nodes_well{job="driftproof",instance="a",set="2"}', values: '5x29 4x60'}
    alert_rule_test:
      - {alertname: DriftproofNoSpareStorageNode, eval_time: 29m}
      - alertname: DriftproofNoSpareStorageNode
        eval_time: 41m
        exp_alerts:
          - exp_labels: {job: driftproof, set: "1", severity: page}
            exp_annotations:
              summary: "One more failure would leave storage set 1 without a majority."
              runbook: docs/operate/runbook.md#driftproofnosparestoragenode

  - name: NoSpareStorageNodeDuringAReplacement
    interval: 1m
    input_series:
      - {series: 'driftproof_set_nodes{job="driftproof",instance="a",set="1"}', values: '4x90'}
      - {series: 'driftproof_set_nodes_well{job="driftproof",instance="a",set="1"}', values: '3x29 2x60'}
      - {series: 'driftproof_set_spare_nodes{job="driftproof",instance="a",set="1"}', values: '1x29 0x60'}
    alert_rule_test:
      - {alertname: DriftproofNoSpareStorageNode, eval_time: 29m}
      - alertname: DriftproofNoSpareStorageNode
        eval_time: 41m
        exp_alerts:
          - exp_labels: {job: driftproof, set: "1", severity: page}
            exp_annotations:
              summary: "One more failure would leave storage set 1 without a majority."
              runbook: docs/operate/runbook.md#driftproofnosparestoragenode

  - name: ShardsUnownedAndConsumersBehind
    interval: 1m
    input_series:
      - {series: 'driftproof_leader{job="driftproof",instance="a"}', values: '1x90'}
      - {series: 'driftproof_leader{job="driftproof",instance="b"}', values: '0x90'}
      - {series: 'driftproof_pool_shards_unowned{job="driftproof",instance="a",pool="billing"}', values: '0x9 8 0x18 3x60'}
      - {series: 'driftproof_pool_shards_unowned{job="driftproof",instance="b",pool="billing"}', values: '8x90'}
      - {series: 'driftproof_pool_shards_unowned{job="driftproof",instance="a",pool="paused"}', values: '64x90'}
      - {series: 'driftproof_consumer_lag_seconds{job="driftproof",instance="a",pool="billing"}', values: '3x29 60+60x60'}
      - {series: 'driftproof_pool_paused{job="driftproof",instance="a",pool="billing"}', values: '0x90'}
      - {series: 'driftproof_pool_paused{job="driftproof",instance="b",pool="billing"}', values: '0x90'}
      - {series: 'driftproof_pool_paused{job="driftproof",instance="a",pool="paused"}', values: '1x90'}
    alert_rule_test:
      - {alertname: DriftproofShardsUnowned, eval_time: 12m}
      - {alertname: DriftproofConsumersBehind, eval_time: 40m}
      - alertname: DriftproofShardsUnowned
        eval_time: 33m
        exp_alerts:
          - exp_labels: {job: driftproof, pool: billing, severity: page}
            exp_annotations:
              summary: "3 shards of billing have no owner."
              runbook: docs/operate/runbook.md#driftproofshardsunowned
      - alertname: DriftproofConsumersBehind
        eval_time: 46m
        exp_alerts:
          - exp_labels: {job: driftproof, pool: billing, severity: ticket}
            exp_annotations:
              summary: "The consumer group billing is more than five minutes behind."
              runbook: docs/operate/runbook.md#driftproofconsumersbehind

  - name: ShardsFailing
    interval: 1m
    input_series:
      - {series: 'driftproof_leader{job="driftproof",instance="a"}', values: '1x30'}
      - {series: 'driftproof_pool_paused{job="driftproof",instance="a",pool="scans"}', values: '0x30'}
      - {series: 'driftproof_pool_shards_failing{job="driftproof",instance="a",pool="scans"}', values: '0x9 2x20'}
    alert_rule_test:
      - {alertname: DriftproofShardsFailing, eval_time: 12m}
      - alertname: DriftproofShardsFailing
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: driftproof, pool: scans, severity: ticket}
            exp_annotations:
              summary: "Handlers keep failing for 2 shards of scans."
              runbook: docs/operate/runbook.md#driftproofshardsfailing

  - name: PoolsHidden
    interval: 1m
    input_series:
      - {series: 'driftproof_series_hidden{job="driftproof",instance="a"}', values: '0x19 1x20'}
    alert_rule_test:
      - {alertname: DriftproofPoolsHidden, eval_time: 19m}
      - alertname: DriftproofPoolsHidden
        eval_time: 31m
        exp_alerts:
          - exp_labels: {job: driftproof, severity: ticket}
            exp_annotations:
              summary: "The prefix of Prometheus's key hides pools, so the alerts on them cannot fire."
              runbook: docs/operate/runbook.md#driftproofpoolshidden

  - name: BlockStuck
    interval: 1m
    input_series:
      - {series: 'driftproof_leader{job="driftproof",instance="a"}', values: '1x60'}
      - {series: 'driftproof_block_cursor_age_seconds{job="driftproof",instance="a",pool="scans",block="0"}', values: '1x60'}
      - {series: 'driftproof_block_cursor_age_seconds{job="driftproof",instance="a",pool="scans",block="1"}', values: '0+60x60'}
      - {series: 'driftproof_block_cursor_age_seconds{job="driftproof",instance="a",pool="paused",block="0"}', values: '0+60x60'}
      - {series: 'driftproof_pool_paused{job="driftproof",instance="a",pool="scans"}', values: '0x60'}
      - {series: 'driftproof_pool_paused{job="driftproof",instance="a",pool="paused"}', values: '1x60'}
    alert_rule_test:
      - {alertname: DriftproofBlockStuck, eval_time: 19m}
      - alertname: DriftproofBlockStuck
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: driftproof, pool: scans, block: "1", severity: ticket}
            exp_annotations:
              summary: "Block 1 of scans has stored no cursor for more than 15 minutes."
              runbook: docs/operate/runbook.md#driftproofblockstuck

  - name: BlockBehind and BlockPassed, beside a block that is only idle
    interval: 1m
    input_series:
      - {series: 'driftproof_leader{job="driftproof",instance="a"}', values: '1x60'}
      - {series: 'driftproof_pool_paused{job="driftproof",instance="a",pool="scans"}', values: '0x60'}
      - {series: 'driftproof_block_cursor_age_seconds{job="driftproof",instance="a",pool="scans",block="0"}', values: '0+60x60'}
      - {series: 'driftproof_block_backlog_events{job="driftproof",instance="a",pool="scans",inbox="in",block="0"}', values: '0x60'}
      - {series: 'driftproof_block_backlog_seconds{job="driftproof",instance="a",pool="scans",inbox="in",block="1"}', values: '0+60x60'}
      - {series: 'driftproof_block_trimmed_events{job="driftproof",instance="a",pool="scans",inbox="in",block="1"}', values: '_x30 7x30'}
    alert_rule_test:
      - {alertname: DriftproofBlockStuck, eval_time: 40m}
      - {alertname: DriftproofBlockBehind, eval_time: 9m}
      - alertname: DriftproofBlockBehind
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: driftproof, pool: scans, inbox: in, severity: ticket}
            exp_annotations:
              summary: "A block of scans is more than 5 minutes behind in."
              runbook: docs/operate/runbook.md#driftproofblockbehind
      - {alertname: DriftproofBlockPassed, eval_time: 29m}
      - alertname: DriftproofBlockPassed
        eval_time: 33m
        exp_alerts:
          - exp_labels: {job: driftproof, pool: scans, inbox: in, severity: page}
            exp_annotations:
              summary: "Events of in were trimmed before scans had handled them."
              runbook: docs/operate/runbook.md#driftproofblockpassed

  - name: SlowDisk, on a storage node
    interval: 1m
    input_series:
      - {series: 'driftproof_bundle_sync_seconds_bucket{job="driftproof",instance="a",le="0.005"}', values: '0+1000x29 29000+900x60'}
      - {series: 'driftproof_bundle_sync_seconds_bucket{job="driftproof",instance="a",le="0.05"}', values: '0+1000x29 29000+900x60'}
      - {series: 'driftproof_bundle_sync_seconds_bucket{job="driftproof",instance="a",le="5"}', values: '0+1000x29 29000+1000x60'}
      - {series: 'driftproof_bundle_sync_seconds_bucket{job="driftproof",instance="a",le="+Inf"}', values: '0+1000x29 29000+1000x60'}
    alert_rule_test:
      - {alertname: DriftproofSlowDisk, eval_time: 29m}
      - alertname: DriftproofSlowDisk
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: driftproof, instance: a, severity: ticket}
            exp_annotations:
              summary: "The slowest 1% of log syncs on a take over 50 ms."
              runbook: docs/operate/runbook.md#driftproofslowdisk
