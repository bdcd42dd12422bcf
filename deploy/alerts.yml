# Sample Prometheus rules. They assume a scrape job named regrid.
groups:
  - name: regrid
    rules:
      - alert: RegridNodeDown
        expr: up{job="regrid"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run regrid status."

      # Discovery drops the target of a pod that is gone, and then there is no "up" at all.
      - alert: RegridNoNodes
        expr: absent({job="regrid", __name__=~"up|regrid_.+"}) or max by (job) (up{job="regrid"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node answers Prometheus. Check that they run, or that their pods exist and can be scheduled."

      - alert: RegridSlotsWithoutOwner
        expr: regrid_slots_ownerless > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} hears no owner for {{ $value }} slots. regrid status names the nodes that they wait for."

      - alert: RegridSlotsMissing
        expr: 16384 - sum(regrid_slots_owned) > 0 and on () min(up{job="regrid"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Every node answers, but none owns {{ $value }} of the slots. Run regrid status."

      # A node on an empty disk knows of no slot that could lack an owner.
      - alert: RegridNothingServed
        expr: sum(regrid_slots_owned) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node that answers owns a slot. Run regrid status."

      # rate bridges the pauses between bursts. Where a minute lacks two scrapes, irate goes by the last two.
      - alert: RegridRequestsFailing
        expr: sum(rate(regrid_errors_total{prefix=~"CLUSTERDOWN|UNKNOWN"}[1m]) or irate(regrid_errors_total{prefix=~"CLUSTERDOWN|UNKNOWN"}[5m])) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Clients get {{ $value | humanize }} errors a second for want of a majority."

      # A few clients behind a firewall cost nothing. A multitude takes the CPU that a peak would need.
      - alert: RegridDatagramsBlocked
        expr: regrid_clients_fallen_back > 1000
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} clients use TCP because their datagrams do not reach {{ $labels.instance }}. Let UDP pass to its client port."

      - alert: RegridDiskFull
        expr: regrid_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no disk space left to grow into."

      - alert: RegridDiskFilling
        expr: >-
          regrid_disk_allocated_bytes > 4 * regrid_disk_free_bytes
          or predict_linear(regrid_disk_free_bytes[1h], 4 * 3600) < 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 80% full, or will be full within four hours."

      - alert: RegridDiskDamaged
        expr: regrid_disk_damaged_files > 0 or regrid_disk_old == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found its data file damaged, missing or out of date. Run regrid status."

      - alert: RegridShortOfCopies
        expr: max(regrid_copies_missing) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Every slot lacks {{ $value }} of its copies, since there are too few nodes."

      - alert: RegridMemoryFull
        expr: regrid_memory_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is at its memory limit, so writes that add data to its slots are refused."

      - alert: RegridMemoryFilling
        expr: regrid_memory_used_bytes / regrid_memory_limit_bytes > 0.8 or predict_linear(regrid_memory_used_bytes[1h], 4 * 3600) > regrid_memory_limit_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used over 80% of its memory for data, or will have used all in four hours."

      - alert: RegridPrefixFull
        expr: max by (prefix) (regrid_prefix_full) == 1
        labels: {severity: warning}
        annotations:
          summary: "The keys with the prefix {{ $labels.prefix }} are at their memory limit, so writes that add to them are refused."

      - alert: RegridPrefixFilling
        expr: max by (prefix) (regrid_prefix_charged_bytes / regrid_prefix_limit_bytes) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The keys with the prefix {{ $labels.prefix }} have used over 80% of their memory limit at some node."

      - alert: RegridSlotsDegraded
        expr: sum(regrid_slots_degraded) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} slots have been a member short for longer than repair should take."

      - alert: RegridOverloaded
        expr: rate(regrid_errors_total{prefix="TRYAGAIN"}[5m]) / ignoring(prefix) rate(regrid_commands_total[5m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses over 1% of its commands."

      - alert: RegridSlowWrites
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(regrid_command_seconds_bucket{kind="write"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of writes through {{ $labels.instance }} is {{ $value | humanizeDuration }}."

      - alert: RegridSlowDisk
        expr: histogram_quantile(0.99, rate(regrid_disk_commit_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of commits on {{ $labels.instance }} is {{ $value | humanizeDuration }}."

      - alert: RegridDiskHung
        expr: regrid_disk_wait_seconds > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has waited {{ $value | humanizeDuration }} for its disk, so its slots are a member short."

      - alert: RegridWrongClock
        expr: abs(regrid_clock_skew_seconds) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is off by {{ $value | humanize }} s. Check NTP."

      - alert: RegridOwnersFlapping
        expr: sum(increase(regrid_unplanned_takeovers_total[5m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Slots keep changing owner. Look for a bad link or a stalling disk."

      - alert: RegridNodeAnswersLate
        expr: max_over_time(regrid_benched[3m]) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers late, and is given no slots. Look for a CPU limit, lost packets or a narrow link."

      - alert: RegridCertificateExpiring
        expr: (regrid_certificate_expiry_timestamp_seconds - time()) and regrid_certificate_expiring == 1
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}. regrid status says which."

      - alert: RegridCredentialsRefused
        expr: regrid_credentials_refused == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its credential files, and would not start with them."

      # These go by `regrid backup schedule --http`. They are silent if you back up in another way.
      # The first looks back, or a process that keeps crashing would start it anew each time.
      - alert: RegridBackupOld
        expr: time() - last_over_time(regrid_backup_timestamp_seconds[20m]) > 2 * last_over_time(regrid_backup_interval_seconds[20m])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has missed a backup. Its log says why."

      - alert: RegridBackupsStopped
        expr: absent(regrid_backup_timestamp_seconds) and on () last_over_time(regrid_backup_timestamp_seconds[2w])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus no longer hears from any regrid backup schedule."

      - alert: RegridBackupDown
        expr: up{job="regrid-backup"} == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The backup schedule at {{ $labels.instance }} is not running, or cannot be reached."

      - alert: RegridBackupShrank
        expr: 0 < regrid_backup_bytes < max_over_time(regrid_backup_bytes[1d]) / 2
        labels: {severity: warning}
        annotations:
          summary: "The newest backup at {{ $labels.instance }} has less than half the size of an earlier one. Has the cluster lost data?"
