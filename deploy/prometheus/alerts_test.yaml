# Run with: promtool test rules deploy/prometheus/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: ten healthy minutes, then one fault for each alert
    interval: 1m
    input_series:
      - {series: 'gulmora_control_raft_is_leader{instance="a"}', values: 1x10 0x10}
      - {series: gulmora_router_lease_extended, values: 0x10 1x10}
      - {series: gulmora_router_extension_remaining_seconds, values: 0x10 3900-60x10}
      - {series: gulmora_router_witnesses, values: 3x21}
      - {series: gulmora_router_witness_voting, values: 3x10 2x10}
      - {series: 'gulmora_router_witness_voting_ratio{instance="a"}', values: 0.333x21}
      - {series: 'gulmora_router_witness_voting_ratio{instance="b"}', values: 0.333x21}
      - {series: 'gulmora_router_witness_voting_ratio{instance="c"}', values: 0.333x10 0x10}
      - {series: 'gulmora_control_raft_is_voting{instance="a"}', values: 1x10 0x10}
      - {series: 'gulmora_control_site_live{site="lost"}', values: 1x10 0x10}
      - {series: 'gulmora_control_site_drained{site="lost"}', values: 0x21}
      - {series: 'gulmora_control_site_routers{site="lost"}', values: 2x21}
      - {series: 'gulmora_control_site_registered_slots{site="lost"}', values: 100x21}
      - {series: 'gulmora_control_site_live{site="drained"}', values: 0x21}
      - {series: 'gulmora_control_site_drained{site="drained"}', values: 1x21}
      - {series: 'gulmora_control_site_routers{site="drained"}', values: 2x21}
      - {series: 'gulmora_control_site_registered_slots{site="drained"}', values: 100x21}
      - {series: 'gulmora_control_site_live{site="degraded"}', values: 1x21}
      - {series: 'gulmora_control_site_registered_slots{site="degraded"}', values: 100x21}
      - {series: 'gulmora_control_site_running_slots{site="degraded"}', values: 100x21}
      - {series: 'gulmora_control_site_serving_slots{site="degraded"}', values: 80x10 79x10}
      - {series: 'gulmora_control_site_live{site="control-only"}', values: 0x21}
      - {series: 'gulmora_control_site_drained{site="control-only"}', values: 0x21}
      - {series: 'gulmora_control_site_routers{site="control-only"}', values: 0x21}
      - {series: 'gulmora_control_site_registered_slots{site="control-only"}', values: 0x21}
      - {series: 'gulmora_control_health_problem{code="site_lost",severity="critical"}', values: 0x10 1x10}
      - {series: 'gulmora_control_health_problem{code="origin_down",severity="warning"}', values: 0x10 1x10}
      - {series: gulmora_control_rollout_stalled, values: 0x10 1x10}
      - {series: gulmora_router_requests_total, values: 0+1000x21}
      - {series: gulmora_router_errors_total, values: 0+9x10 110+20x10}
      - {series: 'gulmora_store_corrupt_blocks_total{instance="b"}', values: 0x10 1x10}
      - {series: 'gulmora_store_write_errors_total{instance="b"}', values: 0x21}
      - {series: gulmora_node_certificate_expiry_timestamp_seconds, values: 2592900x21}
      # A joined worker renews a certificate that lasts a week.
      - {series: 'gulmora_node_certificate_expiry_timestamp_seconds{instance="joined"}', values: 604800x4 605100x4 605400x4 605700x6}
      - {series: gulmora_router_client_certificate_expiry_timestamp_seconds, values: 87300x21}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname, site, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="GulmoraNoLeader"}', value: 1}
          - {labels: '{alertname="GulmoraLeasesExtended"}', value: 1}
          - {labels: '{alertname="GulmoraExtensionsEnding"}', value: 1}
          - {labels: '{alertname="GulmoraWitnessMajorityAtRisk"}', value: 1}
          - {labels: '{alertname="GulmoraControlNodeNotVoting",instance="a"}', value: 1}
          - {labels: '{alertname="GulmoraSiteLost",site="lost"}', value: 1}
          - {labels: '{alertname="GulmoraSiteCapacityLow",site="degraded"}', value: 1}
          - {labels: '{alertname="GulmoraRolloutStalled"}', value: 1}
          - {labels: '{alertname="GulmoraErrorRateHigh"}', value: 1}
          - {labels: '{alertname="GulmoraHealthProblem"}', value: 1}
          - {labels: '{alertname="GulmoraDiskFaulty",instance="b"}', value: 1}
          - {labels: '{alertname="GulmoraCertificateExpiring"}', value: 1}
          - {labels: '{alertname="GulmoraClientCertificateExpiring"}', value: 1}
  - name: of three sites with two witnesses each, one light router stops, and then a heavy one
    interval: 1m
    input_series:
      - {series: gulmora_router_witnesses, values: 6x21}
      - {series: gulmora_router_witness_voting, values: 5x10 4x10}
      - {series: 'gulmora_router_witness_voting_ratio{instance="a1"}', values: 0.185x21}
      - {series: 'gulmora_router_witness_voting_ratio{instance="a2"}', values: 0x21}
      - {series: 'gulmora_router_witness_voting_ratio{instance="b1"}', values: 0.185x10 0x10}
      - {series: 'gulmora_router_witness_voting_ratio{instance="b2"}', values: 0.148x21}
      - {series: 'gulmora_router_witness_voting_ratio{instance="c1"}', values: 0.185x21}
      - {series: 'gulmora_router_witness_voting_ratio{instance="c2"}', values: 0.148x21}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="GulmoraWitnessMajorityAtRisk"})', eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="GulmoraWitnessMajorityAtRisk"})', eval_time: 20m, exp_samples: [{labels: '{}', value: 1}]}
