# The next size, for `lab hosts`: 6,000 workers and 300 routers, of which 1% of the workers are always restarting.
# site2 has its full 6,700 requests/s, and the others 10. A bandwidth limit stretches each transfer to 45 s, as for a weekly release.
# It takes 7 minutes on about 610 cores: 160 for site2, 14 for each other site, and 8 for each control node.
# journal/six-thousand-workers.md has a run.
format_version: 1
name: thirty-sites
topology:
  site_count: 30
  workers: 200
  slots: 546
  routers: 10
  control_sites: [site1, site7, site13, site19, site25]
  origin_sites: [site1, site13]
  settings:
    worker: {engine: {fake: {token_interval: 50ms, load_after_staging: true}}}
model:
  size: 9MB
  block_size: 32KiB
  load_delay: 30s
  swap_delay: 4s
  resident_version_limit: 1
  versions: [{name: v1}, {name: v2}, {name: v3}]
traffic:
  rate: 290
  # 65% of the site's slots, with streams of 10.6 s.
  site_rates: {site2: 6700}
  probes: 0
  drain_timeout: 6s
  clients: {read_interval: 500ms}
timeline:
  # Two crashes a second, each followed by an engine's start.
  - {name: restarts, every: 1s, for: 1s, until: last-status.start, role: worker, count: 2, fault: {kind: crash}}

  # One change of the registry each second, of which half are in the busy site.
  - {name: change-1, at: 65s, command: [node, drain, site2-worker1]}
  - {name: change-2, at: 66s, command: [node, drain, site20-worker1]}
  - {name: change-3, at: 67s, command: [node, drain, site2-worker2]}
  - {name: change-4, at: 68s, command: [node, drain, site20-worker2]}
  - {name: change-5, at: 69s, command: [node, drain, site2-worker3]}
  - {name: change-6, at: 70s, command: [node, drain, site20-worker3]}
  - {name: change-7, at: 71s, command: [node, drain, site2-worker4]}
  - {name: change-8, at: 72s, command: [node, drain, site20-worker4]}
  - {name: change-9, at: 73s, command: [node, drain, site2-worker5]}
  - {name: change-10, at: 74s, command: [node, drain, site20-worker5]}
  - {name: change-11, at: 75s, command: [node, undrain, site2-worker1]}
  - {name: change-12, at: 76s, command: [node, undrain, site20-worker1]}
  - {name: change-13, at: 77s, command: [node, undrain, site2-worker2]}
  - {name: change-14, at: 78s, command: [node, undrain, site20-worker2]}
  - {name: change-15, at: 79s, command: [node, undrain, site2-worker3]}
  - {name: change-16, at: 80s, command: [node, undrain, site20-worker3]}
  - {name: change-17, at: 81s, command: [node, undrain, site2-worker4]}
  - {name: change-18, at: 82s, command: [node, undrain, site20-worker4]}
  - {name: change-19, at: 83s, command: [node, undrain, site2-worker5]}
  - {name: change-20, at: 84s, command: [node, undrain, site20-worker5]}
  - {name: status-1, at: 90s, command: [status]}
  - {name: status-2, at: 93s, command: [status]}
  - {name: status-3, at: 96s, command: [status]}

  - {name: release, at: 100s, rollout: {version: v2, bandwidth: 1.6Mbit}}
  # Streams last up to 90 s, so the old version has left almost every engine by then.
  - {name: late-undo, at: release.start + 130s, rollback: {}}

  - {name: faulty, at: late-undo.start + 35s, rollout: {version: v3, bandwidth: 1.6Mbit}, expect: {excluded_sites: [site8]}}
  - {name: site-loss, at: faulty.start + 10s, targets: [site8], fault: {kind: silent_crash}}
  - {name: clients-gone, at: site-loss.start, targets: [site8], surge: {factor: 0}}
  - {name: witness-loss, at: faulty.start + 20s, for: 20s, targets: [site5-router1, site15-router1, site25-router1], fault: {kind: crash}}
  - {name: origin-loss, at: faulty.start + 30s, targets: [origin2], fault: {kind: crash}}
  - {name: leader-loss, at: faulty.proposed + 300ms, for: 20s, targets: [leader], fault: {kind: crash}}
  - {name: undo, at: faulty.start + 100s, rollback: {}, expect: {excluded_sites: [site8]}}

  # Every router now depends on the 29 witnesses.
  - {name: control-loss, at: undo.start + 30s, for: 25s, targets: [control1, control2, control3], fault: {kind: silent_crash}}
  - {name: last-status, at: control-loss.end + 15s, command: [status]}
windows:
  - {name: steady, from: 35s, to: change-1.start, sites: [site2]}
  - {name: registry-changes, from: change-1.start, to: 86s, sites: [site2], baseline: steady, max_p99_increase: 20ms}
  - {name: release, from: release.start, to: late-undo.start}
  - {name: release-cutover, from: release.end - 10s, to: release.end + 20s, sites: [site2]}
  - {name: late-undo, from: late-undo.start, to: faulty.start}
  - {name: faulty, from: faulty.start, to: undo.start, excluded_sites: [site8, site5, site15, site25]}
  - {name: undo, from: undo.start, to: control-loss.start, excluded_sites: [site8]}
  - {name: control-loss, from: control-loss.start, excluded_sites: [site8]}
