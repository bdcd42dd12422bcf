#!/bin/bash
# Expected to fail.
# Prometheus's own tester runs deploy/alerts.yml on 600 errors every 30 s, scraped every 10 s. RegridRequestsFailing must fire. CONTROL=1 spreads them evenly.
. "$(dirname "$0")/../lib.sh"
tools promtool
cat >"$W/test.yml" <<YAML
rule_files: [$KNOWN/../../deploy/alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - series: regrid_errors_total{job="regrid", instance="n1", prefix="CLUSTERDOWN"}
        values: $(for i in {0..60}; do printf '%d ' $((${CONTROL:-0} ? i * 200 : (i - i % 3) * 200)); done)
    promql_expr_test:
      - expr: count(count_over_time(ALERTS{alertname="RegridRequestsFailing", alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{labels: "{}", value: 1}]
YAML
promtool test rules "$W/test.yml" >"$W/out" 2>&1 && exit 0
grep 'got: nil' "$W/out" || broken "$(cat "$W/out")"
exit 1
