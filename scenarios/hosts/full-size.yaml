# The main job at full size, for `lab hosts`: 720 workers and 72 routers at 40,000 requests/s. Bytes and bandwidth
# are scaled 1:250, so that a raw copy takes 112 s, as 140 GB does at 10 Gbit/s. It takes 18 minutes on about 1,030
# cores: 8 for each router with its clients, and 6 for each 10 workers. journal/time-table-2.md has a run.
format_version: 1
name: full-size
topology:
  site_count: 12
  workers: 60
  slots: 906
  routers: 6
  client_tls: true
  control_sites: [site1, site2, site4, site7, site9]
  origin_sites: [site1, site7]
  network: {min_round_trip: 80ms, max_round_trip: 250ms, site_bandwidth: 40Mbit}
  settings:
    worker: {engine: {fake: {token_interval: 50ms, load_after_staging: true, prefill_rate: 212963, prefill_concurrency: 1}}}
model:
  size: 560MB
  bf16: true
  load_delay: 180s
  swap_delay: 4s
  resident_version_limit: 1
  versions:
    - {name: v1}
    - {name: v2, from: v1, drift: 1e-3}
    - {name: v3, from: v1, drift: 1e-3}
    - {name: v4, from: v3, drift: 1.6e-5, checkpoint: true}
traffic:
  # 65% of the slots, with streams of 10.6 s.
  rate: 40000
  probes: 0
  drain_timeout: 6s
  clients: {read_interval: 500ms}
timeline:
  - {name: release, at: 50s, rollout: {version: v2}, expect: {deadline: 60s}}
  # Streams last up to 90 s, so the old version has left every engine by then.
  - {name: late-undo, at: release.start + 160s, rollback: {}, expect: {deadline: 7s}}

  - {name: faulty, at: late-undo.start + 45s, rollout: {version: v3}, expect: {excluded_sites: [site8], deadline: 75s}}
  - name: first-restarts
    at: faulty.start + 5s
    for: 10s
    targets: &surviving [site1, site2, site3, site4, site5, site6, site7, site9, site10, site11, site12]
    role: worker
    count: 4
    fault: {kind: crash}
  - {name: restarts, at: faulty.start + 20s, until: faulty.start + 75s, every: 5s, for: 5s, targets: *surviving, role: worker, count: 1, fault: {kind: crash}}
  - {name: site-loss, at: faulty.start + 10s, until: load-93.end + 10s, targets: [site8], fault: {kind: silent_crash}}
  # The lost site's clients move at once, and return when its engines have had time to start.
  - {name: clients-gone, at: site-loss.start, until: site-loss.end + 255s, targets: [site8], surge: {factor: 0}}
  - {name: clients-moved, at: site-loss.start, until: clients-gone.end, targets: *surviving, surge: {factor: 1.0909}}
  - {name: link-cut, at: faulty.start + 19s, for: 30s, targets: [site1], fault: {kind: partition, peers: [site6]}}
  - {name: origin-loss, at: faulty.start + 30s, until: site-loss.end, targets: [origin2], fault: {kind: crash}}
  - {name: leader-loss, at: faulty.proposed + 300ms, for: 20s, targets: [leader], fault: {kind: crash}}

  # The shares are of the 660 surviving workers' slots.
  - {name: load-85, at: faulty.start + 120s, until: load-93.end, surge: {factor: 1.1987}}
  - {name: undo-85, at: load-85.start + 45s, rollback: {}, expect: {excluded_sites: [site8]}}
  - {name: load-93, at: undo-85.start + 60s, for: 125s, surge: {factor: 1.0941}}
  - {name: undo-93, at: load-93.start + 45s, rollback: {version: v3}, expect: {excluded_sites: [site8]}}

  - {name: control-loss, at: site-loss.end + 90s, for: 60s, targets: [control1, control2, control3], fault: {kind: silent_crash}}

  - {name: urgent-fix, at: clients-gone.end + 20s, rollout: {version: v4}, expect: {deadline: 30s}}
  # With 20 of its 60 workers dead, site3 keeps its leases and cannot pass the gate.
  - {name: degradation, at: urgent-fix.start + 116s, for: 40s, targets: [site3], role: worker, count: 20, fault: {kind: crash}}
  - {name: degraded-undo, at: degradation.start + 4s, rollback: {withdraw_sites: true}, expect: {excluded_sites: [site3], deadline: 15s}}
windows:
  - {name: steady, from: 25s, to: release.start, max_failed: 0}
  - {name: release, from: release.start, to: late-undo.start, max_failed: 0}
  # A cutover lasts from the first reloads until 20 s after the activation.
  - {name: release-cutover, from: release.end - 10s, to: release.end + 20s, max_first_token_p99: 2s}
  - {name: late-undo, from: late-undo.start, to: faulty.start, max_failed: 0}
  - {name: late-undo-cutover, from: late-undo.start, to: late-undo.end + 20s, max_first_token_p99: 2s}
  - {name: faulty, from: faulty.start, to: load-85.start, excluded_sites: [site8], max_failed: 0}
  - {name: faulty-lost-site, from: faulty.start, to: load-85.start, sites: [site8]}
  - {name: faulty-cutover, from: faulty.end - 10s, to: faulty.end + 20s}
  - {name: steady-85, from: undo-85.start - 20s, to: undo-85.start, max_failed: 0}
  - {name: undo-85, from: undo-85.start, to: load-93.start, max_failed: 0}
  - {name: steady-93, from: undo-93.start - 20s, to: undo-93.start, max_failed: 0}
  - {name: undo-93, from: undo-93.start, to: load-93.end, max_failed: 0}
  - {name: site-starting, from: site-loss.end, to: clients-gone.end, max_failed: 0}
  - {name: control-loss, from: control-loss.start, to: control-loss.end + 15s, max_failed: 0}
  - {name: site-returned, from: clients-gone.end, to: urgent-fix.start, sites: [site8], max_failed: 0, min_local_fraction: 0.95}
  - {name: urgent-fix, from: urgent-fix.start, to: degradation.start, max_failed: 0}
  - {name: urgent-fix-cutover, from: urgent-fix.end - 10s, to: urgent-fix.end + 20s, max_first_token_p99: 2s}
  - {name: degraded, from: degradation.start, excluded_sites: [site3], max_failed: 0}
  - {name: degraded-site, from: degradation.start, sites: [site3]}
