# A tenth of the traffic has no client IDs. It moves as one cohort. The other clients alternate
# between a key that requires IDs and one that does not.
format_version: 1
extends: base/fleet.yaml
traffic: {client_ids: {fraction: 0.9, plain_key_fraction: 0.5}}
timeline:
  - {name: upgrade, expect: {min_waves: 2}}
