# The late rollback of ../main-job.yaml alone, with short starts and small versions. It takes about 2 minutes and 12 cores.
format_version: 1
topology:
  site_count: 12
  workers: 5
  slots: 100
  routers: 3
  origin_sites: [site1, site7]
  network: {min_round_trip: 80ms, max_round_trip: 250ms, site_bandwidth: 8Mbit}
  settings:
    worker: {engine: {fake: {token_interval: 50ms, load_after_staging: true, prefill_rate: 23600, prefill_concurrency: 1}}}
model: {size: 1MB, chunk_size: 1MB, load_delay: 5s, swap_delay: 4s, resident_version_limit: 1}
traffic:
  rate: 18.5
  probes: 6
  drain_timeout: 3s
timeline:
  - {name: upgrade, at: 0s, rollout: {version: v2}}
  - {name: peak, at: upgrade.end + 10s, for: 62s, surge: {factor: 20}}
  - {name: undo, at: peak.start + 40s, rollback: {}, expect: {deadline: 7s}}
windows:
  - {name: all, max_failed: 0}
  - {name: cutover, from: undo.start, to: undo.end + 14s}
