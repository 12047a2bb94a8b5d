# One worker confirms a release by an engine start of 20 s, and the others then swap. The rollback starts no engine.
# A mean stream holds its slot for 10.7 s. Clients have no IDs, and do not retry.
format_version: 1
topology:
  site_count: 3
  workers: 4
  slots: 32
  routers: 1
  network: {min_round_trip: 80ms, max_round_trip: 250ms}
  settings:
    worker: {engine: {fake: {token_interval: 50ms, load_after_staging: true}}}
model: {size: 2MB, chunk_size: 1MB, load_delay: 20s, swap_delay: 4s, resident_version_limit: 1}
traffic: {probes: 2, drain_timeout: 25s}
timeline:
  - {name: upgrade, at: 40s, rollout: {version: v2}, expect: {deadline: 45s}}
  - {name: undo, at: upgrade.active + 60s, rollback: {}, expect: {deadline: 15s}}
windows: [{name: all, max_failed: 0}]
cooldown: 25s
matrix:
  - - {name: 65-percent, traffic: {rate: 23.3}}
    - {name: 80-percent, traffic: {rate: 28.7}}
