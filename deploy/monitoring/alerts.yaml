# Prometheus alert rules for a cluster that is scraped as the job "harbinger". Each names its runbook by its path in the release.
groups:
  - name: harbinger
    rules:
      - alert: HarbingerImpaired
        expr: max(harbinger_cluster_health) == 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some writes fail or some answers are incomplete
          runbook: docs/operating/runbooks/README.md

      # Only the metadata leader shows the cluster's health.
      - alert: HarbingerNoLeader
        expr: absent(harbinger_cluster_health)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No server leads the cluster
          runbook: docs/operating/runbooks/no-leader.md

      - alert: HarbingerDegraded
        expr: max(harbinger_cluster_health) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The cluster has less to spare than usual
          runbook: docs/operating/runbooks/README.md

      - alert: HarbingerServerDown
        expr: up{job="harbinger"} == 0 or harbinger_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not serving"
          runbook: docs/operating/runbooks/server-down.md

      - alert: HarbingerDiskFull
        expr: harbinger_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes no writes"
          runbook: docs/operating/runbooks/disk-full.md

      - alert: HarbingerIncompleteAnswers
        expr: >
          sum(rate(harbinger_answers_incomplete_total[5m]))
          > 0.001 * sum(rate(harbinger_http_requests_seconds_count{path="/v1/search"}[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 0.1% of searches get an incomplete answer
          runbook: docs/operating/runbooks/README.md

      - alert: HarbingerSearchesRefused
        expr: >
          sum(rate(harbinger_http_requests_seconds_count{path="/v1/search", status=~"429|5.."}[5m]))
          > 0.01 * sum(rate(harbinger_http_requests_seconds_count{path="/v1/search"}[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of searches are refused
          runbook: docs/operating/runbooks/searches-refused.md

      - alert: HarbingerGatewaySilent
        expr: max by (gateway) (harbinger_gateway_silent) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.gateway }} does not answer"
          runbook: docs/operating/runbooks/gateways.md

      - alert: HarbingerGatewayBusy
        expr: sum by (gateway) (harbinger_gateway_load) > 0.6
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.gateway }} is near its capacity"
          runbook: docs/operating/runbooks/gateways.md

      - alert: HarbingerSensorsSilent
        expr: sum by (kind) (harbinger_sensors_silent) > 0.05 * sum by (kind) (harbinger_quality{figure="sensors"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of {{ $labels.kind }} sensors do not answer"
          runbook: docs/operating/runbooks/silent-sensors.md

      - alert: HarbingerPushesStopped
        expr: max(harbinger_sources_stopped) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An MQTT bridge, a feed or another source has stopped pushing; harbinger status names it"
          runbook: docs/operating/runbooks/silent-sensors.md

      - alert: HarbingerBudgetsSpent
        expr: sum by (kind) (harbinger_sensors_spent) > 0.05 * sum by (kind) (harbinger_quality{figure="sensors"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of {{ $labels.kind }} sensors have no reads left"
          runbook: docs/operating/runbooks/budgets-spent.md
