# Run it with: promtool test rules alerts.test.yaml
rule_files: [alerts.yaml]

tests:
  - name: a calm cluster with one short failure raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="harbinger", instance="s1"}', values: 1x10 0 1x30}
      - {series: 'harbinger_cluster_health{instance="s1"}', values: 0x10 stale}
      - {series: 'harbinger_cluster_health{instance="s2"}', values: _x11 1 0x30}
      - {series: 'harbinger_disk_full{instance="s1"}', values: 0x40}
      - {series: 'harbinger_http_requests_seconds_count{path="/v1/search", status="200"}', values: 0+10000x40}
      - {series: 'harbinger_answers_incomplete_total', values: 0x10 500x30}
      - {series: 'harbinger_gateway_load{gateway="north"}', values: 0.2x40}
      - {series: 'harbinger_quality{kind="bike-dock", figure="sensors"}', values: 1000x40}
      - {series: 'harbinger_sensors_silent{kind="bike-dock"}', values: 10x40}
    promql_expr_test:
      - {eval_time: 40m, expr: 'count_over_time(ALERTS{alertstate="firing"}[40m])', exp_samples: []}

  - name: failing servers
    interval: 1m
    input_series:
      - {series: 'harbinger_cluster_health', values: 2x40}
      - {series: 'up{job="harbinger", instance="s1"}', values: 0x40}
      - {series: 'harbinger_disk_full{instance="s2"}', values: 1x40}
      - {series: 'harbinger_http_requests_seconds_count{path="/v1/search", status="200"}', values: 0+1000x40}
      - {series: 'harbinger_http_requests_seconds_count{path="/v1/search", status="503"}', values: 0+20x40}
      - {series: 'harbinger_answers_incomplete_total', values: 0+5x40}
    alert_rule_test:
      - eval_time: 35m
        alertname: HarbingerImpaired
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Some writes fail or some answers are incomplete"
              runbook: docs/operating/runbooks/README.md
      - eval_time: 35m
        alertname: HarbingerServerDown
        exp_alerts:
          - exp_labels: {severity: warning, job: harbinger, instance: s1}
            exp_annotations:
              summary: "s1 is not serving"
              runbook: docs/operating/runbooks/server-down.md
      - eval_time: 35m
        alertname: HarbingerDiskFull
        exp_alerts:
          - exp_labels: {severity: critical, instance: s2}
            exp_annotations:
              summary: "The disk of s2 takes no writes"
              runbook: docs/operating/runbooks/disk-full.md
      - eval_time: 35m
        alertname: HarbingerIncompleteAnswers
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Over 0.1% of searches get an incomplete answer"
              runbook: docs/operating/runbooks/README.md
      - eval_time: 35m
        alertname: HarbingerSearchesRefused
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Over 1% of searches are refused"
              runbook: docs/operating/runbooks/searches-refused.md

  - name: no leader
    interval: 1m
    input_series:
      - {series: 'harbinger_cluster_health', values: 0x10 stale}
    alert_rule_test:
      - eval_time: 35m
        alertname: HarbingerNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No server leads the cluster"
              runbook: docs/operating/runbooks/no-leader.md

  - name: trouble in the field, seen partly by each server
    interval: 1m
    input_series:
      - {series: 'harbinger_cluster_health', values: 1x40}
      - {series: 'harbinger_sources_stopped', values: 1x40}
      - {series: 'harbinger_gateway_silent{gateway="south"}', values: 1x40}
      - {series: 'harbinger_gateway_load{gateway="north", instance="s1"}', values: 0.35x40}
      - {series: 'harbinger_gateway_load{gateway="north", instance="s2"}', values: 0.35x40}
      - {series: 'harbinger_quality{kind="bike-dock", figure="sensors"}', values: 1000x40}
      - {series: 'harbinger_sensors_silent{kind="bike-dock"}', values: 60x40}
      - {series: 'harbinger_sensors_spent{kind="bike-dock"}', values: 60x40}
    alert_rule_test:
      - eval_time: 35m
        alertname: HarbingerDegraded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The cluster has less to spare than usual"
              runbook: docs/operating/runbooks/README.md
      - eval_time: 35m
        alertname: HarbingerGatewaySilent
        exp_alerts:
          - exp_labels: {severity: warning, gateway: south}
            exp_annotations:
              summary: "Gateway south does not answer"
              runbook: docs/operating/runbooks/gateways.md
      - eval_time: 35m
        alertname: HarbingerGatewayBusy
        exp_alerts:
          - exp_labels: {severity: warning, gateway: north}
            exp_annotations:
              summary: "Gateway north is near its capacity"
              runbook: docs/operating/runbooks/gateways.md
      - eval_time: 35m
        alertname: HarbingerSensorsSilent
        exp_alerts:
          - exp_labels: {severity: warning, kind: bike-dock}
            exp_annotations:
              summary: "Over 5% of bike-dock sensors do not answer"
              runbook: docs/operating/runbooks/silent-sensors.md
      - eval_time: 35m
        alertname: HarbingerPushesStopped
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "An MQTT bridge, a feed or another source has stopped pushing; harbinger status names it"
              runbook: docs/operating/runbooks/silent-sensors.md
      - eval_time: 35m
        alertname: HarbingerBudgetsSpent
        exp_alerts:
          - exp_labels: {severity: warning, kind: bike-dock}
            exp_annotations:
              summary: "Over 5% of bike-dock sensors have no reads left"
              runbook: docs/operating/runbooks/budgets-spent.md
