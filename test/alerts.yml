# Tests deploy/alerts.yml: promtool test rules test/alerts.yml
rule_files: [../deploy/alerts.yml]

tests:
  - name: the only copy of some slots is gone from minute 3, and from minute 7 its node too
    interval: 1m
    input_series:
      - {series: 'regrid_slots_owned{instance="n1"}', values: 10000x9}
      - {series: 'regrid_slots_owned{instance="n2"}', values: 6384x2 0x6}
      - {series: 'up{job="regrid", instance="n1"}', values: 1x9}
      - {series: 'up{job="regrid", instance="n2"}', values: 1x6 0x2}
    alert_rule_test:
      - {eval_time: 2m, alertname: RegridSlotsMissing}
      - eval_time: 5m
        alertname: RegridSlotsMissing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Every node answers, but none owns 6384 of the slots. Run regrid status."}
      - {eval_time: 9m, alertname: RegridSlotsMissing}

  - name: one commit is slow, and later the disk hangs
    interval: 1m
    input_series:
      - {series: 'regrid_disk_wait_seconds{instance="n1"}', values: 0.001 2 0.001 30 90}
    alert_rule_test:
      - {eval_time: 2m, alertname: RegridDiskHung}
      - eval_time: 4m
        alertname: RegridDiskHung
        exp_alerts:
          - exp_labels: {severity: critical, instance: n1}
            exp_annotations: {summary: "n1 has waited 1m 30s for its disk, so its slots are a member short."}

  - name: every pod vanishes from discovery in minute 3
    interval: 1m
    input_series:
      - {series: 'up{job="regrid", instance="n1"}', values: 1x2 stale}
    alert_rule_test:
      - {eval_time: 3m, alertname: RegridNoNodes}
      - eval_time: 5m
        alertname: RegridNoNodes
        exp_alerts:
          - exp_labels: {severity: critical, job: regrid}
            exp_annotations: {summary: "No node answers Prometheus. Check that they run, or that their pods exist and can be scheduled."}

  - name: every node is dead from minute 3, and one is back on an empty disk from minute 6
    interval: 1m
    input_series:
      - {series: 'up{job="regrid", instance="n1"}', values: 1x2 0x2 1x3}
      - {series: 'up{job="regrid", instance="n2"}', values: 1x2 0x6}
      - {series: 'regrid_slots_owned{instance="n1"}', values: 16384x2 stale _ _ 0x3}
    alert_rule_test:
      - eval_time: 5m
        alertname: RegridNoNodes
        exp_alerts:
          - exp_labels: {severity: critical, job: regrid}
            exp_annotations: {summary: "No node answers Prometheus. Check that they run, or that their pods exist and can be scheduled."}
      - eval_time: 8m
        alertname: RegridNothingServed
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No node that answers owns a slot. Run regrid status."}

  - name: requests fail, and are scraped once a minute
    interval: 61s
    input_series:
      - {series: 'regrid_errors_total{prefix="CLUSTERDOWN"}', values: 0+610x5}
    alert_rule_test:
      - eval_time: 4m
        alertname: RegridRequestsFailing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Clients get 10 errors a second for want of a majority."}

  - name: requests fail in bursts, with quiet scrapes between
    interval: 10s
    input_series:
      - {series: 'regrid_errors_total{prefix="CLUSTERDOWN"}', values: 0 600x2 1200x2 1800x2 2400x2 3000x2 3600x2}
    promql_expr_test:
      - expr: count(ALERTS{alertname="RegridRequestsFailing", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: "{}", value: 1}]

  - name: one node answers late for a moment, and another whenever it gets its slots back
    interval: 1m
    input_series:
      - {series: 'regrid_benched{instance="n1"}', values: 0x9 1 0x4}
      - {series: 'regrid_benched{instance="n2"}', values: 1x5 0 1x8}
    alert_rule_test:
      - eval_time: 11m
        alertname: RegridNodeAnswersLate
        exp_alerts:
          - exp_labels: {severity: warning, instance: n2}
            exp_annotations: {summary: "n2 answers late, and is given no slots. Look for a CPU limit, lost packets or a narrow link."}

  - name: hot slots are handed over all the time, and from minute 40 owners keep failing too
    interval: 1m
    input_series:
      - {series: 'regrid_takeovers_total{instance="n1"}', values: 0+2x80}
      - {series: 'regrid_unplanned_takeovers_total{instance="n1"}', values: 0x39 1+1x40}
    alert_rule_test:
      - {eval_time: 39m, alertname: RegridOwnersFlapping}
      - eval_time: 75m
        alertname: RegridOwnersFlapping
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Slots keep changing owner. Look for a bad link or a stalling disk."}

  - name: an hourly backup works twice; from minute 180 its process keeps crashing, and from 200 it stays down
    interval: 1m
    input_series:
      - {series: 'regrid_backup_timestamp_seconds{instance="b"}', values: 1x64 3600x115 stale _ 3600 stale _ 3600 stale _ 3600 stale _ 3600 stale _ 3600 stale _ 3600 stale}
      - {series: 'regrid_backup_interval_seconds{instance="b"}', values: 3600x180 stale _ 3600 stale _ 3600 stale _ 3600 stale _ 3600 stale _ 3600 stale _ 3600 stale}
    alert_rule_test:
      - {eval_time: 180m, alertname: RegridBackupOld}
      - eval_time: 197m
        alertname: RegridBackupOld
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b has missed a backup. Its log says why."}
      - {eval_time: 197m, alertname: RegridBackupsStopped}
      - eval_time: 216m
        alertname: RegridBackupsStopped
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Prometheus no longer hears from any regrid backup schedule."}

  - name: one schedule never starts, and another's cluster is emptied in minute 20
    interval: 1m
    input_series:
      - {series: 'up{job="regrid-backup", instance="a"}', values: 0x30}
      - {series: 'up{job="regrid-backup", instance="b"}', values: 1x30}
      - {series: 'regrid_backup_bytes{instance="b"}', values: 9000x9 0 7000x8 200x10}
    alert_rule_test:
      - eval_time: 16m
        alertname: RegridBackupDown
        exp_alerts:
          - exp_labels: {severity: warning, job: regrid-backup, instance: a}
            exp_annotations: {summary: "The backup schedule at a is not running, or cannot be reached."}
      - {eval_time: 10m, alertname: RegridBackupShrank} # It has restarted, and has yet to reach its cluster.
      - {eval_time: 19m, alertname: RegridBackupShrank}
      - eval_time: 21m
        alertname: RegridBackupShrank
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "The newest backup at b has less than half the size of an earlier one. Has the cluster lost data?"}

  - name: a prefix is full on two nodes from minute 2
    interval: 1m
    input_series:
      - {series: 'regrid_prefix_full{instance="n1", prefix="promo:"}', values: 0 0 1}
      - {series: 'regrid_prefix_full{instance="n2", prefix="promo:"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: RegridPrefixFull}
      - {eval_time: 30m, alertname: RegridBackupsStopped} # This cluster has never had a schedule.
      - eval_time: 2m
        alertname: RegridPrefixFull
        exp_alerts:
          - exp_labels: {severity: warning, prefix: "promo:"}
            exp_annotations: {summary: "The keys with the prefix promo: are at their memory limit, so writes that add to them are refused."}

  - name: a prefix nears its limit at one node, and another has none
    interval: 1m
    input_series:
      - {series: 'regrid_prefix_charged_bytes{instance="n1", prefix="promo:"}', values: 70 81x10}
      - {series: 'regrid_prefix_limit_bytes{instance="n1", prefix="promo:"}', values: 100x11}
      - {series: 'regrid_prefix_charged_bytes{instance="n1", prefix="free:"}', values: 900x11}
    alert_rule_test:
      - {eval_time: 4m, alertname: RegridPrefixFilling}
      - eval_time: 7m
        alertname: RegridPrefixFilling
        exp_alerts:
          - exp_labels: {severity: warning, prefix: "promo:"}
            exp_annotations: {summary: "The keys with the prefix promo: have used over 80% of their memory limit at some node."}

  - name: a firewall keeps many clients' datagrams from one node, and a few from another
    interval: 1m
    input_series:
      - {series: 'regrid_clients_fallen_back{instance="n1"}', values: 5000x20}
      - {series: 'regrid_clients_fallen_back{instance="n2"}', values: 3x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: RegridDatagramsBlocked}
      - eval_time: 16m
        alertname: RegridDatagramsBlocked
        exp_alerts:
          - exp_labels: {severity: warning, instance: n1}
            exp_annotations: {summary: "5000 clients use TCP because their datagrams do not reach n1. Let UDP pass to its client port."}
