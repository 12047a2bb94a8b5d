# A heavy fine-tune of the serving version, under site caps.
format_version: 1
extends: rollout.yaml
topology:
  network: {site_bandwidth: 10Mbit}
model:
  size: 140MB
  bf16: true
  versions: [{name: v1}, {name: v2, from: v1, drift: 1e-3}]
