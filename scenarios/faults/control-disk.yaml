# Slow and full disks of control nodes. No request may fail. A Raft write has two
# fsyncs, so it takes twice the delay.
format_version: 1
extends: base/phases.yaml
timeline:
  - {name: fault, targets: [leader]}
matrix:
  - # A write is shorter than the election timeout, so no follower suspects the leader.
    - name: leader-slow
      timeline: [{name: fault, fault: {kind: slow_disk, delay: 700ms}}]
    # A write is longer than the lease TTL.
    - name: leader-stalled
      timeline: [{name: fault, fault: {kind: slow_disk, delay: 6s}}]
    - name: leader-full
      timeline: [{name: fault, fault: {kind: full_disk}}]
    - name: followers-stalled
      timeline: [{name: fault, targets: [followers], count: 2, fault: {kind: slow_disk, delay: 6s}}]
    - name: followers-full
      timeline: [{name: fault, targets: [followers], count: 2, fault: {kind: full_disk}}]
    # Leases must last, but no report can reach the gate within its lifetime of 3 s.
    # The rollout therefore waits for the end of this fault.
    - name: all-slow
      timeline: [{name: fault, until: null, for: 30s, targets: [leader, followers], fault: {kind: slow_disk, delay: 700ms}}]
