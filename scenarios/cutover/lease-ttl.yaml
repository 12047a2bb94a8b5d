# What a shorter lease TTL gains and costs. Each case has one fault, and a rollback during it. It sets no limits.
format_version: 1
extends: ../faults/base/fleet.yaml
model: {size: 1MB}
timeline:
  # Routers name their voters one TTL after the workers' start, and can be blocked one TTL later.
  - {name: fault, at: upgrade.end + 20s, until: rollback.end + 5s, targets: [site3]}
  - {name: rollback, at: fault.start + 1s, rollback: {}}
windows: [{name: availability, from: fault.start, max_failed: null}]
matrix:
  - - {name: 10s, topology: {lease_ttl: 10s}}
    - {name: 5s, topology: {lease_ttl: 5s}}
    - {name: 3s, topology: {lease_ttl: 3s}}
  - - name: dead-router
      timeline: [{name: fault, targets: [site3-router1], fault: {kind: silent_crash}}]
      windows: &other-sites [{name: availability, excluded_sites: [site3]}]
    - name: dead-site
      timeline: [{name: fault, fault: {kind: silent_crash}}, {name: rollback, expect: {excluded_sites: [site3]}}]
      windows: *other-sites
    - name: leader-crash
      timeline: [{name: fault, targets: [leader], fault: {kind: silent_crash}}]
    - name: brief-partition
      timeline: [{name: fault, until: null, for: 6s, fault: {kind: partition}}, {name: rollback, at: fault.end + 12s}]
    - name: slow-link
      timeline: [{name: fault, until: null, for: 15s, fault: {kind: slow_link, delay: 1500ms}}, {name: rollback, at: fault.end + 12s}]
