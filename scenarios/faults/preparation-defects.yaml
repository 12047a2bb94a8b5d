# A site is lost while a defective engine keeps spare workers from serving.
format_version: 1
extends: base/preparation.yaml
timeline:
  - {name: upgrade, expect: {excluded_sites: [site3], deadline: 180s}}
  - {name: event, until: upgrade.end, targets: [site3], fault: {kind: crash}}
  - {name: recovery, at: event.end, catch_up: {deadline: 60s}}
windows: [{name: availability, excluded_sites: [site3]}]
matrix:
  - - name: failed-start
      model: {versions: [{name: v1, size: 1MB}, {name: v2, defect: start_failure}]}
      timeline:
        - {name: upgrade, expect: {outcome: aborted}}
        - {name: event, at: upgrade.start + 14s}
        - {name: abort, at: upgrade.stalled, abort: upgrade}
    - name: failed-wake-of-the-new-engine
      model: {versions: [{name: v1, size: 1MB}, {name: v2, defect: wake_out_of_memory}]}
    - name: failed-wake-of-the-old-engine
      model: {versions: [{name: v1, size: 1MB, defect: wake_out_of_memory}, {name: v2}]}
