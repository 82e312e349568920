# Every gateway reports the whole cluster's state, so `max without (instance)` gives one alert for each cluster.
# docs/operating/alerts.md says what each alert means and what to do.

groups:
  # Every problem above a notice raises an alert: one of these, or the one below that covers its code.
  - name: expunge-health
    rules:
      - alert: ExpungeDown
        expr: max without (instance, level) (expunge_problem{level="down", code!~"no_leader|no_voters"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The cluster is down with the problem {{ $labels.code }}; run `expunge status`.

      - alert: ExpungeDegraded
        expr: |
          max without (instance, level) (expunge_problem{
            level="degraded",
            code!~"no_trainers|objects_lost|deadline_missed|purge_stalled|audit_failed|jobs_failing",
            code!~"below_vote_floor|quorum_member_down|store_down|copies_missing|archive_lagging|archive_not_shared"
          }) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The cluster is degraded with the problem {{ $labels.code }}; run `expunge status`.

      - alert: ExpungeNoTrainers
        expr: max without (instance, level) (expunge_problem{code="no_trainers"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No trainer reports to the leader, so dropped shards do not return to the vote.

      - alert: ExpungeObjectsLost
        expr: max without (instance, level) (expunge_problem{code="objects_lost"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Objects have no valid copy on any node; run `expunge status`.

      - alert: ExpungeArchiveUnreachable
        expr: max without (instance, level) (expunge_problem{code=~"archive_lagging|archive_not_shared"}) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: >-
            The cluster cannot use its ledger archive ({{ $labels.code }}). A power loss would now stop predictions
            until the archive is back; run `expunge status`.

  - name: expunge-erasure
    rules:
      - alert: ExpungeErasureNearDeadline
        expr: max without (instance) (expunge_oldest_queued_erasure_seconds / expunge_erasure_deadline_seconds) > 0.75
        labels: { severity: warning }
        annotations:
          summary: The oldest unacknowledged erasure has used {{ $value | humanizePercentage }} of its deadline.

      - alert: ExpungeErasureDeadlineMissed
        expr: |
          max without (instance) (expunge_oldest_queued_erasure_seconds - expunge_erasure_deadline_seconds) > 0
          or max without (instance) (increase(expunge_erasure_deadline_misses_total[15m])) > 0
          or max without (instance, code, level) (expunge_problem{code="deadline_missed"}) == 1
        labels: { severity: critical }
        annotations:
          summary: An erasure was not acknowledged within its deadline.

      - alert: ExpungePurgeStalled
        expr: |
          max without (instance) (
            expunge_oldest_unpurged_erasure_seconds > clamp_min(2 * expunge_erasure_deadline_seconds, 1800)
          )
        labels: { severity: warning }
        annotations:
          summary: An erasure that was received {{ $value | humanizeDuration }} ago is not yet purged.

      # The problem is only a notice, so that the rolling restart that introduces the setting can finish.
      - alert: ExpungeRetentionPaused
        expr: max without (instance, level) (expunge_problem{code="retention_unconfirmed"}) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Records are kept beyond max_age_days; check the clock and run `expunge confirm-retention`.

      # The gauge counts only the promoted ensemble's shards.
      - alert: ExpungeAuditFailed
        expr: |
          max without (instance) (expunge_failed_audit_shards) > 0
          or max without (instance, code, level) (expunge_problem{code="audit_failed"}) == 1
        labels: { severity: critical }
        annotations:
          summary: The weights of at least {{ $value }} shard(s) differ from a retrain from nothing.

      - alert: ExpungeJobsFailing
        expr: max without (instance) (expunge_failing_shards) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Jobs keep failing on {{ $value }} shard(s).

  # Every consumer reports its whole group's lag. ExpungeAllTargetsDown covers the loss of all consumers.
  - name: expunge-consumer
    rules:
      # The cluster's deadline starts only at the receipt, so the user waits this long in addition.
      - alert: ExpungeErasuresLagging
        expr: max without (instance) (expunge_consumer_lag_seconds{kind="erasures"}) > 120
        labels: { severity: critical }
        annotations:
          summary: An erasure may have waited in Kafka for {{ $value | humanizeDuration }}.

      - alert: ExpungeRecordsLagging
        expr: max without (instance) (expunge_consumer_lag_seconds{kind="records"}) > 900
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A record may have waited in Kafka for {{ $value | humanizeDuration }}.

      # The counter misses a letter before the first scrape, and the time depends on the consumer's clock.
      - alert: ExpungeErasuresDeadLettered
        expr: |
          sum without (instance, result) (increase(expunge_consumer_messages_total{kind="erasures", result=~"invalid|unreadable"}[15m])) > 0
          or max without (instance, result) (max_over_time(expunge_consumer_last_dead_letter_timestamp_seconds{kind="erasures"}[15m])) > time() - 900
        labels: { severity: critical }
        annotations:
          summary: An erasure message was invalid, damaged or deleted, and has not been applied in full; read the dead-letter topic.

      - alert: ExpungeRecordsUnreadable
        expr: max without (instance) (max_over_time(expunge_consumer_last_dead_letter_timestamp_seconds{kind="records", result="unreadable"}[15m])) > time() - 900
        labels: { severity: warning }
        annotations:
          summary: The brokers have damaged or deleted record messages before they were read; read the dead-letter topic.

      - alert: ExpungeRecordsDeadLettered
        expr: |
          sum without (instance, result) (rate(expunge_consumer_messages_total{kind="records", result="invalid"}[5m]))
          / sum without (instance, result) (rate(expunge_consumer_messages_total{kind="records"}[5m])) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the record messages are invalid; read the dead-letter topic."

  - name: expunge-serving
    rules:
      - alert: ExpungeVotersBelowFloor
        expr: |
          max without (instance) (expunge_voting_shards / expunge_nonempty_shards < expunge_min_voting_share)
          unless max without (instance, code, level) (expunge_problem{code=~"below_vote_floor|no_voters"}) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the shards with records vote.

      - alert: ExpungeNoVoters
        expr: |
          max without (instance) (expunge_voting_shards == 0 and expunge_nonempty_shards > 0)
          unless max without (instance, code, level) (expunge_problem{code="first_training"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No shard votes, so every prediction fails with no_clean_model.

      - alert: ExpungePredictionsFailing
        expr: |
          sum without (instance, process, status) (rate(expunge_predictor_responses_total{status=~"429|5.."}[2m]))
          / sum without (instance, process, status) (rate(expunge_predictor_responses_total[2m])) > 0.01
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: The predictors refuse {{ $value | humanizePercentage }} of requests.

      - alert: ExpungePredictorWithoutLease
        expr: min without (process) (expunge_predictor_lease_remaining_seconds) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A predictor at {{ $labels.instance }} holds no lease and answers 503.

  - name: expunge-cluster
    rules:
      - alert: ExpungeNoLeader
        expr: max without (instance) (expunge_leader_up) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No gateway reaches a leader, so erasures and ingest have stopped.

      - alert: ExpungeAllTargetsDown
        expr: max without (instance) (up{job=~"expunge.*"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Prometheus can scrape no target of {{ $labels.job }}.

      - alert: ExpungeTargetDown
        expr: up{job=~"expunge.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Prometheus cannot scrape {{ $labels.instance }}.

      - alert: ExpungeQuorumMemberDown
        expr: max without (instance) (expunge_unreachable_services) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} controller(s), ledger node(s), grantor(s) or etcd member(s) do not answer."

      - alert: ExpungeStoreDown
        expr: max without (instance) (expunge_node_store_up) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The store on {{ $labels.node }} is unresponsive, which blocks every purge.

      - alert: ExpungeCopiesMissing
        expr: max without (instance) (expunge_node_missing_copies) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} lacks {{ $value }} object copies."

      - alert: ExpungeDiskLow
        expr: max without (instance) (expunge_node_free_bytes < 5 * 1024 ^ 3 and expunge_node_store_up == 1)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanize1024 }}B of free disk space."

      - alert: ExpungeStatusWarning
        expr: max without (instance) (expunge_warnings) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The cluster's status has {{ $value }} warning(s); run `expunge status`.

      - alert: ExpungeBackupOld
        expr: |
          abs(time() - max without (instance) (expunge_last_backup_timestamp_seconds)) > 2 * 86400
          and max without (instance) (expunge_records) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The cluster has records, and no backup from the last two days; run `expunge backup`.

      - alert: ExpungeCertificateExpiring
        expr: max without (instance, level, code) (expunge_problem{code=~"certificate_expiring|certificate_expired"}) == 1
        labels: { severity: warning }
        annotations:
          summary: A node's certificate expires soon or has expired; `expunge status` names the node.
