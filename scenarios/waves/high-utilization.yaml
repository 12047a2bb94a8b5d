# A rollout in waves at 80% utilization.
format_version: 1
extends: base/fleet.yaml
traffic: {rate: 455}
timeline:
  - {name: upgrade, expect: {deadline: 330s}}
