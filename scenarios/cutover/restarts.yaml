# Engines that cannot swap, and take 180 s to start. Clients have IDs, and prefill is free. It takes about 25 minutes.
format_version: 1
topology:
  site_count: 6
  workers: 10
  slots: 32
  routers: 2
  network: {min_round_trip: 80ms, max_round_trip: 250ms}
  settings:
    worker: {engine: {fake: {first_token_delay: 50ms, token_interval: 50ms, load_after_staging: true}}}
model: {size: 2MB, chunk_size: 1MB, load_delay: 180s, resident_version_limit: 1}
traffic: {rate: 118.3, client_ids: {fraction: 1}, probes: 6, drain_timeout: 10s, clients: {hop_fraction: 0.02}}
timeline:
  - {name: upgrade, at: 40s, rollout: {version: v2}, expect: {deadline: 620s}}
  - {name: undo, at: upgrade.active + 190s, rollback: {}, expect: {deadline: 620s}}
windows: [{name: all, max_failed: 0}]
cooldown: 10s
timeout: 40m
