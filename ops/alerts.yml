# Prometheus rules for a Tally network. docs/operations.md says what to do about each alert.
# Every target needs a `role` label (replica, mirror, gateway, dispatcher, prover or scaler).
groups:
  - name: tally-ledger
    interval: 15s
    rules:
      - alert: TallyNodeAlarm
        expr: tally_alarm == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} raised an alarm; `tally status` says why"
      - alert: TallyChainStalled
        expr: sum(changes(tally_height{role="replica"}[30s])) == 0 or absent(tally_height{role="replica"})
        for: 15s
        labels: { severity: page }
        annotations:
          summary: No block has been committed for 45 s
      - alert: TallyNoSpareReplica
        expr: (sum(tally_ready{role="replica"}) or vector(0)) <= floor(count(up{role="replica"}) / 2) + 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Losing one more replica would stop the chain
      - alert: TallyReplicaWaiting
        expr: tally_waiting_for > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot rejoin until it hears from other replicas"
      - alert: TallyReplicaLagging
        expr: scalar(max(tally_height{role="replica"})) - tally_height{role="replica"} > 480
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is far behind the other replicas"
      - alert: TallyMirrorNotServing
        expr: tally_ready{role="mirror"} == 0 and on () max(tally_ready{role="replica"}) == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not serve, so others carry its reads"
      - alert: TallyBlocksMissing
        expr: tally_blocks_missing > 0 and delta(tally_blocks_missing[10m]) >= 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} lacks old blocks and is not fetching them"
      - alert: TallyDiskFilling
        expr: >-
          tally_disk_free_bytes / tally_disk_size_bytes < 0.1
          or predict_linear(tally_disk_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is close to a full disk"
      # The second part is a replica that has no store.
      - alert: TallyBackupOld
        expr: >-
          time() - max_over_time(tally_store_backup_timestamp_seconds[30m]) > 1800
          or (tally_ready{role="replica"} == 1 unless on (instance) tally_store_backup_timestamp_seconds)
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has made no backup lately"
  - name: tally-service
    interval: 15s
    rules:
      - alert: TallyNodeDown
        expr: up{role=~"replica|mirror|gateway|dispatcher|scaler"} == 0 or tally_ready{role!~"prover|mirror"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
      - alert: TallyNoGateway
        expr: absent(tally_ready{role="gateway"} == 1)
        for: 15s
        labels: { severity: page }
        annotations:
          summary: No gateway is serving wallets
      - alert: TallyNoProvers
        expr: absent(tally_pool_slots > 0)
        for: 15s
        labels: { severity: page }
        annotations:
          summary: No dispatcher has a prover that answers in time
      - alert: TallyPaymentsStuck
        expr: tally_stuck_seconds > 10
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has payments waiting, and gives no receipts"
      - alert: TallyPaymentsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tally_receipt_seconds_bucket[1m]))) > 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The slowest 1% of transactions wait over 1 s at the gateway
      # Gateways send nothing to a dispatcher that has no provers, whose quote grows for ever.
      - alert: TallyPoolOverloaded
        expr: max(tally_pool_expected_wait_ms{class="payment"} and on (instance) tally_pool_slots > 0) > 2000
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Payments have queued for the pool for longer than new provers take to join
      - alert: TallyServerFilling
        expr: round(100 * tally_limit_used{limit!~"slots|disk"} / tally_limit_size) >= 70
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: >-
            {{ $labels.instance }} is {{ $value }}% full ({{ $labels.limit }}):
            {{ if match "gateway|dispatcher" $labels.role }}add a {{ $labels.role }}{{ else if match "cores|judging" $labels.limit }}give each more or faster cores{{ else }}add a mirror{{ end }}
      - alert: TallyPoolFilling
        expr: round(100 * sum(tally_limit_used{limit="slots"}) / sum(tally_limit_size{limit="slots"})) >= 85
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The provers are {{ $value }}% full: add provers"
      - alert: TallySlowProver
        expr: tally_pool_provers_slow > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} provers of {{ $labels.instance }} are slow; `tally status` names them"
      - alert: TallyPoolAtMaximum
        expr: tally_provers_wanted >= tally_provers_max
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The scaler has no room left to grow the pool
      - alert: TallyBadProofs
        expr: increase(tally_pool_bad_proofs_total[5m]) > 0
        labels: { severity: page }
        annotations:
          summary: "A prover sent {{ $labels.instance }} a proof that does not verify"
