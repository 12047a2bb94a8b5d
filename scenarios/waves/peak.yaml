# A rollout in waves at 65% utilization. A migrated stream has the longest token gap.
format_version: 1
extends: base/fleet.yaml
timeline:
  - {name: upgrade, expect: {deadline: 135s}}
windows:
  - {name: all, max_token_gap: 500ms}
  - {name: rollout, baseline: steady, max_p99_increase: 300ms}
