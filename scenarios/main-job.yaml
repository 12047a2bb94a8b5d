# The main job under production conditions, on 12 sites of 5 workers: one resident version at 65%
# utilization, engines that start in 180 s and swap in 4 s, prefill that keeps an engine 30% busy, no
# client IDs, heavy BF16 fine-tunes, and origins in two sites. Bytes and bandwidth are scaled down
# together, so that the raw transfer time is 112 s, as for 140 GB at 10 Gbit/s. It takes about 25 minutes, 16 cores and 25 GB.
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
model:
  size: 112MB
  chunk_size: 4MB
  bf16: true
  load_delay: 180s
  swap_delay: 4s
  resident_version_limit: 1
  versions:
    - {name: v1}
    - {name: v2, from: v1, drift: 1e-3}
    - {name: v3, from: v2, drift: 1e-3}
    - {name: v4, from: v2, drift: 1.6e-5, checkpoint: true}
    - {name: v5, from: v4, drift: 1e-3}
    - {name: v6, from: v5, drift: 1e-3}
traffic:
  # A mean stream holds one of the 6,000 slots for 10.6 s.
  rate: 369.7
  probes: 6
  drain_timeout: 10s
  clients: {retries: 2, retry_only_unreachable: true, hop_fraction: 0.05, cancel_fraction: 0.01}
timeline:
  - {name: first, at: 40s, rollout: {version: v2}, expect: {deadline: 60s}}
  - {name: weekly, at: first.end + 15s, rollout: {version: v3}, expect: {deadline: 60s}}
  # Streams last up to 90 s, so the old version has left every engine by then.
  - {name: late-rollback, at: weekly.end + 100s, rollback: {}, expect: {deadline: 7s}}
  - {name: urgent-fix, at: late-rollback.end + 45s, rollout: {version: v4}, expect: {deadline: 30s}}

  - {name: faulty, at: urgent-fix.end + 15s, rollout: {version: v5}, expect: {excluded_sites: [site8], deadline: 75s}}
  # One worker is 1.7% of the fleet, and it needs 190 s to return.
  - name: restarts
    at: faulty.start
    until: faulty.end
    every: 30s
    for: 10s
    targets: [site1, site2, site3, site4, site5, site6, site7, site9, site10, site11, site12]
    role: worker
    count: 1
    fault: {kind: crash}
  - {name: site-loss, at: faulty.start + 10s, until: faulty.end + 20s, targets: [site8], fault: {kind: crash}}
  - {name: link-cut, at: faulty.start + 20s, for: 30s, targets: [site3], fault: {kind: partition, peers: [site5]}}
  - {name: origin-loss, at: faulty.start + 30s, until: faulty.end, targets: [origin2], fault: {kind: crash}}
  - {name: leader-loss, at: faulty.proposed + 300ms, for: 20s, targets: [leader], fault: {kind: crash}}
  - {name: recovery, at: site-loss.end, targets: [site8], catch_up: {deadline: 400s}}

  - {name: isolated, at: recovery.end, rollout: {version: v6}, expect: {excluded_sites: [site8]}}
  - {name: isolation, at: isolated.proposed, for: 60s, targets: [site8], fault: {kind: partition}}
  - {name: control-loss, at: isolation.start + 1s, for: 20s, targets: [control1, control2], fault: {kind: silent_crash}}
  - {name: worker-loss, at: isolation.start + 1s, for: 20s, targets: [site2-worker1, site6-worker1], fault: {kind: silent_crash}}
  - {name: final-recovery, at: isolation.end, catch_up: {deadline: 240s}}
windows:
  - {name: steady, from: 15s, to: first.start, max_failed: 0}
  - {name: healthy, from: first.start, to: faulty.start, max_failed: 0}
  - {name: faulty, from: faulty.start, to: faulty.end + 20s, max_unserved_fraction: 0.001}
  - {name: isolated-site, from: isolation.start + 11s, to: isolation.end - 1s, sites: [site8], max_served: 0}
timeout: 50m
