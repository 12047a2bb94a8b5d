# A release that is prepared with sleeping engines, and an event in its second round.
# One resident version is at 60% utilization, and clients have no IDs.
format_version: 1
extends: fleet.yaml
topology: {slots: 16}
model:
  size: 2MB
  load_delay: 15s
  sleep_delay: 500ms
  wake_delay: 500ms
  resident_version_limit: 1
  versions: [{name: v1, size: 1MB}, {name: v2}]
traffic: {rate: 125}
timeline:
  - {name: upgrade, at: 10s, rollout: {version: v2}, expect: {deadline: 120s}}
  - {name: event, at: upgrade.start + 25s}
timeout: 6m
