# A release to which engines cannot swap, so that each needs a new process: 180 s starts, a 4 s sleep and a 4 s wake.
# 6 sites of 8 workers are at 65% utilization, prefill keeps an engine 30% busy, and clients have no IDs.
# Bytes and bandwidth are scaled so that size / bandwidth is 112 s. It takes about 17 minutes.
format_version: 1
topology:
  site_count: 6
  workers: 8
  slots: 40
  routers: 3
  origin_sites: [site1, site4]
  network: {min_round_trip: 80ms, max_round_trip: 250ms, site_bandwidth: 8Mbit, machine_bandwidth: 80Mbit}
  settings:
    worker: {engine: {fake: {token_interval: 50ms, load_after_staging: true, prefill_rate: 9490, prefill_concurrency: 1}}}
model:
  size: 112MB
  chunk_size: 4MB
  bf16: true
  load_delay: 180s
  sleep_delay: 4s
  wake_delay: 4s
  resident_version_limit: 1
  versions: [{name: v1}, {name: v2, from: v1, drift: 1e-3}]
traffic:
  rate: 118.3
  probes: 3
  drain_timeout: 25s
  clients: {retries: 2, retry_only_unreachable: true, health_check_interval: 1s, hop_fraction: 0.02}
timeline:
  - {name: release, at: 30s, rollout: {version: v2}, expect: {deadline: 640s}}
  - {name: undo, at: release.end + 100s, rollback: {}, expect: {deadline: 12s}}
windows:
  - {name: all, max_failed: 0, max_first_token: 10s}
  - {name: steady, from: 10s, to: release.start}
  - {name: preparation, from: release.start, to: release.committed}
  - {name: cutover, from: release.committed, to: release.end + 20s}
  - {name: rollback, from: undo.start, to: undo.end + 20s}
cooldown: 20s
timeout: 40m
