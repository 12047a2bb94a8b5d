# A tenth of the traffic has no client IDs. It moves as one cohort.
format_version: 1
extends: base/fleet.yaml
traffic: {client_ids: {fraction: 0.9}}
timeline:
  - {name: upgrade, expect: {min_waves: 2}}
