# Run with: promtool test rules ops/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s # What each group of rules sets for itself.
tests:
  - name: a healthy network raises nothing
    interval: 15s
    input_series:
      - { series: 'up{role="replica",instance="a"}', values: 1x100 }
      - { series: 'up{role="replica",instance="b"}', values: 1x100 }
      - { series: 'up{role="replica",instance="c"}', values: 1x100 }
      - { series: 'tally_ready{role="replica",instance="a"}', values: 1x100 }
      - { series: 'tally_ready{role="replica",instance="b"}', values: 1x100 }
      - { series: 'tally_ready{role="replica",instance="c"}', values: 1x100 }
      - { series: 'tally_height{role="replica",instance="a"}', values: 0+60x100 }
      - { series: 'tally_height{role="replica",instance="b"}', values: 50+60x100 }
      - { series: 'tally_alarm{role="replica",instance="a"}', values: 0x100 }
      - { series: 'tally_waiting_for{role="replica",instance="a"}', values: 0x100 }
      - { series: 'tally_blocks_missing{instance="a"}', values: 9000-10x100 }
      - { series: 'tally_disk_free_bytes{instance="a"}', values: 900000-1x100 }
      - { series: 'tally_disk_size_bytes{instance="a"}', values: 1000000x100 }
      - { series: 'tally_ready{role="gateway",instance="g"}', values: 1x100 }
      - { series: 'tally_receipt_seconds_bucket{le="0.8"}', values: 0+1000x100 }
      - { series: 'tally_receipt_seconds_bucket{le="+Inf"}', values: 0+1001x100 }
      - { series: 'tally_store_backup_timestamp_seconds{instance="a"}', values: 0+15x100 }
      - { series: 'tally_store_backup_timestamp_seconds{instance="b"}', values: 0+15x100 }
      - { series: 'tally_store_backup_timestamp_seconds{instance="c"}', values: 0+15x100 }
      - { series: 'tally_pool_slots{instance="d"}', values: 8x100 }
      - { series: 'tally_pool_expected_wait_ms{instance="d",class="payment"}', values: 200x100 }
      - { series: 'tally_pool_slots{instance="idle"}', values: 0x100 }
      - { series: 'tally_pool_expected_wait_ms{instance="idle",class="payment"}', values: 0+15000x100 }
      - { series: 'tally_pool_expected_wait_ms{class="claim"}', values: 9000x100 }
      - { series: tally_stuck_seconds, values: 1x100 }
      - { series: tally_pool_bad_proofs_total, values: 0x100 }
      - { series: tally_provers_wanted, values: 2x100 }
      - { series: tally_provers_max, values: 9x100 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertstate="firing"})', eval_time: 24m, exp_samples: [] }

  - name: each rule fires on the trouble that it names
    interval: 15s
    input_series:
      - { series: 'up{role="replica",instance="a"}', values: 1x100 }
      - { series: 'up{role="replica",instance="b"}', values: 1x100 }
      - { series: 'up{role="replica",instance="c"}', values: 0x100 }
      - { series: 'tally_ready{role="replica",instance="a"}', values: 1x100 }
      - { series: 'tally_ready{role="replica",instance="b"}', values: 1x100 }
      - { series: 'tally_height{role="replica",instance="a"}', values: 900x100 }
      - { series: 'tally_height{role="replica",instance="b"}', values: 100x100 }
      - { series: 'tally_alarm{role="replica",instance="a"}', values: 1x100 }
      - { series: 'tally_waiting_for{role="replica",instance="b"}', values: 1x100 }
      - { series: 'tally_blocks_missing{instance="a"}', values: 9000x100 }
      - { series: 'tally_disk_free_bytes{instance="a"}', values: 900000-2000x100 }
      - { series: 'tally_disk_size_bytes{instance="a"}', values: 1000000x100 }
      - { series: 'tally_receipt_seconds_bucket{le="2.0"}', values: 0+1000x100 }
      - { series: 'tally_receipt_seconds_bucket{le="+Inf"}', values: 0+1000x100 }
      - { series: tally_pool_slots, values: 0x100 }
      - { series: tally_stuck_seconds, values: 0+15x100 }
      - { series: tally_pool_bad_proofs_total, values: 0+1x100 }
      - { series: tally_provers_wanted, values: 9x100 }
      - { series: tally_provers_max, values: 9x100 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 24m
        exp_samples:
          - { labels: '{alertname="TallyNodeAlarm"}', value: 1 }
          - { labels: '{alertname="TallyChainStalled"}', value: 1 }
          - { labels: '{alertname="TallyNoSpareReplica"}', value: 1 }
          - { labels: '{alertname="TallyReplicaWaiting"}', value: 1 }
          - { labels: '{alertname="TallyReplicaLagging"}', value: 1 }
          - { labels: '{alertname="TallyBlocksMissing"}', value: 1 }
          - { labels: '{alertname="TallyDiskFilling"}', value: 1 }
          - { labels: '{alertname="TallyNodeDown"}', value: 1 }
          - { labels: '{alertname="TallyNoGateway"}', value: 1 }
          - { labels: '{alertname="TallyNoProvers"}', value: 1 }
          - { labels: '{alertname="TallyPaymentsStuck"}', value: 1 }
          - { labels: '{alertname="TallyPaymentsSlow"}', value: 1 }
          - { labels: '{alertname="TallyBackupOld"}', value: 2 }
          - { labels: '{alertname="TallyPoolAtMaximum"}', value: 1 }
          - { labels: '{alertname="TallyBadProofs"}', value: 1 }

  - name: a busy pool, and backups that have stopped
    interval: 15s
    input_series:
      - { series: 'tally_pool_slots{instance="d"}', values: 8x200 }
      - { series: 'tally_pool_expected_wait_ms{instance="d",class="payment"}', values: 9000x200 }
      - { series: 'tally_store_backup_timestamp_seconds{instance="a"}', values: 60x200 }
      - { series: 'tally_store_backup_timestamp_seconds{instance="b"}', values: 0+15x200 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"TallyPoolOverloaded|TallyBackupOld"})
        eval_time: 48m
        exp_samples:
          - { labels: '{alertname="TallyPoolOverloaded"}', value: 1 }
          - { labels: '{alertname="TallyBackupOld"}', value: 1 }

  - name: a mirror is down if it does not answer, and not while it catches up
    interval: 15s
    input_series:
      - { series: 'up{role="mirror",instance="dead"}', values: 0x20 }
      - { series: 'tally_ready{role="mirror",instance="behind"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing",alertname="TallyNodeDown"})
        eval_time: 4m
        exp_samples:
          - { labels: '{instance="dead"}', value: 1 }

  - name: a mirror that does not serve is reported only while a replica does
    interval: 15s
    input_series:
      - { series: 'tally_ready{role="mirror",instance="m"}', values: 0x100 }
      - { series: 'tally_ready{role="replica",instance="a"}', values: 1x50 0x50 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname="TallyMirrorNotServing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{}', value: 1 }
      - expr: ALERTS{alertname="TallyMirrorNotServing"}
        eval_time: 24m
        exp_samples: []

  - name: a role that fills is named with what to add, and the pool counts as one
    interval: 15s
    input_series:
      - { series: 'tally_limit_used{role="gateway",instance="g",limit="cores"}', values: 3x40 }
      - { series: 'tally_limit_size{role="gateway",instance="g",limit="cores"}', values: 4x40 }
      - { series: 'tally_limit_used{role="replica",instance="a",limit="judging"}', values: 0.6x20 0.9x20 }
      - { series: 'tally_limit_size{role="replica",instance="a",limit="judging"}', values: 1x40 }
      - { series: 'tally_limit_used{role="dispatcher",instance="d",limit="slots"}', values: 2x40 }
      - { series: 'tally_limit_size{role="dispatcher",instance="d",limit="slots"}', values: 2x40 }
      - { series: 'tally_limit_used{role="dispatcher",instance="e",limit="slots"}', values: 6x20 7x20 }
      - { series: 'tally_limit_size{role="dispatcher",instance="e",limit="slots"}', values: 8x40 }
      - { series: 'tally_pool_provers_slow{instance="d"}', values: 2x40 }
    alert_rule_test:
      - { eval_time: 4m, alertname: TallyPoolFilling, exp_alerts: [] }
      - eval_time: 9m
        alertname: TallyPoolFilling
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "The provers are 90% full: add provers" }
      - eval_time: 9m
        alertname: TallyServerFilling
        exp_alerts:
          - exp_labels: { severity: ticket, role: gateway, instance: g, limit: cores }
            exp_annotations: { summary: "g is 75% full (cores): add a gateway" }
          - exp_labels: { severity: ticket, role: replica, instance: a, limit: judging }
            exp_annotations: { summary: "a is 90% full (judging): give each more or faster cores" }
      - eval_time: 9m
        alertname: TallySlowProver
        exp_alerts:
          - exp_labels: { severity: ticket, instance: d }
            exp_annotations: { summary: "2 provers of d are slow; `tally status` names them" }
