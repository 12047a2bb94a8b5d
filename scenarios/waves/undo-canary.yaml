# `rollout undo` during a canary.
format_version: 1
extends: base/fleet.yaml
timeline:
  - {name: upgrade, rollout: {canary: 1%, bake: 2m}, expect: {outcome: rolled_back}}
  - {name: undo, at: upgrade.baking + 15s, rollback: {}, expect: {deadline: 2s}}
