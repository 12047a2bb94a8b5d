# The main job for engines that cannot swap, on 12 sites of 5 workers: one resident
# version at 65% utilization, 30 s engine loads, heavy BF16 fine-tunes, origins in two
# sites, and client IDs. Bytes and bandwidth are scaled down together, so that the raw
# transfer time is 112 s, as for 140 GB at 10 Gbit/s. It takes about 15 minutes.
format_version: 1
topology:
  site_count: 12
  workers: 5
  slots: 100
  routers: 1
  origin_sites: [site1, site7]
  network: {min_round_trip: 80ms, max_round_trip: 250ms, site_bandwidth: 4Mbit}
  settings:
    worker: {engine: {fake: {token_interval: 50ms, load_after_staging: true}}}
model:
  size: 56MB
  chunk_size: 4MB
  bf16: true
  load_delay: 30s
  resident_version_limit: 1
  versions:
    - {name: v1}
    - {name: v2, from: v1, drift: 1e-3}
    - {name: v3, from: v2, drift: 1e-3}
    - {name: v4, from: v3, drift: 1e-3, defect: error}
    - {name: v5, from: v3, drift: 1e-3}
traffic:
  # A mean stream holds one of the 6,000 slots for 10.55 s.
  rate: 369.7
  client_ids: {fraction: 1}
  probes: 6
  drain_timeout: 10s
  clients: {retries: 2, hop_fraction: 0.05, cancel_fraction: 0.01}
timeline:
  - {name: healthy, at: 40s, rollout: {version: v2}, expect: {deadline: 195s, min_waves: 2}}

  # The workers that the last wave frees need one more load.
  - name: faulty
    at: healthy.end + 45s
    rollout: {version: v3}
    expect: {excluded_sites: [site8], baseline: v2, max_baseline_ratio: 1.25, min_waves: 2}
  - name: restarts
    at: faulty.start
    until: faulty.end
    every: 30s
    for: 10s
    targets: [site1, site2, site3, site4, site5, site6, site7, site9, site10, site11, site12]
    role: worker
    count: 1
    fault: {kind: crash}
  - {name: site-loss, at: faulty.start + 10s, until: faulty.end, targets: [site8], fault: {kind: crash}}
  - {name: link-cut, at: faulty.start + 20s, for: 30s, targets: [site3], fault: {kind: partition, peers: [site5]}}
  - {name: origin-loss, at: faulty.start + 30s, until: faulty.end, targets: [origin2], fault: {kind: crash}}
  - {name: leader-loss, at: faulty.wave(2) + 300ms, for: 20s, targets: [leader], fault: {kind: crash}}
  - {name: recovery, at: site-loss.end, targets: [site8], catch_up: {deadline: 180s}}

  - name: bad
    at: recovery.end
    rollout: {version: v4, canary: 1%, bake: 2m}
    expect: {outcome: rolled_back, max_client_share: 0.02, max_exposure: 30s}

  - {name: isolated, at: bad.end + 35s, rollout: {version: v5}, expect: {excluded_sites: [site8], min_waves: 2}}
  - {name: isolation, at: isolated.wave(2), for: 60s, targets: [site8], fault: {kind: partition}}
  - {name: control-loss, at: isolation.start + 1s, for: 20s, targets: [control1, control2], fault: {kind: silent_crash}}
  - {name: worker-loss, at: isolation.start + 1s, for: 20s, targets: [site2-worker1, site6-worker1], fault: {kind: silent_crash}}
  - {name: final-recovery, at: isolated.end, catch_up: {deadline: 180s}}
windows:
  - {name: steady, from: 15s, to: healthy.start, max_failed: 0}
  - {name: healthy, from: healthy.start, to: faulty.start, max_failed: 0}
  - {name: faulty, from: faulty.start, to: faulty.end, max_unserved_fraction: 0.001}
  - {name: after-rollback, from: bad.end, to: isolation.start, max_failed: 0}
  - {name: isolated-site, from: isolation.start + 11s, to: isolation.end - 1s, sites: [site8], max_served: 0}
timeout: 25m
