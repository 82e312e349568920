# Input of `promtool test rules`. Each case lists every firing alert, so it also shows which alerts stay silent.
# Samples are one minute apart.

rule_files:
  - ../../deploy/prometheus/alerts.yml

tests:
  - name: a wave that keeps the floor and the deadline, and a restart of one node
    interval: 1m
    input_series:
      - { series: 'up{job="expunge-gateway", instance="a"}', values: 1 1 0 1x30 }
      - { series: 'up{job="expunge-gateway", instance="b"}', values: 1x33 }
      - { series: 'expunge_leader_up{instance="a"}', values: 1 0 0 1x30 }
      - { series: 'expunge_leader_up{instance="b"}', values: 1x33 }
      - { series: 'expunge_oldest_queued_erasure_seconds{instance="b"}', values: 0+60x10 0x22 }
      - { series: 'expunge_oldest_unpurged_erasure_seconds{instance="b"}', values: 0+60x20 0x12 }
      - { series: 'expunge_erasure_deadline_seconds{instance="b"}', values: 900x33 }
      - { series: 'expunge_erasure_deadline_misses_total{instance="b"}', values: 0x33 }
      - { series: 'expunge_voting_shards{instance="b"}', values: 16 12x32 }
      - { series: 'expunge_nonempty_shards{instance="b"}', values: 16x33 }
      - { series: 'expunge_min_voting_share{instance="b"}', values: 0.75x33 }
      - { series: 'expunge_unreachable_services{instance="b"}', values: 0 0 3 0x30 }
      - { series: 'expunge_node_store_up{instance="b", node="a"}', values: 1 1 0 1x30 }
      - { series: 'expunge_node_missing_copies{instance="b", node="a"}', values: 0 0 0 90 40 0x28 }
      - { series: 'expunge_node_free_bytes{instance="b", node="a"}', values: 9e9 9e9 0 9e9x30 }
      - { series: 'expunge_predictor_responses_total{instance="a", process="0", status="200"}', values: 0+6000x33 }
      - { series: 'expunge_predictor_responses_total{instance="a", process="0", status="503"}', values: 0 0 900x31 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 33m, exp_samples: [] }

  - name: an empty cluster
    interval: 1m
    input_series:
      - { series: 'expunge_voting_shards{instance="a"}', values: 0x10 }
      - { series: 'expunge_nonempty_shards{instance="a"}', values: 0x10 }
      - { series: 'expunge_min_voting_share{instance="a"}', values: 0.75x10 }
      - { series: 'expunge_predictor_responses_total{instance="a", process="0", status="503"}', values: 0x10 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 10m, exp_samples: [] }

  - name: an erasure that is never acknowledged, as two gateways report it
    interval: 1m
    input_series:
      - { series: 'expunge_oldest_queued_erasure_seconds{instance="a"}', values: 0+60x40 }
      - { series: 'expunge_oldest_queued_erasure_seconds{instance="b"}', values: 0+60x40 }
      - { series: 'expunge_oldest_unpurged_erasure_seconds{instance="a"}', values: 0+60x40 }
      - { series: 'expunge_erasure_deadline_seconds{instance="a"}', values: 900x40 }
      - { series: 'expunge_erasure_deadline_seconds{instance="b"}', values: 900x40 }
    alert_rule_test:
      - alertname: ExpungeErasureNearDeadline
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: The oldest unacknowledged erasure has used 80% of its deadline. }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="ExpungeErasureNearDeadline"}', value: 1 }
          - { labels: '{alertname="ExpungeErasureDeadlineMissed"}', value: 1 }
      - expr: *firing
        eval_time: 31m
        exp_samples:
          - { labels: '{alertname="ExpungeErasureNearDeadline"}', value: 1 }
          - { labels: '{alertname="ExpungeErasureDeadlineMissed"}', value: 1 }
          - { labels: '{alertname="ExpungePurgeStalled"}', value: 1 }

  - name: a deadline that is missed between two scrapes, and a new leader that resets the counter
    interval: 1m
    input_series:
      - { series: 'expunge_erasure_deadline_misses_total{instance="a"}', values: 0 0 2 2 0x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="ExpungeErasureDeadlineMissed"}', value: 1 }]
      - { expr: *firing, eval_time: 20m, exp_samples: [] }

  - name: a vote that shrinks to nothing
    interval: 1m
    input_series:
      - { series: 'expunge_voting_shards{instance="a"}', values: 11x4 0x10 }
      - { series: 'expunge_nonempty_shards{instance="a"}', values: 16x15 }
      - { series: 'expunge_min_voting_share{instance="a"}', values: 0.75x15 }
      - { series: 'expunge_predictor_responses_total{instance="c", process="0", status="200"}', values: 0+60x4 240x10 }
      - { series: 'expunge_predictor_responses_total{instance="c", process="0", status="503"}', values: 0x4 60+60x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="ExpungeVotersBelowFloor"}', value: 1 }]
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="ExpungeVotersBelowFloor"}', value: 1 }
          - { labels: '{alertname="ExpungeNoVoters"}', value: 1 }
          - { labels: '{alertname="ExpungePredictionsFailing"}', value: 1 }

  - name: a first import, whose training then fails
    interval: 1m
    input_series:
      - { series: 'expunge_voting_shards{instance="a"}', values: 0x15 }
      - { series: 'expunge_nonempty_shards{instance="a"}', values: 16x15 }
      - { series: 'expunge_problem{instance="a", code="first_training", level="notice"}', values: 1x5 0x9 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="ExpungeNoVoters"}', value: 1 }]

  - name: one machine down, then all
    interval: 1m
    input_series:
      - { series: 'up{job="expunge-gateway", instance="a"}', values: 0x20 }
      - { series: 'up{job="expunge-gateway", instance="b"}', values: 1x9 0x10 }
      - { series: 'up{job="other", instance="c"}', values: 0x20 }
      - { series: 'expunge_unreachable_services{instance="b"}', values: 3x9 stale }
      - { series: 'expunge_node_store_up{instance="b", node="a"}', values: 0x9 stale }
      - { series: 'expunge_node_free_bytes{instance="b", node="a"}', values: 0x9 stale }
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="ExpungeTargetDown"}', value: 1 }
          - { labels: '{alertname="ExpungeQuorumMemberDown"}', value: 1 }
          - { labels: '{alertname="ExpungeStoreDown"}', value: 1 }
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - { labels: '{alertname="ExpungeTargetDown"}', value: 2 }
          - { labels: '{alertname="ExpungeAllTargetsDown"}', value: 1 }

  - name: a lost quorum
    interval: 1m
    input_series:
      - { series: 'expunge_leader_up{instance="a"}', values: 0x5 }
      - { series: 'expunge_leader_up{instance="b"}', values: 0x5 }
      - { series: 'expunge_predictor_lease_remaining_seconds{instance="c", process="0"}', values: 0x5 }
      - { series: 'expunge_predictor_lease_remaining_seconds{instance="c", process="1"}', values: 4x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="ExpungeNoLeader"}', value: 1 }
          - { labels: '{alertname="ExpungePredictorWithoutLease"}', value: 1 }

  - name: damaged data on a full disk
    interval: 1m
    input_series:
      - { series: 'expunge_failed_audit_shards{instance="a"}', values: 1x20 }
      - { series: 'expunge_failing_shards{instance="a"}', values: 2x20 }
      - { series: 'expunge_warnings{instance="a"}', values: 1x20 }
      - { series: 'expunge_node_missing_copies{instance="a", node="b"}', values: 7x20 }
      - { series: 'expunge_node_store_up{instance="a", node="b"}', values: 1x20 }
      - { series: 'expunge_node_free_bytes{instance="a", node="b"}', values: 1e9x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="ExpungeAuditFailed"}', value: 1 }]
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="ExpungeAuditFailed"}', value: 1 }
          - { labels: '{alertname="ExpungeJobsFailing"}', value: 1 }
          - { labels: '{alertname="ExpungeStatusWarning"}', value: 1 }
          - { labels: '{alertname="ExpungeCopiesMissing"}', value: 1 }
          - { labels: '{alertname="ExpungeDiskLow"}', value: 1 }

  - name: problems of the health verdict, of which a notice and a change of leader raise no alert
    interval: 1m
    input_series:
      - { series: 'expunge_problem{instance="a", code="no_predictors", level="down"}', values: 1x5 }
      - { series: 'expunge_problem{instance="b", code="no_predictors", level="down"}', values: 1x5 }
      - { series: 'expunge_problem{instance="a", code="no_trainers", level="degraded"}', values: 1x5 }
      - { series: 'expunge_problem{instance="a", code="objects_lost", level="degraded"}', values: 1x5 }
      - { series: 'expunge_problem{instance="a", code="disk_full", level="degraded"}', values: 1x5 }
      - { series: 'expunge_problem{instance="a", code="deadline_missed", level="degraded"}', values: 1x5 }
      - { series: 'expunge_problem{instance="a", code="new_leader", level="degraded"}', values: 0 0 0 1 0 0 }
      - { series: 'expunge_problem{instance="a", code="no_records", level="notice"}', values: 1x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="ExpungeDown"}', value: 1 }
          - { labels: '{alertname="ExpungeDegraded"}', value: 1 }
          - { labels: '{alertname="ExpungeNoTrainers"}', value: 1 }
          - { labels: '{alertname="ExpungeObjectsLost"}', value: 1 }
          - { labels: '{alertname="ExpungeErasureDeadlineMissed"}', value: 1 }

  - name: an unreachable ledger archive
    interval: 1m
    input_series:
      - { series: 'expunge_problem{instance="a", code="archive_lagging", level="degraded"}', values: 1x5 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="ExpungeArchiveUnreachable"}', value: 1 }
      - { expr: 'ALERTS{severity="warning"}', eval_time: 3m, exp_samples: [] }

  - name: retention that stays paused for longer than a rolling restart
    interval: 1m
    input_series:
      - { series: 'expunge_problem{instance="a", code="retention_unconfirmed", level="notice"}', values: 1x90 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 30m, exp_samples: [] }
      - expr: *firing
        eval_time: 70m
        exp_samples: [{ labels: '{alertname="ExpungeRetentionPaused"}', value: 1 }]

  - name: a failed audit of an unpromoted ensemble
    interval: 1m
    input_series:
      - { series: 'expunge_failed_audit_shards{instance="a"}', values: 0x5 }
      - { series: 'expunge_problem{instance="a", code="audit_failed", level="degraded"}', values: 1x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="ExpungeAuditFailed"}', value: 1 }]

  - name: a backup that a wrong clock has dated 30 days ahead
    interval: 1m
    input_series:
      - { series: 'expunge_last_backup_timestamp_seconds{instance="a"}', values: 2592000x90 }
      - { series: 'expunge_records{instance="a"}', values: 1x90 }
    promql_expr_test:
      - expr: *firing
        eval_time: 70m
        exp_samples: [{ labels: '{alertname="ExpungeBackupOld"}', value: 1 }]

  - name: a long first import
    interval: 1m
    input_series:
      - { series: 'expunge_voting_shards{instance="a"}', values: 2x10 }
      - { series: 'expunge_nonempty_shards{instance="a"}', values: 16x10 }
      - { series: 'expunge_min_voting_share{instance="a"}', values: 0.75x10 }
      - { series: 'expunge_problem{instance="a", code="below_vote_floor", level="degraded"}', values: 0x10 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 10m, exp_samples: [] }

  - name: consumers that keep up, with a rebalance and a few invalid records
    interval: 1m
    input_series:
      - { series: 'expunge_consumer_lag_seconds{instance="a", kind="erasures"}', values: 3 3 40 3x20 }
      - { series: 'expunge_consumer_lag_seconds{instance="a", kind="records"}', values: 3 3 600 3x20 }
      - { series: 'expunge_consumer_messages_total{instance="a", kind="erasures", result="invalid"}', values: 0x23 }
      - { series: 'expunge_consumer_messages_total{instance="a", kind="records", result="invalid"}', values: 0+5x23 }
      - { series: 'expunge_consumer_messages_total{instance="a", kind="records", result="accepted"}', values: 0+900x23 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 23m, exp_samples: [] }

  - name: consumers that receive invalid messages, and fall behind
    interval: 1m
    input_series:
      - { series: 'expunge_consumer_lag_seconds{instance="a", kind="erasures"}', values: 0+60x30 }
      - { series: 'expunge_consumer_lag_seconds{instance="a", kind="records"}', values: 0+60x30 }
      - { series: 'expunge_consumer_messages_total{instance="a", kind="erasures", result="invalid"}', values: 0 1x29 }
      - { series: 'expunge_consumer_messages_total{instance="a", kind="records", result="invalid"}', values: 0+50x30 }
      - { series: 'expunge_consumer_messages_total{instance="a", kind="records", result="accepted"}', values: 0+900x30 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="ExpungeErasuresDeadLettered"}', value: 1 }
          - { labels: '{alertname="ExpungeErasuresLagging"}', value: 1 }
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="ExpungeErasuresLagging"}', value: 1 }
          - { labels: '{alertname="ExpungeRecordsDeadLettered"}', value: 1 }
          - { labels: '{alertname="ExpungeRecordsLagging"}', value: 1 }

  - name: dead letters that precede a consumer's first scrape
    interval: 1m
    input_series:
      - { series: 'expunge_consumer_messages_total{instance="a", kind="erasures", result="invalid"}', values: _ 1x29 }
      - { series: 'expunge_consumer_last_dead_letter_timestamp_seconds{instance="a", kind="erasures", result="invalid"}', values: _ 50x29 }
      - { series: 'expunge_consumer_last_dead_letter_timestamp_seconds{instance="a", kind="records", result="unreadable"}', values: _ 50x29 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="ExpungeErasuresDeadLettered"}', value: 1 }
          - { labels: '{alertname="ExpungeRecordsUnreadable"}', value: 1 }
      - { expr: *firing, eval_time: 20m, exp_samples: [] }

  - name: a backup that is not repeated
    interval: 2m
    input_series:
      - { series: 'expunge_last_backup_timestamp_seconds{instance="a"}', values: 3600x1560 }
      - { series: 'expunge_records{instance="a"}', values: 100x1560 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 48h, exp_samples: [] }
      - expr: *firing
        eval_time: 51h
        exp_samples: [{ labels: '{alertname="ExpungeBackupOld"}', value: 1 }]

  - name: a certificate that expires soon
    interval: 1m
    input_series:
      - { series: 'expunge_problem{instance="a", code="certificate_expiring", level="notice"}', values: 1x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="ExpungeCertificateExpiring"}', value: 1 }]
