# The faults of preparation.yaml in the other phases of a prepared release, and in its rollback.
format_version: 1
extends: base/preparation.yaml
timeline:
  - {name: upgrade, expect: {deadline: 180s}}
  - {name: rollback, at: upgrade.end + 10s, rollback: {}, expect: {deadline: 60s}}
matrix:
  - - name: first-round
      timeline: [{name: event, at: upgrade.start + 8s}]
    - name: prepared
      timeline:
        - {name: upgrade, rollout: {stage_only: true}}
        - {name: event, at: upgrade.promotable + 2s}
        - {name: promote, at: event.start + 2s, command: [rollout, promote, --detach]}
    - name: cutover
      timeline: [{name: event, at: upgrade.committed}]
    - name: rollback
      timeline: [{name: event, at: rollback.start + 500ms}]
  - - name: site-loss
      timeline:
        - {name: upgrade, expect: {excluded_sites: [site3]}}
        - {name: rollback, expect: {excluded_sites: [site3]}}
        - {name: event, until: rollback.end, targets: [site3], fault: {kind: crash}}
        - {name: recovery, at: event.end, catch_up: {deadline: 60s}}
      windows: [{name: availability, excluded_sites: [site3]}]
    - name: worker-and-leader-crashes
      timeline:
        - {name: event, for: 2s, targets: [site2-worker4, site3-worker3, site4-worker4], fault: {kind: crash}}
        - {name: failover, at: event.start, for: 10s, targets: [leader], fault: {kind: silent_crash}}
        - {name: recovery, at: rollback.end + 10s, catch_up: {deadline: 60s}}
