# A rollout in waves at 65% utilization.
format_version: 1
extends: base/fleet.yaml
timeline:
  - {name: upgrade, expect: {deadline: 135s}}
windows:
  - {name: all, max_token_gap: 500ms}
  # The transfer to 120 workers can saturate a small host, which delays every stream. Migrations follow it.
  - {name: migrations, from: upgrade.staged(100%), max_token_gap: 500ms}
  - {name: rollout, baseline: steady, max_p99_increase: 300ms}
