# Operator commands between waves, on 2,400 slots at 60% utilization.
format_version: 1
extends: base/fleet.yaml
topology: {site_count: 8, workers: 6, settings: {control: {max_delay: 0s}}}
model:
  load_delay: 10s
  versions: [{name: v1}, {name: v2}, {name: v3}]
traffic: {rate: 136.5}
cooldown: 20s
matrix:
  - - name: third-version
      timeline:
        - {name: stage, at: upgrade.moved(20%), command: [rollout, start, v3, --stage-only, --detach]}
        - {name: third, at: upgrade.end, rollout: {version: v3}}
    - name: aborted-third-version
      timeline:
        - {name: stage, at: upgrade.moved(20%), command: [rollout, start, v3, --detach]}
        - {name: abort, at: stage.end + 3s, command: [rollout, abort]}
    - name: undo-of-an-undo
      timeline:
        - {name: upgrade, expect: {outcome: active}}
        - {name: undo, at: upgrade.end + 15s, rollback: {}, expect: {outcome: rolled_back}}
        - {name: again, at: undo.moved(20%), rollout: {version: v2, force: true}}
    - name: drained-workers
      timeline:
        - {name: drain, at: upgrade.moved(20%), command: [node, drain, site2-worker1, site3-worker1, site4-worker6]}
    - name: leader-change
      timeline:
        - {name: leader-loss, at: upgrade.moved(20%) + 1s, targets: [leader], fault: {kind: crash}}
