# Example Prometheus alerts for one cluster. docs/operations.md has the scrape
# config that they expect, and docs/on-call.md what to do about each.
#
# Previews are left out, so that a broken branch wakes nobody: gateways count them
# as the fleet *.PARENT. The leader's gauges are taken by `max`, so that a change of
# leader does not make a new alert.
groups:
  - name: sluice
    rules:
      - alert: SluiceProcessDown
        expr: up{job="sluice"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: SluiceNoLeader
        expr: absent(sluice_controller_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No controller leads. Cells serve, but nothing that fails is repaired."}
      - alert: SluiceStoreUnreachable
        expr: max(sluice_controller_store_answers) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The store does not answer the leader."}
      - alert: SluiceStoreLostWrites
        expr: sluice_store_behind == 1
        labels: {severity: critical}
        annotations: {summary: "The store at {{ $labels.instance }} is empty or older than it was, and refuses every request."}
      - alert: SluiceStoreDiskLow
        expr: sluice_store_disk_free_bytes < 2 * 2^30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The store at {{ $labels.instance }} has under 2 GiB of disk left."}
      - alert: SluiceCellsUnserved
        expr: max by (fleet) (sluice_fleet_gate_blocked{condition="all_ranges_held"} or sluice_fleet_damaged) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Some cells of {{ $labels.fleet }} have no live node, or damaged data."}
      - alert: SluiceRequestsRefused
        expr: |
          sum by (fleet) (rate(sluice_gateway_errors_total{code=~"503|504", fleet!~"[*].+"}[5m]))
            > 0.001 * sum by (fleet) (rate(sluice_gateway_answers_total[5m]))
        for: 2m
        labels: {severity: critical}
        annotations: {summary: 'Gateways answer over 0.1% of requests to {{ or $labels.fleet "fleets that they cannot look up" }} with 503 or 504.'}
      - alert: SluiceAppErrors
        expr: |
          sum by (fleet) (rate(sluice_gateway_answers_total{class="5xx", fleet!~"[*].+"}[5m]))
            > 0.01 * sum by (fleet) (rate(sluice_gateway_answers_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The app of {{ $labels.fleet }} answers over 1% of requests with 5xx."}
      - alert: SluiceSlowRequests
        expr: histogram_quantile(0.99, sum by (fleet, le) (rate(sluice_gateway_request_seconds_bucket{fleet!~"[*].+"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "One in a hundred requests to {{ $labels.fleet }} takes over a second."}
      - alert: SluiceStoreTroubled
        expr: max by (fleet, trouble) (sluice_fleet_store_trouble) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The store is {{ $labels.trouble }} for most hosts of {{ $labels.fleet }}."}
      - alert: SluiceGatewayNearlyFull
        expr: sluice_gateway_slots_used > 0.8 * sluice_gateway_slots
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} will soon refuse requests. Add a gateway."}
      - alert: SluiceBadRelease
        expr: max by (fleet) (sluice_fleet_release_bad) == 1
        labels: {severity: critical}
        annotations: {summary: "A release is judged bad, and may serve some cells. Run: sluice rollback {{ $labels.fleet }}"}
      - alert: SluiceRolloutBlocked
        expr: |
          max by (fleet, condition) (sluice_fleet_gate_blocked{condition!="watch_over"}) == 1
            and on (fleet) sluice_fleet_phase{phase=~"RollingOut|Paused"} == 1
            unless on (fleet) changes(sluice_fleet_moved_ratio[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The rollout of {{ $labels.fleet }} waits for {{ $labels.condition }}."}
      - alert: SluiceNoRoom
        expr: max by (fleet) (sluice_fleet_unplaced_nodes) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.fleet }} needs nodes that no host can take. Add a host."}
      - alert: SluiceTimersAndMailHeld
        expr: max by (fleet) (sluice_fleet_timers_held) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The timers and mail of {{ $labels.fleet }} wait for a restore."}
      - alert: SluiceFeedBehind
        expr: max by (fleet) (sluice_fleet_feed_lag_seconds) > 10
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The consumer of the feed of {{ $labels.fleet }} is behind."}
      - alert: SluiceHostUnreachable
        expr: max by (host) (sluice_host_reachable) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The leader cannot reach {{ $labels.host }}."}
      - alert: SluiceHostSlow
        expr: max by (host, cause) (sluice_host_slow) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.host }} is far slower than its peers, because of its {{ $labels.cause }}. See sluice hosts."}
      - alert: SluiceGatewayCutOff
        expr: max by (gateway) (sluice_controller_gateway_cut_off) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Gateway {{ $labels.gateway }} reaches no node, while others do. Rollouts wait for it."}
      - alert: SluiceNodesCrashing
        expr: sum(increase(sluice_host_node_exits_total{cause="crashed", preview!="true"}[10m])) > 3
        labels: {severity: warning}
        annotations: {summary: "Nodes keep crashing. See sluice events and sluice logs."}
      - alert: SluiceHostDiskLow
        expr: sluice_host_disk_free_bytes < 2 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has under 2 GiB of disk left."}
