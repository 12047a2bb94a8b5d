# The bad releases without client IDs, on a small fleet with two resident versions, and
# with the canary and the bake as fleet defaults. All clients move, and all return.
format_version: 1
extends: bad.yaml
topology:
  site_count: 3
  workers: 4
  settings: {control: {canary: 1%, bake: 2m}}
model: {load_delay: 2s, resident_version_limit: 2}
traffic: {rate: 30, client_ids: {fraction: 0}}
timeline:
  - {name: upgrade, at: 20s, rollout: {canary: null, bake: null}, expect: {max_client_share: null}}
windows:
  # Slow and hung streams keep their slots after the rollback.
  - {name: recovered, from: upgrade.end + 30s}
cooldown: 40s
