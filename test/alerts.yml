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
