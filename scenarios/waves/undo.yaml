# `rollout undo` when part of the old capacity is gone. The clients that the rest
# carries return at once, and the others in waves.
format_version: 1
extends: base/fleet.yaml
timeline:
  - {name: upgrade, expect: {outcome: rolled_back}}
  - {name: undo, rollback: {}, expect: {return_deadline: 2s}}
matrix:
  - - {name: in-a-wave, timeline: [{name: undo, at: upgrade.wave(2) + 200ms}]}
    - {name: between-waves, timeline: [{name: undo, at: upgrade.moved(40%) + 10s}]}
    - {name: after-the-last-wave, timeline: [{name: upgrade, expect: {outcome: active}}, {name: undo, at: upgrade.active + 1s}]}
