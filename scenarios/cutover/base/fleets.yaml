# A rollout, and its rollback once the old version has left every engine, on two fleets
# that hold one version. An engine swaps in 4 s. It prefills one prompt at a time, which keeps
# it 30% busy. Clients have no IDs, and do not retry. Reference engines confirm the swap,
# so a start of 20 s only shortens the set-up.
#
# A mean stream holds its slot for 10.7 s, and has a prompt of 1,150 tokens.
format_version: 1
topology:
  routers: 2
  workers: 10
  network: {min_round_trip: 80ms, max_round_trip: 250ms}
  settings:
    worker: {engine: {fake: {first_token_delay: 50ms, token_interval: 50ms, load_after_staging: true, prefill_concurrency: 1}}}
model: {size: 2MB, chunk_size: 1MB, load_delay: 20s, swap_delay: 4s, resident_version_limit: 1}
traffic:
  probes: 6
  drain_timeout: 10s
  clients: {hop_fraction: 0.02}
timeline:
  - {name: upgrade, at: 40s, rollout: {version: v2}}
  - {name: undo, at: upgrade.active + 100s, rollback: {}}
windows:
  - {name: all, max_failed: 0}
  - {name: steady, from: 15s, to: upgrade.start}
  - {name: rollout, from: upgrade.start, to: upgrade.end + 20s}
  - {name: rollback, from: undo.start, to: undo.end + 20s}
cooldown: 30s
timeout: 20m
