# A fault in the second round of a release that is prepared with sleeping engines, when some of them are asleep and others start.
format_version: 1
extends: base/preparation.yaml
matrix:
  - - name: abort
      timeline:
        - {name: upgrade, expect: {outcome: aborted}}
        - {name: event, abort: upgrade}
        - {name: recovery, at: event.end, catch_up: {deadline: 5s}}
    - name: leader-crash
      timeline:
        - {name: event, for: 10s, targets: [leader], fault: {kind: silent_crash}}
        - {name: rollback, at: upgrade.end + 5s, rollback: {}, expect: {deadline: 6s}}
    - name: site-loss
      timeline:
        - {name: upgrade, expect: {excluded_sites: [site3], deadline: 180s}}
        - {name: event, until: upgrade.end, targets: [site3], fault: {kind: crash}}
        - {name: recovery, at: event.end, catch_up: {deadline: 60s}}
      windows: [{name: availability, excluded_sites: [site3]}]
    # The last workers of a site are the first to be prepared.
    - name: worker-crash
      timeline:
        - {name: event, for: 2s, targets: [site2-worker4, site3-worker3, site4-worker4], fault: {kind: crash}}
        - {name: recovery, at: upgrade.end, catch_up: {deadline: 60s}}
    - name: failed-start
      model: {versions: [{name: v1, size: 1MB}, {name: v2, defect: start_failure}]}
      timeline:
        - {name: upgrade, expect: {outcome: aborted}}
        - {name: event, at: upgrade.stalled, abort: upgrade}
        - {name: recovery, at: event.end, catch_up: {deadline: 5s}}
    # The trials of a wake fail, and the rollout continues with restarts.
    - name: failed-wake
      model: {versions: [{name: v1, size: 1MB}, {name: v2, defect: wake_out_of_memory}]}
      timeline:
        - {name: recovery, at: upgrade.end, catch_up: {deadline: 60s}}
