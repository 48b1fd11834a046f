# Alert rules for one cluster, whose log nodes are scraped as the job "fenceline".
# docs/operations.md says what to do about each.
groups:
  - name: fenceline
    rules:
      - alert: FencelineReceiptOverdue
        expr: (fenceline_receipts_oldest_open_seconds > 5) and on (instance) (fenceline_node_leads == 1)
        labels: { severity: page }
        annotations:
          summary: A receipt has been open for over 5 s.
      - alert: FencelineNoLeader
        expr: max(fenceline_node_leads) == 0 or absent(fenceline_node_leads)
        for: 10s
        labels: { severity: page }
        annotations:
          summary: No log node leads, so the fleet's leases are running out.
      - alert: FencelineKillAtDeadline
        expr: min(fenceline_hosts_since_deadline_kill_seconds) < 600
        labels: { severity: page }
        annotations:
          summary: A component was killed because an effect was still open at its deadline.
      - alert: FencelineLeasesNearExpiry
        expr: (max_over_time(fenceline_hosts_near_expiry[1m]) > 0) and on (instance) (fenceline_node_leads == 1)
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} hosts have gone more than half a lease without renewing."
      # These three take the last leader's word, so that an election neither ends them nor restarts their wait.
      - alert: FencelineHostFenced
        expr: last_over_time(max(fenceline_hosts_expired and on (instance) fenceline_node_leads == 1)[1m:5s]) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} hosts have no lease, and their components refuse all work."
      - alert: FencelineComponentAbsent
        expr: last_over_time(max(fenceline_components_absent and on (instance) fenceline_node_leads == 1)[1m:5s]) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} declared components are not registered, so no receipt covers them."
      - alert: FencelineHostClockOrTable
        expr: last_over_time(max(fenceline_hosts_in_trouble and on (instance) fenceline_node_leads == 1)[1m:5s]) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} hosts have trouble, such as a drifting clock or slow answers. The status names it."
      - alert: FencelineSlowHost
        expr: max by (host) (fenceline_slow_host_wait_seconds and on (instance) fenceline_node_leads == 1) > 0
        for: 20s
        labels: { severity: warning }
        annotations:
          summary: "Most receipts wait {{ $value | humanizeDuration }} for the host {{ $labels.host }}."
      - alert: FencelineNodeClockOrDisk
        expr: max(fenceline_nodes_in_trouble) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A log node has trouble, such as a drifting clock. The status names it.
      - alert: FencelineTimeInDoubt
        expr: max(fenceline_time_in_doubt) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Grants are only held at their ends, and their data is not purged. A log that takes no holds stops all work instead. Check the clocks, send any extensions that a recovery lost again, and run 'fenceline time confirm'.
      # A hold that wrong clocks have dated far ahead would otherwise hide all later ones.
      - alert: FencelineHoldUndecided
        expr: abs(time() - max(fenceline_holds_oldest_of_connectors_timestamp_seconds > 0)) > 2 * 86400
        labels: { severity: warning }
        annotations:
          summary: A connector has held a grant for two days. If it was withdrawn, its data is not purged yet. See 'fenceline hold list'.
      - alert: FencelineNodeCannotConfirm
        expr: fenceline_node_in_touch == 0 or up{job="fenceline"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down, or out of touch with the majority."
      - alert: FencelineMemberGone
        expr: max(fenceline_nodes_unreachable and on (instance) fenceline_node_in_touch == 1) > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: A member of the log is gone. Start or remove it, or a power cut will stop the log until an operator acts.
      - alert: FencelineRevokesRefused
        expr: sum(rate(fenceline_api_requests_total{endpoint=~"POST /v1/revokes(/batch)?", status=~"429|5.."}[1m])) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Revokes are being turned away.
      - alert: FencelineCredentialTrouble
        expr: max(fenceline_credentials_in_trouble) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A credential is near its end, or has been copied. The status names it.
      - alert: FencelineArchiveTrouble
        expr: fenceline_archive_troubles > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot write or read its archive."
      - alert: FencelineDiskFilling
        expr: fenceline_disk_seconds_left < 3 * 86400 or fenceline_disk_free_bytes < 0.15 * fenceline_disk_size_bytes
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is 85% full, or will be full within three days."
      - alert: FencelineDiskAlmostFull
        expr: fenceline_disk_low == 1 or fenceline_disk_seconds_left < 4 * 3600
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is almost full. New grants will be refused, and then the node will stop."
      - alert: FencelineAppsRunningOut
        expr: min(fenceline_apps_left) < 500000 or -delta(min(fenceline_apps_left)[1h:1m]) > 20000
        labels: { severity: warning }
        annotations:
          summary: Half of the cluster's million apps are used, or a caller is naming new ones fast. They never come back.
