# Without client IDs, at 40% utilization, a rollout takes one load.
format_version: 1
extends: base/fleet.yaml
traffic: {rate: 227.5, client_ids: {fraction: 0}}
timeline:
  - {name: upgrade, expect: {deadline: 36s}}
