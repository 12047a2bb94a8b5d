# Loss of the control majority for longer than the lease TTL, while no majority of witnesses extends a lease.
# Every site must refuse until the majority is back, and the rollout must then finish.
format_version: 1
extends: base/phases.yaml
timeline:
  - {name: fault, until: null, for: 14s}
windows:
  - {name: availability, to: upgrade.start}
  - {name: lapsed, from: fault.start + 11s, to: fault.start + 13s, max_served: 0}
matrix:
  - - name: majority-crash
      topology: &no-witnesses {settings: {control: {extension_limit: 0s}}}
      timeline: [{name: fault, targets: [leader, control1, control2, control3], fault: {kind: crash}}]
    - name: followers-pause
      topology: *no-witnesses
      timeline: [{name: fault, targets: [followers], count: 3, fault: {kind: pause}}]
    - name: both-majorities-crash
      timeline:
        - name: fault
          targets: [leader, control1, control2, control3, site1-router1, site1-router2, site2-router1, site2-router2, site3-router1, site3-router2]
          fault: {kind: crash}
    - name: all-sites-partitioned
      timeline: [{name: fault, fault: {kind: partition, peers: [site1, site2, site3, site4, site5]}}]
    - name: whole-cluster-crash
      timeline: [{name: fault, fault: {kind: crash}}]
      windows: [{name: availability, max_failed: null}]
