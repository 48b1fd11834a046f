# ./check runs these.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: a refused preview is no refused revoke
    interval: 5s
    input_series:
      - { series: 'fenceline_api_requests_total{endpoint="POST /v1/revokes/preview", status="429"}', values: 0+1x200 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="FencelineRevokesRefused"}', eval_time: 5m, exp_samples: [] }
  - name: only the leader's view raises an alarm
    interval: 5s
    input_series:
      - { series: 'fenceline_node_leads{instance="n1"}', values: 1x20 }
      - { series: 'fenceline_node_leads{instance="n2"}', values: 0x20 }
      - { series: 'fenceline_receipts_oldest_open_seconds{instance="n1"}', values: 0 4.5 9 }
      - { series: 'fenceline_receipts_oldest_open_seconds{instance="n2"}', values: 60x2 }
      - { series: 'fenceline_hosts_near_expiry{instance="n1"}', values: 0 0 2 0x5 }
      - { series: 'fenceline_hosts_near_expiry{instance="n2"}', values: 16x8 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5s, exp_samples: [] }
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10s
        exp_samples:
          - { labels: '{alertname="FencelineReceiptOverdue", instance="n1"}', value: 1 }
          - { labels: '{alertname="FencelineLeasesNearExpiry", instance="n1"}', value: 1 }
  - name: a new kill, a drifting clock and a lost leader each raise one
    interval: 5s
    input_series:
      - { series: 'fenceline_node_leads{instance="n1"}', values: 1x10 0x10 }
      - { series: 'fenceline_hosts_deadline_kills{instance="n1"}', values: 3 3 4x18 }
      - { series: 'fenceline_hosts_since_deadline_kill_seconds{instance="n1"}', values: 900 905 1+5x18 }
      - { series: 'fenceline_hosts_in_trouble{instance="n1"}', values: 0 0 1x18 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5s, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - { labels: '{alertname="FencelineKillAtDeadline"}', value: 1 }
          - { labels: '{alertname="FencelineHostClockOrTable"}', value: 1 }
      - expr: count(ALERTS{alertname="FencelineNoLeader", alertstate="firing"})
        eval_time: 70s
        exp_samples: [{ labels: "{}", value: 1 }]
  - name: a slow host is named within half a minute
    interval: 5s
    input_series:
      - { series: 'fenceline_node_leads{instance="n1"}', values: 1x10 }
      - { series: 'fenceline_slow_host_wait_seconds{instance="n1", host="h3"}', values: 0.9x10 }
    alert_rule_test:
      - alertname: FencelineSlowHost
        eval_time: 25s
        exp_alerts:
          - exp_labels: { host: h3, severity: warning }
            exp_annotations: { summary: Most receipts wait 900ms for the host h3. }
  - name: an agent's restart hides no kill
    interval: 5s
    input_series:
      - { series: 'fenceline_hosts_deadline_kills{instance="n1"}', values: 1 0 1 1 }
      - { series: 'fenceline_hosts_since_deadline_kill_seconds{instance="n1"}', values: 900 905 1 6 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="FencelineKillAtDeadline", alertstate="firing"})
        eval_time: 15s
        exp_samples: [{ labels: "{}", value: 1 }]
  - name: a new leader that hears of an old kill raises nothing
    interval: 5s
    input_series:
      - { series: 'fenceline_hosts_deadline_kills{instance="n2"}', values: 0 0 1 1 }
      - { series: 'fenceline_hosts_since_deadline_kill_seconds{instance="n2"}', values: Inf Inf 900 905 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="FencelineKillAtDeadline"}', eval_time: 15s, exp_samples: [] }
  - name: lasting trouble raises its alarm, and only once it has lasted
    interval: 5s
    input_series:
      - { series: 'fenceline_node_leads{instance="n1"}', values: 1x200 }
      - { series: 'fenceline_hosts_expired{instance="n1"}', values: 1x200 }
      - { series: 'fenceline_components_absent{instance="n1"}', values: 2x200 }
      - { series: 'fenceline_nodes_in_trouble{instance="n1"}', values: 1x200 }
      - { series: 'fenceline_archive_troubles{instance="n1"}', values: 1x200 }
      - { series: 'fenceline_credentials_in_trouble{instance="n1"}', values: 1x200 }
      - { series: 'fenceline_node_in_touch{instance="n2"}', values: 0x200 }
      - { series: 'up{job="fenceline", instance="n3"}', values: 0x200 }
      - { series: 'fenceline_api_requests_total{endpoint="POST /v1/revokes", status="503"}', values: 0+1x200 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 30s, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="FencelineHostFenced"}', value: 1 }
          - { labels: '{alertname="FencelineComponentAbsent"}', value: 1 }
          - { labels: '{alertname="FencelineNodeClockOrDisk"}', value: 1 }
          - { labels: '{alertname="FencelineNodeCannotConfirm"}', value: 2 }
          - { labels: '{alertname="FencelineRevokesRefused"}', value: 1 }
          - { labels: '{alertname="FencelineCredentialTrouble"}', value: 1 }
          - { labels: '{alertname="FencelineArchiveTrouble"}', value: 1 }
  - name: a dead member raises an alarm until it is removed, even if nothing scrapes it
    interval: 1m
    input_series:
      - { series: 'fenceline_node_in_touch{instance="n1"}', values: 1x30 }
      - { series: 'fenceline_nodes_unreachable{instance="n1"}', values: 1x20 0x9 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="FencelineMemberGone", alertstate="firing"}', eval_time: 14m, exp_samples: [] }
      - expr: count(ALERTS{alertname="FencelineMemberGone", alertstate="firing"})
        eval_time: 16m
        exp_samples: [{ labels: "{}", value: 1 }]
      - { expr: 'ALERTS{alertname="FencelineMemberGone"}', eval_time: 22m, exp_samples: [] }
  - name: a doubt about the time raises an alarm until it is confirmed
    interval: 1m
    input_series:
      - { series: 'fenceline_time_in_doubt{instance="n1"}', values: 0 1x4 0x4 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="FencelineTimeInDoubt", alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: "{}", value: 1 }]
      - { expr: 'ALERTS{alertname="FencelineTimeInDoubt"}', eval_time: 8m, exp_samples: [] }
  - name: a connector's hold that nobody decides warns after two days
    interval: 5m
    input_series:
      - { series: 'fenceline_holds_oldest_of_connectors_timestamp_seconds{instance="n1"}', values: 1x600 0x20 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="FencelineHoldUndecided"}', eval_time: 47h, exp_samples: [] }
      - expr: count(ALERTS{alertname="FencelineHoldUndecided", alertstate="firing"})
        eval_time: 49h
        exp_samples: [{ labels: "{}", value: 1 }]
      - { expr: 'ALERTS{alertname="FencelineHoldUndecided"}', eval_time: 51h, exp_samples: [] }
  - name: a disk that fills warns days ahead, and pages in its last hours
    interval: 1m
    input_series:
      - { series: 'fenceline_disk_seconds_left{instance="n1"}', values: 999999x4 200000x19 9000x9 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname=~"FencelineDisk.*"}', eval_time: 4m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertname=~"FencelineDisk.*", alertstate="firing"})
        eval_time: 22m
        exp_samples: [{ labels: '{alertname="FencelineDiskFilling"}', value: 1 }]
      - expr: count(ALERTS{alertname="FencelineDiskAlmostFull", alertstate="firing"})
        eval_time: 28m
        exp_samples: [{ labels: "{}", value: 1 }]
  - name: a caller that names apps fast raises an alarm long before the end
    interval: 1m
    input_series:
      - { series: 'fenceline_apps_left{instance="n1"}', values: 999000x9 899000x9 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="FencelineAppsRunningOut"}', eval_time: 9m, exp_samples: [] }
      - expr: count(ALERTS{alertname="FencelineAppsRunningOut", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{ labels: "{}", value: 1 }]
  - name: a node that has yet to join seems to have all apps left, and raises none
    interval: 1m
    input_series:
      - { series: 'fenceline_apps_left{instance="n1"}', values: 975000x18 }
      - { series: 'fenceline_apps_left{instance="n4"}', values: 1000000x9 975000x9 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="FencelineAppsRunningOut"}', eval_time: 12m, exp_samples: [] }
  - name: an election ends no alarm, and the end of its cause does
    interval: 5s
    input_series:
      - { series: 'fenceline_node_leads{instance="n1"}', values: 1x70 0x20 }
      - { series: 'fenceline_node_leads{instance="n2"}', values: 0x71 1x19 }
      - { series: 'fenceline_hosts_expired{instance="n1"}', values: 1x91 }
      - { series: 'fenceline_hosts_expired{instance="n2"}', values: 1x80 0x10 }
      - { series: 'fenceline_components_absent{instance="n1"}', values: 1x91 }
      - { series: 'fenceline_components_absent{instance="n2"}', values: 1x80 0x10 }
      - { series: 'fenceline_hosts_in_trouble{instance="n1"}', values: 1x91 }
      - { series: 'fenceline_hosts_in_trouble{instance="n2"}', values: 1x80 0x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 365s
        exp_samples: [{ labels: "{}", value: 3 }]
      - { expr: ALERTS, eval_time: 410s, exp_samples: [] }
  - name: a connector's hold that is dated far ahead raises its alarm
    interval: 1m
    input_series:
      - { series: 'fenceline_holds_oldest_of_connectors_timestamp_seconds{instance="n1"}', values: 36000000x3 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="FencelineHoldUndecided", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]
