# Samples for `promtool test rules`. Each case starts healthy, goes wrong at 10 minutes,
# and has beside it series that must stay silent throughout.
rule_files: [../../../deploy/alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="sluice", instance="a"}', values: 1x9 0x20}
      - {series: 'up{job="sluice", instance="restarted"}', values: 1x10 0 1x20}
      - {series: 'up{job="other", instance="b"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 11m, alertname: SluiceProcessDown}
      - eval_time: 12m
        alertname: SluiceProcessDown
        exp_alerts:
          - exp_labels: {severity: warning, job: sluice, instance: a}
            exp_annotations: {summary: "a does not answer."}
  - interval: 1m
    input_series:
      - {series: 'sluice_controller_leader{instance="a"}', values: 1x4 0x25}
      - {series: 'sluice_controller_leader{instance="b"}', values: 0x4 1x4 stale}
    alert_rule_test:
      - {eval_time: 10m, alertname: SluiceNoLeader}
      - eval_time: 11m
        alertname: SluiceNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No controller leads. Cells serve, but nothing that fails is repaired."}
  - interval: 1m
    input_series:
      - {series: 'sluice_controller_store_answers{instance="a"}', values: 1x9 0x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: SluiceStoreUnreachable}
      - eval_time: 11m
        alertname: SluiceStoreUnreachable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The store does not answer the leader."}
  - interval: 1m
    input_series:
      - {series: 'sluice_fleet_store_trouble{fleet="notes",trouble="slow"}', values: 0x9 1x20}
      - {series: 'sluice_fleet_store_trouble{fleet="notes",trouble="throttling"}', values: 0x9 1 0x19}
    alert_rule_test:
      - {eval_time: 11m, alertname: SluiceStoreTroubled}
      - eval_time: 12m
        alertname: SluiceStoreTroubled
        exp_alerts:
          - exp_labels: {severity: warning, fleet: notes, trouble: slow}
            exp_annotations: {summary: "The store is slow for most hosts of notes."}
  - interval: 1m
    input_series:
      - {series: 'sluice_store_behind{instance="a"}', values: 0x9 1x20}
      - {series: 'sluice_store_behind{instance="b"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: SluiceStoreLostWrites}
      - eval_time: 10m
        alertname: SluiceStoreLostWrites
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The store at a is empty or older than it was, and refuses every request."}
  - interval: 1m
    input_series:
      - {series: 'sluice_store_disk_free_bytes{instance="a"}', values: 3e9x9 2e9x20}
      - {series: 'sluice_store_disk_free_bytes{instance="b"}', values: 3e9x30}
    alert_rule_test:
      - {eval_time: 10m, alertname: SluiceStoreDiskLow}
      - eval_time: 11m
        alertname: SluiceStoreDiskLow
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The store at a has under 2 GiB of disk left."}
  - interval: 1m
    input_series:
      - {series: 'sluice_fleet_gate_blocked{fleet="a", condition="all_ranges_held"}', values: 0x9 1x20}
      - {series: 'sluice_fleet_gate_blocked{fleet="repaired", condition="all_ranges_held"}', values: 0x10 1 0x20}
      - {series: 'sluice_fleet_gate_blocked{fleet="b", condition="watch_over"}', values: 1x30}
      - {series: 'sluice_fleet_gate_blocked{fleet="damaged", condition="all_ranges_held"}', values: 0x30}
      - {series: 'sluice_fleet_damaged{fleet="damaged"}', values: 0x9 1x20}
    alert_rule_test:
      - {eval_time: 11m, alertname: SluiceCellsUnserved}
      - eval_time: 12m
        alertname: SluiceCellsUnserved
        exp_alerts:
          - exp_labels: {severity: critical, fleet: a}
            exp_annotations: {summary: "Some cells of a have no live node, or damaged data."}
          - exp_labels: {severity: critical, fleet: damaged}
            exp_annotations: {summary: "Some cells of damaged have no live node, or damaged data."}
  - interval: 1m
    input_series:
      - {series: 'sluice_gateway_errors_total{fleet="a", code="503"}', values: 0x9 0+60x20}
      - {series: 'sluice_gateway_answers_total{fleet="a", class="2xx"}', values: 0+6000x30}
      - {series: 'sluice_gateway_errors_total{fleet="", code="503"}', values: 0x9 0+60x20}
      - {series: 'sluice_gateway_answers_total{fleet="", class="2xx"}', values: 0x30}
      - {series: 'sluice_gateway_errors_total{fleet="rare", code="504"}', values: 0+1x30}
      - {series: 'sluice_gateway_errors_total{fleet="rare", code="499"}', values: 0+600x30}
      - {series: 'sluice_gateway_answers_total{fleet="rare", class="2xx"}', values: 0+6000x30}
      - {series: 'sluice_gateway_errors_total{fleet="*.a", code="503"}', values: 0+60x30}
      - {series: 'sluice_gateway_answers_total{fleet="*.a", class="2xx"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 10m, alertname: SluiceRequestsRefused}
      - eval_time: 15m
        alertname: SluiceRequestsRefused
        exp_alerts:
          - exp_labels: {severity: critical, fleet: a}
            exp_annotations: {summary: "Gateways answer over 0.1% of requests to a with 503 or 504."}
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Gateways answer over 0.1% of requests to fleets that they cannot look up with 503 or 504."}
  - interval: 1m
    input_series:
      - {series: 'sluice_gateway_answers_total{fleet="a", class="5xx"}', values: 0x9 0+600x20}
      - {series: 'sluice_gateway_answers_total{fleet="a", class="2xx"}', values: 0+6000x30}
      - {series: 'sluice_gateway_answers_total{fleet="rare", class="5xx"}', values: 0+30x30}
      - {series: 'sluice_gateway_answers_total{fleet="rare", class="4xx"}', values: 0+6000x30}
      - {series: 'sluice_gateway_answers_total{fleet="*.a", class="5xx"}', values: 0+60x30}
    alert_rule_test:
      - {eval_time: 15m, alertname: SluiceAppErrors}
      - eval_time: 17m
        alertname: SluiceAppErrors
        exp_alerts:
          - exp_labels: {severity: warning, fleet: a}
            exp_annotations: {summary: "The app of a answers over 1% of requests with 5xx."}
  - interval: 1m
    input_series:
      - {series: 'sluice_gateway_request_seconds_bucket{fleet="a", le="1"}', values: 0+100x10 1080+80x20}
      - {series: 'sluice_gateway_request_seconds_bucket{fleet="a", le="2"}', values: 0+100x30}
      - {series: 'sluice_gateway_request_seconds_bucket{fleet="a", le="+Inf"}', values: 0+100x30}
      - {series: 'sluice_gateway_request_seconds_bucket{fleet="idle", le="1"}', values: 0x30}
      - {series: 'sluice_gateway_request_seconds_bucket{fleet="idle", le="+Inf"}', values: 0x30}
      - {series: 'sluice_gateway_request_seconds_bucket{fleet="*.a", le="1"}', values: 0x30}
      - {series: 'sluice_gateway_request_seconds_bucket{fleet="*.a", le="2"}', values: 0+100x30}
      - {series: 'sluice_gateway_request_seconds_bucket{fleet="*.a", le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - {eval_time: 20m, alertname: SluiceSlowRequests}
      - eval_time: 22m
        alertname: SluiceSlowRequests
        exp_alerts:
          - exp_labels: {severity: warning, fleet: a}
            exp_annotations: {summary: "One in a hundred requests to a takes over a second."}
  - interval: 1m
    input_series:
      - {series: 'sluice_gateway_slots_used{instance="a"}', values: 79x9 81x20}
      - {series: 'sluice_gateway_slots{instance="a"}', values: 100x30}
    alert_rule_test:
      - {eval_time: 14m, alertname: SluiceGatewayNearlyFull}
      - eval_time: 15m
        alertname: SluiceGatewayNearlyFull
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a will soon refuse requests. Add a gateway."}
  - interval: 1m
    input_series:
      - {series: 'sluice_fleet_release_bad{fleet="a"}', values: 0x9 1x20}
      - {series: 'sluice_fleet_release_bad{fleet="b"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: SluiceBadRelease}
      - eval_time: 10m
        alertname: SluiceBadRelease
        exp_alerts:
          - exp_labels: {severity: critical, fleet: a}
            exp_annotations: {summary: "A release is judged bad, and may serve some cells. Run: sluice rollback a"}
  - interval: 1m
    input_series:
      - {series: 'sluice_fleet_gate_blocked{fleet="a", condition="no_cells_restoring"}', values: 1x30}
      - {series: 'sluice_fleet_phase{fleet="a", phase="RollingOut"}', values: 1x30}
      - {series: 'sluice_fleet_moved_ratio{fleet="a"}', values: 0+0.03x10 0.3x20}
      - {series: 'sluice_fleet_gate_blocked{fleet="long", condition="no_cells_restoring"}', values: 1x30}
      - {series: 'sluice_fleet_phase{fleet="long", phase="RollingOut"}', values: 1x30}
      - {series: 'sluice_fleet_moved_ratio{fleet="long"}', values: 0+0.03x30}
      - {series: 'sluice_fleet_gate_blocked{fleet="watched", condition="watch_over"}', values: 1x30}
      - {series: 'sluice_fleet_phase{fleet="watched", phase="RollingOut"}', values: 1x30}
      - {series: 'sluice_fleet_moved_ratio{fleet="watched"}', values: 0.1x30}
    alert_rule_test:
      - {eval_time: 23m, alertname: SluiceRolloutBlocked}
      - eval_time: 26m
        alertname: SluiceRolloutBlocked
        exp_alerts:
          - exp_labels: {severity: warning, fleet: a, condition: no_cells_restoring}
            exp_annotations: {summary: "The rollout of a waits for no_cells_restoring."}
  - interval: 1m
    input_series:
      - {series: 'sluice_fleet_gate_blocked{fleet="a", condition="differences_accepted"}', values: 1x30}
      - {series: 'sluice_fleet_phase{fleet="a", phase="Paused"}', values: 1x30}
      - {series: 'sluice_fleet_moved_ratio{fleet="a"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: SluiceRolloutBlocked}
      - eval_time: 11m
        alertname: SluiceRolloutBlocked
        exp_alerts:
          - exp_labels: {severity: warning, fleet: a, condition: differences_accepted}
            exp_annotations: {summary: "The rollout of a waits for differences_accepted."}
  - interval: 1m
    input_series:
      - {series: 'sluice_fleet_unplaced_nodes{fleet="a", instance="leader"}', values: 0x9 2x2 stale}
      - {series: 'sluice_fleet_unplaced_nodes{fleet="a", instance="next-leader"}', values: _x13 2x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: SluiceNoRoom}
      - eval_time: 15m
        alertname: SluiceNoRoom
        exp_alerts:
          - exp_labels: {severity: warning, fleet: a}
            exp_annotations: {summary: "a needs nodes that no host can take. Add a host."}
  - interval: 1m
    input_series:
      - {series: 'sluice_fleet_timers_held{fleet="a"}', values: 0x9 1x20}
      - {series: 'sluice_fleet_timers_held{fleet="drill"}', values: 0x9 1x3 0x20}
    alert_rule_test:
      - {eval_time: 19m, alertname: SluiceTimersAndMailHeld}
      - eval_time: 20m
        alertname: SluiceTimersAndMailHeld
        exp_alerts:
          - exp_labels: {severity: warning, fleet: a}
            exp_annotations: {summary: "The timers and mail of a wait for a restore."}
  - interval: 1m
    input_series:
      - {series: 'sluice_fleet_feed_lag_seconds{fleet="a"}', values: 0x9 60+60x20}
      - {series: 'sluice_fleet_feed_lag_seconds{fleet="restarted"}', values: 0x9 60+60x2 1x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: SluiceFeedBehind}
      - eval_time: 15m
        alertname: SluiceFeedBehind
        exp_alerts:
          - exp_labels: {severity: warning, fleet: a}
            exp_annotations: {summary: "The consumer of the feed of a is behind."}
  - interval: 1m
    input_series:
      - {series: 'sluice_host_reachable{host="a"}', values: 1x9 0x20}
      - {series: 'sluice_host_reachable{host="rebooted"}', values: 1x9 0x2 1x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: SluiceHostUnreachable}
      - eval_time: 15m
        alertname: SluiceHostUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, host: a}
            exp_annotations: {summary: "The leader cannot reach a."}
  - interval: 1m
    input_series:
      - {series: 'sluice_host_node_exits_total{cause="crashed", preview="false"}', values: 0x4 1x4 2+2x20}
      - {series: 'sluice_host_node_exits_total{cause="crashed", preview="true"}', values: 0+9x30}
      - {series: 'sluice_host_node_exits_total{cause="retired", preview="false"}', values: 0+9x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: SluiceNodesCrashing}
      - eval_time: 12m
        alertname: SluiceNodesCrashing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Nodes keep crashing. See sluice events and sluice logs."}
  - interval: 1m
    input_series:
      - {series: 'sluice_host_disk_free_bytes{instance="a"}', values: 3e9x9 2e9x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: SluiceHostDiskLow}
      - eval_time: 15m
        alertname: SluiceHostDiskLow
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has under 2 GiB of disk left."}
  - interval: 1m
    input_series:
      - {series: 'sluice_host_slow{host="a", cause="disk"}', values: 0x9 1x20}
      - {series: 'sluice_host_slow{host="recovered", cause="network"}', values: 0x9 1 0x20}
      - {series: 'sluice_controller_gateway_cut_off{gateway="g"}', values: 0x9 1x20}
    alert_rule_test:
      - {eval_time: 11m, alertname: SluiceHostSlow}
      - eval_time: 12m
        alertname: SluiceHostSlow
        exp_alerts:
          - exp_labels: {severity: warning, host: a, cause: disk}
            exp_annotations: {summary: "a is far slower than its peers, because of its disk. See sluice hosts."}
      - {eval_time: 10m, alertname: SluiceGatewayCutOff}
      - eval_time: 11m
        alertname: SluiceGatewayCutOff
        exp_alerts:
          - exp_labels: {severity: warning, gateway: g}
            exp_annotations: {summary: "Gateway g reaches no node, while others do. Rollouts wait for it."}
