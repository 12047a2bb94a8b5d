# Six cutovers under overlapping faults on random targets. The periods are coprime,
# so the faults meet in many combinations. Requests may fail, but no promise may
# break, and the fleet must recover completely.
format_version: 1
extends: base/fleet.yaml
model:
  versions: [{name: v1, size: 1MB}, {name: v2}, {name: v3, from: v2, changed: 0.5}]
traffic:
  clients: {retries: 2, hop_fraction: 0.3, first_token_timeout: 3s}
timeline:
  - {name: second, at: upgrade.active, rollback: {}}
  - {name: third, at: second.active, rollout: {version: v2, force: true}}
  - {name: fourth, at: third.active, rollout: {version: v3}}
  - {name: fifth, at: fourth.active, rollback: {}}
  - {name: sixth, at: fifth.active, rollout: {version: v3, force: true}}
  - {name: faults, at: 45s, until: sixth.active}

  - {name: worker-loss, until: faults.end, every: 7s, for: 1s, role: worker, count: 1, fault: {kind: silent_crash, disk: erased}}
  - {name: router-crash, until: faults.end, every: 23s, for: 1s, role: router, count: 1, fault: {kind: crash}}
  - {name: router-pause, until: faults.end, every: 3s, for: 1s, role: router, count: 1, fault: {kind: pause}}
  - {name: leader-pause, at: 5s, until: faults.end, every: 13s, for: 3s, targets: [leader], fault: {kind: pause}}
  - {name: control-loss, at: 9s, until: faults.end, every: 29s, for: 1s, role: control, count: 1, fault: {kind: crash, disk: erased}}
  - {name: partition, at: 3s, until: faults.end, every: 11s, for: 3s, count: 1, fault: {kind: partition, direction: inbound}}
  - {name: reset, until: faults.end, every: 2s, count: 2, fault: {kind: reset_connections}}
  - {name: clock-step, until: faults.end, every: 5s, for: 2s, count: 3, fault: {kind: clock_step, offset: -30s}}
  - {name: fast-clocks, fraction: 0.5, fault: {kind: clock_drift, rate: 0.001}}

  # After one lease TTL, no lease of a failed process is left.
  - {name: recovery, at: faults.end + 10s, catch_up: {deadline: 45s}}
windows:
  - {name: availability, from: recovery.end}
matrix:
  - - {name: seed-1, traffic: {seed: 1}}
    - {name: seed-2, traffic: {seed: 2}}
    - {name: seed-3, traffic: {seed: 3}}
    - {name: seed-4, traffic: {seed: 4}}
    - {name: seed-5, traffic: {seed: 5}}
    - {name: seed-6, traffic: {seed: 6}}
    - &waves
      name: waves-1
      topology: {slots: 16, settings: {control: {max_delay: 0s}}}
      model: {size: 2MB, load_delay: 3s, resident_version_limit: 1}
      traffic: {rate: 110, client_ids: {fraction: 0.95}}
      timeline: [{name: upgrade, expect: {deadline: 180s}}]
      timeout: 15m
    - {<<: *waves, name: waves-2}
    - {<<: *waves, name: waves-3}
