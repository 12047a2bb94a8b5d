# The fine-tune of releases.yaml with the faults of rollout-faults.yaml.
format_version: 1
extends: rollout-faults.yaml
topology:
  network: {site_bandwidth: 10Mbit}
model:
  size: 140MB
  bf16: true
  versions: [{name: v1}, {name: v2, from: v1, drift: 1e-3}]
timeline:
  - {name: upgrade, expect: {max_floor_ratio: 0.52}}
