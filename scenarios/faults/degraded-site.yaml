# site3 keeps its leases, but cannot pass the gate. No request may fail at another site, and site3 must return by itself.
format_version: 1
extends: base/fleet.yaml
timeline:
  - {name: fault, at: upgrade.end + 1s, until: rollback.end + 5s, targets: [site3]}
  - {name: rollback, at: fault.start + 4s, rollback: {withdraw_sites: true}, expect: {excluded_sites: [site3], deadline: 15s}}
  - {name: recovery, at: fault.end, catch_up: {deadline: 45s}}
  - {name: settled, at: recovery.end + 2s}
windows:
  - {name: availability, excluded_sites: [site3]}
  - {name: recovered, from: recovery.end, max_failed: 0}
matrix:
  - - name: dead-workers
      timeline: [{name: fault, role: worker, count: 2, fault: {kind: crash}}]
    - name: slow-link
      timeline: [{name: fault, fault: {kind: slow_link, delay: 1700ms}}]
    # The site's routers learn of no withdrawal, so their leases must expire.
    - name: inbound-partition
      timeline: [{name: fault, fault: {kind: partition, direction: inbound}}]
  - - name: flag
    - name: urgent
      timeline: [{name: rollback, rollback: {withdraw_sites: false, urgent: true}}]
    # The leader dies at about the time of the withdrawal. Its successor waits 3 s for the reports.
    - name: leader-crash
      timeline:
        - {name: crash, at: rollback.start + 3300ms, for: 10s, targets: [leader], fault: {kind: crash}}
        - {name: rollback, expect: {deadline: 25s}}
