# Prometheus alert rules. docs/runbook.md says what to do about each.
groups:
  - name: gulmora
    rules:
      - alert: GulmoraNoLeader
        expr: absent(gulmora_control_raft_is_leader == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The control group has no leader. Rollouts, rollbacks, revocations and all other changes are frozen.
      - alert: GulmoraLeasesExtended
        expr: min(gulmora_router_extension_remaining_seconds and gulmora_router_lease_extended == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Routers serve without the control group. Their extensions end in {{ $value | humanizeDuration }}.
      - alert: GulmoraExtensionsEnding
        expr: min(gulmora_router_extension_remaining_seconds and gulmora_router_lease_extended == 1) < 3600
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Routers without the control group refuse every request in {{ $value | humanizeDuration }}.
      - alert: GulmoraWitnessMajorityAtRisk
        expr: sum(gulmora_router_witness_voting_ratio) - max(gulmora_router_witness_voting_ratio) < 0.501 and sum(gulmora_router_witness_voting) < max(gulmora_router_witnesses)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The witnesses have no majority, or lose it with one more router. Restart no router.
      - alert: GulmoraControlNodeNotVoting
        expr: gulmora_control_raft_is_voting == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not vote."
      - alert: GulmoraSiteLost
        expr: >
          max by (site) (gulmora_control_site_live + gulmora_control_site_drained) == 0
            and max by (site) (gulmora_control_site_routers + gulmora_control_site_registered_slots) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No router of {{ $labels.site }} holds a lease.
      - alert: GulmoraSiteCapacityLow
        expr: >
          max by (site) (gulmora_control_site_serving_slots / gulmora_control_site_registered_slots
            and gulmora_control_site_live == 1) < 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Under 80% of the slots of {{ $labels.site }} can serve. Below 70% it blocks rollouts and rollbacks.
      - alert: GulmoraRolloutStalled
        expr: max(gulmora_control_rollout_stalled) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The rollout is stalled.
      - alert: GulmoraErrorRateHigh
        expr: sum(rate(gulmora_router_errors_total[2m])) / sum(rate(gulmora_router_requests_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of requests are refused or fail.
      - alert: GulmoraHealthProblem
        # The excluded codes have their own alerts.
        expr: max by (code, severity) (gulmora_control_health_problem{code!~"site_lost|capacity_low|rollout_stalled"}) == 1
        for: 2m
        annotations:
          summary: "`gulmora status` lists {{ $labels.code }}."
      - alert: GulmoraDiskFaulty
        expr: increase(gulmora_store_corrupt_blocks_total[15m]) + increase(gulmora_store_write_errors_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt blocks or failed to write."
      - alert: GulmoraCertificateExpiring
        # A joined worker renews its certificate every few minutes, and its lifetime may be under 30 days.
        expr: >
          min(gulmora_node_certificate_expiry_timestamp_seconds
            == gulmora_node_certificate_expiry_timestamp_seconds offset 10m) - time() < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: A node certificate or its authority expires within 30 days.
      - alert: GulmoraClientCertificateExpiring
        # The health problem client_certificate_expiring warns earlier, by a part of the certificate's lifetime.
        expr: min(gulmora_router_client_certificate_expiry_timestamp_seconds) - time() < 24 * 3600
        labels: {severity: critical}
        annotations:
          summary: The certificate that a router shows to clients expires within a day.
